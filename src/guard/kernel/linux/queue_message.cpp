#include "guard/kernel/linux/queue_message.h"

#include "guard/kernel/linux/capture_rings.h"

namespace tocsin {

// An error repeats the request.
std::optional<std::uint32_t> parse_failed_verdict(ByteView message) {
  struct VerdictError {
    nlmsghdr header;
    nlmsgerr error;
    nfgenmsg queue;
    nlattr attribute;
    nfqnl_msg_verdict_hdr verdict;
  } body{};
  if (message.size() < sizeof(body)) return std::nullopt;
  std::memcpy(&body, message.data(), sizeof(body));
  if (body.header.nlmsg_type != NLMSG_ERROR || body.error.error != -ENOENT ||
      body.error.msg.nlmsg_type != (NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_VERDICT) ||
      body.attribute.nla_type != NFQA_VERDICT_HDR)
    return std::nullopt;
  return ntohl(body.verdict.id);
}

std::optional<std::uint32_t> parse_confirmation(ByteView message) {
  struct Acknowledgement {
    nlmsghdr header;
    nlmsgerr error;
  } body{};
  if (message.size() < sizeof(body)) return std::nullopt;
  std::memcpy(&body, message.data(), sizeof(body));
  if (body.header.nlmsg_type != NLMSG_ERROR || body.error.error != 0 ||
      body.error.msg.nlmsg_type != NLMSG_NOOP)
    return std::nullopt;
  return body.error.msg.nlmsg_seq;
}

std::optional<Bytes> find_packet_tail(const ServiceControl& control, std::uint32_t first_number,
                                      const QueueMessage& message) {
  const auto get_end_number = [&] {
    return static_cast<std::uint32_t>(load_shared(control.counters.packet_tail_count));
  };
  const std::uint32_t end_number = get_end_number();
  const std::size_t length = message.packet_length - message.bytes.size();
  if (!message.header || length > kPacketTailBytes || end_number - first_number > kPacketTailCount)
    return std::nullopt;
  std::optional<Bytes> result;
  for (std::uint32_t number = first_number; number != end_number; ++number) {
    const PacketTail& tail = control.packet_tails[number % kPacketTailCount];
    if (load_shared(tail.commit_number) != number + 1 ||
        tail.client_port != message.header->flow.client_port ||
        tail.end_sequence != message.header->sequence + message.header->payload_length ||
        tail.length != length)
      continue;
    Bytes bytes(reinterpret_cast<const char*>(tail.bytes), length);
    if (result && *result != bytes) return std::nullopt;
    result = std::move(bytes);
  }
  return get_end_number() - first_number > kPacketTailCount ? std::nullopt : result;
}

}  // namespace tocsin
