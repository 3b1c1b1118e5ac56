#pragma once

#include <cstdint>

#include "common/session.h"

namespace tocsin {

// Returns a pcap file in which a client sends `session` to `server_port`, starting at
// `unix_time_ns`. An alert holds no packets or addresses, so they are synthetic: the hosts are
// 192.0.2.1 and 192.0.2.2 (reserved for documentation), and a TCP server only acknowledges.
// A UDP message longer than IPv4's limit of 65,507 bytes continues in a second datagram.
[[nodiscard]] Bytes encode_session_capture(const Session& session, Protocol protocol,
                                           std::uint16_t server_port, std::int64_t unix_time_ns);

}  // namespace tocsin
