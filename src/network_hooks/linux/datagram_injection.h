#pragma once

#include <cstdint>

#include "common/bytes.h"
#include "network_hooks/linux/packet_header.h"

namespace tocsin {

// Sends an IP packet through the loopback interface of the calling thread's network namespace, so
// it meets the firewall again. Returns false unless the flow's service address is a unicast address
// of that namespace. interface_index is the scope of a link-local one.
[[nodiscard]] bool inject_packet(ByteView packet, const FlowKey& flow,
                                 std::uint32_t interface_index, std::uint32_t mark);

}  // namespace tocsin
