#include "guard/kernel/linux/queued_packet.h"

#include "guard/kernel/linux/queue_message.h"
#include "guard/kernel/linux/relay_client.h"

namespace tocsin {

QueuedPacket::State::~State() { relay.send_verdict(std::move(copy), verdict); }

void QueuedPacket::accept_prefix(std::size_t payload_bytes) {
  truncate_segment(state_->copy.bytes, get_header().payload_offset + payload_bytes);
  send_verdict(PacketVerdict::AcceptCopy);
}

std::optional<ByteView> QueuedPacket::get_payload() const {
  const PacketCopy& copy = state_->copy;
  if (copy.bytes.empty()) return std::nullopt;
  return ByteView(copy.bytes).substr(copy.header.payload_offset, copy.header.payload_length);
}

}  // namespace tocsin
