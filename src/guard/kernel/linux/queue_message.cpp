#include "guard/kernel/linux/queue_message.h"

#include <libmnl/libmnl.h>
#include <netinet/in.h>

extern "C" {
#include <libnetfilter_queue/libnetfilter_queue.h>
}

#include <array>

#include "guard/kernel/linux/capture_rings.h"
#include "guard/kernel/linux/flow_key.h"

namespace tocsin {
namespace {

long read_packet_bytes(const void* source, __u32 offset, void* destination, __u32 length) {
  const ByteView bytes = *static_cast<const ByteView*>(source);
  if (std::size_t{offset} + length > bytes.size()) return -1;
  std::memcpy(destination, bytes.data() + offset, length);
  return 0;
}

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
  if (PacketHeader packet{}; parse_packet_header(read_packet_bytes, &result.bytes,
                                                 result.packet_length, 1, &packet) != 0 &&
                             packet.payload_offset <= result.bytes.size())
    result.header = packet;
  return result;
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
    if (load_shared(tail.commit_number) != number + 1 || tail.flow != message.header->flow ||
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
