#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "guard/kernel/linux/queued_packet.h"

namespace tocsin {

// The held segments of one TCP connection, with one copy of each.
class HeldSegments {
 public:
  explicit HeldSegments(QueuedPacket packet);

  void add_segment(QueuedPacket packet);
  // Returns them in the order of the stream, with the resets last, and with one timestamp.
  // should_merge applies append_segment to adjacent ones.
  [[nodiscard]] std::vector<QueuedPacket> take_segments(TimePoint current_time, bool should_merge);

  [[nodiscard]] const QueuedPacket& get_first_segment() const { return packets_.begin()->second; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] TimePoint get_last_arrival_time() const { return last_arrival_time_; }

 private:
  // Whether it is a reset, its end from first_sequence_ with any FIN, and its payload's length. So
  // a retransmission that joins several requests follows their own segments.
  using Key = std::tuple<bool, std::int32_t, std::uint32_t>;

  std::map<Key, QueuedPacket> packets_;  // Empty only after take_segments.
  std::uint32_t first_sequence_;
  TimePoint start_time_;
  TimePoint last_arrival_time_;
  ClientClock clock_;
  bool are_all_replaceable_ = true;
};

}  // namespace tocsin
