#pragma once

#include <optional>

#include "common/bytes.h"
#include "network_hooks/linux/service_memory.h"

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

// `message` is one netlink message, aligned to 4 bytes. Returns nothing unless it holds a packet.
[[nodiscard]] std::optional<QueueMessage> parse_queue_message(ByteView message);

// Returns the packet's ID if `message` says that the queue had no such packet for a verdict.
[[nodiscard]] std::optional<std::uint32_t> parse_failed_verdict(ByteView message);

// Returns the bytes that NFQUEUE has cut off the packet, from the entries of ServiceControl::
// packet_tails since first_number. Returns nothing if they are missing or ambiguous.
[[nodiscard]] std::optional<Bytes> find_packet_tail(const ServiceControl& control,
                                                    std::uint32_t first_number,
                                                    const QueueMessage& message);

}  // namespace tocsin
