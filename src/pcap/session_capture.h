#pragma once

#include <cstdint>

#include "common/replay_script.h"

namespace tocsin {

struct CaptureListener {
  Protocol protocol = Protocol::Tcp;
  std::uint16_t port = 0;
};

// Returns a pcap file in which a client sends `script` to `listeners`, from one port for each
// connection, starting at `unix_time_ns`. An alert holds no packets, addresses or replies, so they
// are synthetic: the hosts are 192.0.2.1 and 192.0.2.2 (reserved for documentation), a TCP server
// only acknowledges, and bound bytes keep their placeholders. A UDP message longer than IPv4's
// limit of 65,507 bytes continues in a second datagram.
[[nodiscard]] Result<Bytes> encode_session_capture(const ReplayScript& script,
                                                   const std::vector<CaptureListener>& listeners,
                                                   std::int64_t unix_time_ns);

// Whether `content` starts like a pcap or pcapng file.
[[nodiscard]] bool has_capture_magic(ByteView content);

}  // namespace tocsin
