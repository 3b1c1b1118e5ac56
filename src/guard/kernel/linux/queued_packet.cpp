#include "guard/kernel/linux/queued_packet.h"

#include "guard/kernel/linux/relay_client.h"
#include "network_hooks/linux/tcp_segment.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// After this wait a segment's header may be too old for TCP, so the loader refreshes it.
constexpr Duration kMinStaleAge = std::chrono::milliseconds(100);
constexpr Duration kMaxFirstSynInterval = std::chrono::milliseconds(3200);
// TCP's initial window. The kernel allocates a replacement contiguously, and drops it on a failure.
constexpr std::size_t kMaxMergedPacketBytes = 15000;

}  // namespace

QueuedPacket::State::~State() {
  relay.send_verdict(std::move(copy), verdict);
  if (verdict != PacketVerdict::Repeat) return;
  for (QueuedPacket& segment : appended_segments) segment.repeat();
}

void QueuedPacket::accept() {
  const bool is_stale = get_protocol() == Protocol::Tcp && !is_reset() &&
                        (was_held() || get_current_time() > get_arrival_time() + kMinStaleAge);
  send_verdict(state_->copy.is_modified || (is_stale && is_replaceable())
                   ? PacketVerdict::AcceptCopy
                   : PacketVerdict::Accept);
}

void QueuedPacket::accept_prefix(std::size_t payload_bytes) {
  TcpSegment(state_->copy.bytes).truncate(get_header().payload_offset + payload_bytes);
  send_verdict(PacketVerdict::AcceptCopy);
}

bool QueuedPacket::is_expired(const GuardServiceSettings& settings, TimePoint current_time) const {
  const bool is_datagram = get_protocol() == Protocol::Udp;
  return current_time >=
         get_arrival_time() + (is_datagram ? settings.hold_timeout : kSegmentTimeout);
}

void QueuedPacket::expire() {
  if (get_protocol() == Protocol::Udp) state_->relay.record_lost_datagram(LossCause::HoldTimeout);
  send_verdict(PacketVerdict::Drop);
}

std::optional<ByteView> QueuedPacket::get_payload() const {
  const PacketCopy& copy = state_->copy;
  if (copy.bytes.empty()) return std::nullopt;
  return ByteView(copy.bytes).substr(copy.header.payload_offset, copy.header.payload_length);
}

bool QueuedPacket::is_replaceable() const {
  return !state_->copy.bytes.empty() && TcpSegment(state_->copy.bytes).is_replaceable();
}

bool QueuedPacket::append_segment(QueuedPacket& next) {
  PacketHeader& header = state_->copy.header;
  PacketHeader& next_header = next.state_->copy.header;
  constexpr std::uint8_t kDataFlags = kTcpAck | TH_PUSH;
  if ((header.tcp_flags | TH_PUSH) != kDataFlags ||
      (next_header.tcp_flags | TH_PUSH | kTcpFin) != (kDataFlags | kTcpFin) ||
      next_header.sequence != header.sequence + header.payload_length ||
      state_->copy.bytes.size() + next_header.payload_length > kMaxMergedPacketBytes ||
      !is_replaceable() || !next.is_replaceable())
    return false;
  header.tcp_flags |= next_header.tcp_flags;
  TcpSegment(state_->copy.bytes).append_payload(next.get_payload().value(), header.tcp_flags);
  // The relay's accounting follows the payload.
  header.payload_length += std::exchange(next_header.payload_length, 0);
  state_->appended_segments.push_back(std::move(next));
  return true;
}

std::optional<std::uint32_t> QueuedPacket::get_urgent_sequence() const {
  return is_urgent() ? TcpSegment(state_->copy.bytes).get_urgent_sequence() : std::nullopt;
}

void QueuedPacket::clear_urgent_pointer() {
  TcpSegment(state_->copy.bytes).clear_urgent_pointer();
  state_->copy.header.tcp_flags &= ~kTcpUrgent;
  state_->copy.is_modified = true;
}

void QueuedPacket::sample_clock(ClientClock& clock) const {
  if (state_->copy.bytes.empty()) return;
  if (const auto timestamp = TcpSegment(state_->copy.bytes).get_timestamp())
    clock.add_sample(*timestamp, get_arrival_time());
}

void QueuedPacket::set_timestamp(std::uint32_t timestamp) {
  if (is_replaceable()) TcpSegment(state_->copy.bytes).set_timestamp(timestamp);
}

void QueuedPacket::replace_with(QueuedPacket retransmission) {
  PacketCopy& copy = retransmission.state_->copy;
  copy.clock = state_->copy.clock;
  sample_clock(copy.clock);
  retransmission.sample_clock(copy.clock);
  copy.retransmission_duration =
      state_->copy.retransmission_duration + (copy.arrival_time - get_arrival_time());
  copy.was_held |= was_held();
  *this = std::move(retransmission);
}

void QueuedPacket::advance_timestamp(TimePoint current_time) {
  if (const auto timestamp = state_->copy.clock.estimate_timestamp(current_time))
    set_timestamp(*timestamp);
}

// The intervals double, so the next one exceeds the sum of the earlier ones by the first.
bool QueuedPacket::is_abandoned(TimePoint current_time) const {
  return current_time >
         get_arrival_time() + state_->copy.retransmission_duration + kMaxFirstSynInterval;
}

void insert_by_arrival(std::deque<QueuedPacket>& packets, QueuedPacket packet) {
  const auto position = std::ranges::upper_bound(packets, packet.get_arrival_time(), {},
                                                 &QueuedPacket::get_arrival_time);
  packets.insert(position, std::move(packet));
}

}  // namespace tocsin
