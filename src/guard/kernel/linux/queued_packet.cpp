#include "guard/kernel/linux/queued_packet.h"

#include "guard/kernel/linux/relay_client.h"
#include "network_hooks/linux/tcp_segment.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// After this wait a segment's header may be too old for TCP, so the loader refreshes it.
constexpr Duration kMinStaleAge = std::chrono::milliseconds(100);

}  // namespace

QueuedPacket::State::~State() { relay.send_verdict(std::move(copy), verdict); }

void QueuedPacket::accept() {
  const bool is_stale = get_protocol() == Protocol::Tcp && !is_reset() &&
                        (was_held() || get_current_time() > get_arrival_time() + kMinStaleAge);
  send_verdict(is_stale && is_replaceable() ? PacketVerdict::AcceptCopy : PacketVerdict::Accept);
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

void QueuedPacket::expire(GuardCounters& counters) {
  if (get_protocol() == Protocol::Udp) {
    ++counters.hold_timeout_count;
    ++counters.dropped_datagram_count;
  }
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
  copy.was_held |= was_held();
  *this = std::move(retransmission);
}

void QueuedPacket::advance_timestamp(TimePoint current_time) {
  if (const auto timestamp = state_->copy.clock.estimate_timestamp(current_time))
    set_timestamp(*timestamp);
}

void insert_by_arrival(std::deque<QueuedPacket>& packets, QueuedPacket packet) {
  const auto position = std::ranges::upper_bound(packets, packet.get_arrival_time(), {},
                                                 &QueuedPacket::get_arrival_time);
  packets.insert(position, std::move(packet));
}

}  // namespace tocsin
