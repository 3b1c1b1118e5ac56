#include "guard/kernel/linux/queue_message.h"

#include <libmnl/libmnl.h>
#include <netinet/in.h>

extern "C" {
#include <libnetfilter_queue/libnetfilter_queue.h>
}

#include <array>

#include "guard/kernel/linux/capture_rings.h"
#include "network_hooks/linux/flow_key.h"

namespace tocsin {
namespace {

std::uint32_t read_number(const nlattr* attribute, std::uint32_t default_value) {
  return attribute != nullptr && mnl_attr_get_payload_len(attribute) >= sizeof(std::uint32_t)
             ? ntohl(mnl_attr_get_u32(attribute))
             : default_value;
}

}  // namespace

std::optional<QueueMessage> parse_queue_message(ByteView message) {
  const auto* header = reinterpret_cast<const nlmsghdr*>(message.data());
  std::array<nlattr*, NFQA_MAX + 1> attributes{};
  if (!mnl_nlmsg_ok(header, static_cast<int>(message.size())) ||
      header->nlmsg_len > message.size() ||
      header->nlmsg_type != (NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_PACKET) ||
      nfq_nlmsg_parse(header, attributes.data()) < 0 || attributes[NFQA_PACKET_HDR] == nullptr)
    return std::nullopt;
  QueueMessage result{read_number(attributes[NFQA_PACKET_HDR], 0),
                      read_number(attributes[NFQA_IFINDEX_INDEV], 0)};
  if (const nlattr* payload = attributes[NFQA_PAYLOAD]) {
    result.bytes = {static_cast<const char*>(mnl_attr_get_payload(payload)),
                    mnl_attr_get_payload_len(payload)};
  }
  result.packet_length = std::max<std::uint32_t>(read_number(attributes[NFQA_CAP_LEN], 0),
                                                 static_cast<std::uint32_t>(result.bytes.size()));
  result.header = parse_input_packet(result.bytes, result.packet_length);
  result.has_unverified_checksum =
      (read_number(attributes[NFQA_SKB_INFO], 0) & NFQA_SKB_CSUM_NOTVERIFIED) != 0;
  return result;
}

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
