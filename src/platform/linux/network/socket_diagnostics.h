#pragma once

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>
#include <optional>

#include "common/bytes.h"
#include "common/session.h"
#include "platform/socket_queues.h"

// Queries about another process's socket in the same network namespace (sock_diag(7)).
namespace tocsin {

using DiagnosticsBuffer = std::array<nlmsghdr, 128>;
using SocketMemoryInfo = std::array<std::uint32_t, SK_MEMINFO_VARS>;

// It also matches a socket without an interface.
inline constexpr std::uint32_t kLoopbackInterfaceIndex = 1;
// netinet/tcp.h has these, and conflicts with linux/tcp.h.
inline constexpr std::uint8_t kTcpEstablishedState = 1;
inline constexpr std::uint8_t kTcpSynSentState = 2;
inline constexpr std::uint8_t kTcpSynReceivedState = 3;
inline constexpr std::uint8_t kTcpCloseWaitState = 8;
inline constexpr std::uint8_t kTcpListenState = 10;

struct DiagnosticsRequest {
  nlmsghdr header;
  inet_diag_req_v2 body;
};

// It asks for the socket's memory and TCP information, and names no socket yet.
[[nodiscard]] DiagnosticsRequest make_diagnostics_request(Protocol protocol, std::uint8_t family);

// `source` is the socket's own address for TCP, and its peer's for UDP. Returns false if the socket
// does not exist, and also if the protocol's module is missing.
[[nodiscard]] bool request_diagnostics(int diagnostics_socket, Protocol protocol,
                                       const sockaddr* source, const sockaddr* destination,
                                       DiagnosticsBuffer& reply,
                                       std::uint32_t interface_index = kLoopbackInterfaceIndex);

// The payload of an INET_DIAG_* attribute of a successful reply; empty if it is absent.
[[nodiscard]] ByteView find_diagnostics_attribute(const nlmsghdr* reply, int attribute_type);

// Older kernels send a shorter structure. The fields that are missing are 0.
template <typename Value>
[[nodiscard]] Value read_diagnostics_attribute(const nlmsghdr* reply, int attribute_type) {
  Value value{};
  find_diagnostics_attribute(reply, attribute_type)
      .copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

// Sets the mark that count_orphan_read_bytes requires, and wakes the peer without sending it stream
// data. Returns false if there is no reason to keep the TCP socket open.
[[nodiscard]] bool mark_connection_orphaned(int socket);

}  // namespace tocsin
