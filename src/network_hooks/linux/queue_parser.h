#pragma once

#include <libmnl/libmnl.h>
#include <netinet/in.h>

extern "C" {
#include <libnetfilter_queue/libnetfilter_queue.h>
}

#include <array>
#include <optional>

#include "network_hooks/linux/flow_key.h"

namespace tocsin {

// What NFQUEUE delivers of one packet.
struct QueueMessage {
  std::uint32_t packet_id = 0;
  std::uint32_t interface_index = 0;
  std::uint32_t packet_length = 0;
  ByteView bytes;                      // The first kQueueCopyBytes of the packet.
  std::optional<PacketHeader> header;  // Absent unless it is a TCP segment or a UDP datagram.
  bool has_unverified_checksum = false;
};

inline std::uint32_t read_netlink_number(const nlattr* attribute, std::uint32_t default_value) {
  return attribute != nullptr && mnl_attr_get_payload_len(attribute) >= sizeof(std::uint32_t)
             ? ntohl(mnl_attr_get_u32(attribute))
             : default_value;
}

// `message` is one netlink message, aligned to 4 bytes. Returns nothing unless it holds a packet.
[[nodiscard]] inline std::optional<QueueMessage> parse_queue_message(ByteView message) {
  const auto* header = reinterpret_cast<const nlmsghdr*>(message.data());
  std::array<nlattr*, NFQA_MAX + 1> attributes{};
  if (!mnl_nlmsg_ok(header, static_cast<int>(message.size())) ||
      header->nlmsg_len > message.size() ||
      header->nlmsg_type != (NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_PACKET) ||
      nfq_nlmsg_parse(header, attributes.data()) < 0 || attributes[NFQA_PACKET_HDR] == nullptr)
    return std::nullopt;
  QueueMessage result{read_netlink_number(attributes[NFQA_PACKET_HDR], 0),
                      read_netlink_number(attributes[NFQA_IFINDEX_INDEV], 0)};
  if (const nlattr* payload = attributes[NFQA_PAYLOAD]) {
    result.bytes = {static_cast<const char*>(mnl_attr_get_payload(payload)),
                    mnl_attr_get_payload_len(payload)};
  }
  result.packet_length = std::max<std::uint32_t>(read_netlink_number(attributes[NFQA_CAP_LEN], 0),
                                                 static_cast<std::uint32_t>(result.bytes.size()));
  result.header = parse_input_packet(result.bytes, result.packet_length);
  result.has_unverified_checksum =
      (read_netlink_number(attributes[NFQA_SKB_INFO], 0) & NFQA_SKB_CSUM_NOTVERIFIED) != 0;
  return result;
}

}  // namespace tocsin
