#include "guard/kernel/linux/held_segments.h"

namespace tocsin {

HeldSegments::HeldSegments(QueuedPacket packet)
    : first_sequence_(packet.get_header().sequence), start_time_(packet.get_arrival_time()) {
  add_segment(std::move(packet));
}

void HeldSegments::add_segment(QueuedPacket packet) {
  const PacketHeader header = packet.get_header();
  const bool is_reset = (header.tcp_flags & kTcpReset) != 0;
  const bool is_replaceable = packet.is_replaceable();
  are_all_replaceable_ &= is_replaceable;
  last_arrival_time_ = packet.get_arrival_time();
  if (!is_reset) packet.sample_clock(clock_);
  const std::uint32_t end_sequence =
      header.sequence + header.payload_length + ((header.tcp_flags & kTcpFin) != 0 ? 1 : 0);
  const Key key(is_reset, end_sequence - first_sequence_, header.payload_length);
  const auto entry = packets_.find(key);
  if (entry == packets_.end()) {
    packets_.emplace(key, std::move(packet));
    return;
  }
  // If its timestamp cannot be changed, a retransmission would make TCP discard later originals.
  if (!is_replaceable) return;
  QueuedPacket earlier_copy = std::exchange(entry->second, std::move(packet));
  // It may be a keepalive probe with a garbage byte (RFC 1122), which TCP also answers without it.
  if (header.payload_length == 1 && packets_.size() == 1 && !is_reset &&
      earlier_copy.is_replaceable())
    earlier_copy.accept_prefix(0);
}

std::vector<QueuedPacket> HeldSegments::take_segments(TimePoint current_time, bool should_merge) {
  const std::optional<std::uint32_t> timestamp =
      are_all_replaceable_ ? clock_.estimate_timestamp(current_time) : clock_.get_first_timestamp();
  std::vector<QueuedPacket> segments;
  for (auto& [key, packet] : std::exchange(packets_, {})) {
    if (should_merge && !segments.empty() && segments.back().append_segment(packet)) continue;
    if (timestamp) packet.set_timestamp(*timestamp);
    segments.push_back(std::move(packet));
  }
  return segments;
}

}  // namespace tocsin
