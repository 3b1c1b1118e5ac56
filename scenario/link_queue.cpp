#include "scenario/link_queue.h"

namespace tocsin::scenario {
namespace {

constexpr std::size_t kScanPacketBytes = 400;
// On a fast link one packet stands for several, which bounds the cost of the model.
constexpr Duration kMinScanPacketTime = std::chrono::milliseconds(1);

}  // namespace

void LinkQueue::set_scan_load(double scan_load, TimePoint start_time) {
  scan_load_ = scan_load;
  next_scan_time_ = scan_load > 0 ? start_time : TimePoint::max();
}

std::optional<TimePoint> LinkQueue::admit_packet(std::size_t byte_count, TimePoint arrival_time) {
  add_scan_packets(arrival_time);
  if (idle_time_ > arrival_time + kMaxDelay) return std::nullopt;
  return add_bytes(byte_count, arrival_time);
}

TimePoint LinkQueue::add_bytes(std::size_t byte_count, TimePoint arrival_time) {
  return idle_time_ = std::max(idle_time_, arrival_time) + get_transmission_time(byte_count);
}

Duration LinkQueue::get_transmission_time(std::size_t byte_count) const {
  return std::chrono::ceil<Duration>(std::chrono::microseconds(8 * byte_count) /
                                     megabits_per_second_);
}

void LinkQueue::add_scan_packets(TimePoint end_time) {
  const Duration packet_time =
      std::max(get_transmission_time(kScanPacketBytes), kMinScanPacketTime);
  while (next_scan_time_ <= end_time) {
    if (idle_time_ <= next_scan_time_ + kMaxDelay) {
      // With one size, a periodic sender would always meet the queue in the same phase.
      const double size_factor = std::uniform_real_distribution<>(0.5, 1.5)(random_);
      idle_time_ = std::max(idle_time_, next_scan_time_) +
                   std::chrono::ceil<Duration>(packet_time * size_factor);
    }
    const double packet_count =
        std::exponential_distribution<>(std::max(scan_load_, 1e-6))(random_);
    next_scan_time_ += std::chrono::ceil<Duration>(packet_time * packet_count);
  }
}

}  // namespace tocsin::scenario
