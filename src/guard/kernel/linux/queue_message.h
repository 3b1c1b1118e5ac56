#pragma once

#include <optional>

#include "common/bytes.h"
#include "network_hooks/linux/queue_parser.h"
#include "network_hooks/linux/service_memory.h"

namespace tocsin {

// Returns the packet's ID if `message` says that the queue had no such packet for a verdict.
[[nodiscard]] std::optional<std::uint32_t> parse_failed_verdict(ByteView message);

// Returns the number of PacketQueue::confirm_verdicts, if `message` is its acknowledgement.
[[nodiscard]] std::optional<std::uint32_t> parse_confirmation(ByteView message);

// Returns the bytes that NFQUEUE has cut off the packet, from the entries of ServiceControl::
// packet_tails since first_number. Returns nothing if they are missing or ambiguous.
[[nodiscard]] std::optional<Bytes> find_packet_tail(const ServiceControl& control,
                                                    std::uint32_t first_number,
                                                    const QueueMessage& message);

}  // namespace tocsin
