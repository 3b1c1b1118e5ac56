#pragma once

#include <optional>
#include <random>

#include "common/time.h"

namespace tocsin::scenario {

// One direction of a site's WAN link: a drop-tail queue in front of a fixed rate.
class LinkQueue {
 public:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(200);

  LinkQueue(double megabits_per_second, std::uint64_t seed)
      : megabits_per_second_(megabits_per_second), random_(seed) {}

  // From `start_time` on, scan packets arrive at random times, at `scan_load` times the link's
  // rate.
  void set_scan_load(double scan_load, TimePoint start_time);

  // Returns when the packet has left the link, or std::nullopt if the queue is full.
  [[nodiscard]] std::optional<TimePoint> admit_packet(std::size_t byte_count,
                                                      TimePoint arrival_time);
  // The same without a limit on the queue, for a model that drops packets by itself.
  TimePoint add_bytes(std::size_t byte_count, TimePoint arrival_time);

  [[nodiscard]] TimePoint get_idle_time() const { return idle_time_; }
  void set_idle_time(TimePoint idle_time) { idle_time_ = idle_time; }

 private:
  [[nodiscard]] Duration get_transmission_time(std::size_t byte_count) const;
  void add_scan_packets(TimePoint end_time);

  double megabits_per_second_;
  std::minstd_rand random_;
  TimePoint idle_time_;
  double scan_load_ = 0;
  TimePoint next_scan_time_ = TimePoint::max();
};

}  // namespace tocsin::scenario
