#pragma once

#include <linux/netlink.h>
#include <sys/socket.h>

#include <array>
#include <optional>

#include "common/bytes.h"
#include "common/session.h"
#include "platform/file_descriptor.h"

// Queries about another process's socket in the same network namespace (sock_diag(7)).
namespace tocsin {

using DiagnosticsBuffer = std::array<nlmsghdr, 128>;

// Both values count kernel memory, which includes an overhead for each datagram.
struct ReceiveBufferUsage {
  std::size_t used_bytes = 0;
  std::size_t capacity_bytes = 0;
};

// An upper bound: the kernel rounds a datagram's allocation up to a power of two, and adds
// metadata.
[[nodiscard]] constexpr std::size_t estimate_datagram_buffer_bytes(std::size_t datagram_bytes) {
  return 2 * datagram_bytes + 1280;
}

// The result is invalid, with errno set, on failure.
[[nodiscard]] FileDescriptor open_diagnostics_socket();

// `source` is the socket's own address for TCP, and its peer's for UDP. Returns false if the socket
// does not exist, and also if the protocol's module is missing.
[[nodiscard]] bool request_diagnostics(int diagnostics_socket, Protocol protocol,
                                       const sockaddr* source, const sockaddr* destination,
                                       DiagnosticsBuffer& reply);

// The payload of an INET_DIAG_* attribute of a successful reply; empty if it is absent.
[[nodiscard]] ByteView find_diagnostics_attribute(const nlmsghdr* reply, int attribute_type);

// Describes the UDP socket that would receive a datagram from `source` to `destination`.
[[nodiscard]] std::optional<ReceiveBufferUsage> query_udp_receive_buffer(
    int diagnostics_socket, const sockaddr* source, const sockaddr* destination);

// The length of the receive queue of the TCP socket at `server` whose peer is `client`, or 0.
[[nodiscard]] std::size_t count_unread_tcp_bytes(int diagnostics_socket, const sockaddr* server,
                                                 const sockaddr* client);

}  // namespace tocsin
