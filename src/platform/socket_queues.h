#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "platform/file_descriptor.h"

struct sockaddr;

// Queries about the receive queue of another process's socket. Only Linux answers them.
namespace tocsin {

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

// Describes the UDP socket that would receive a datagram from `source` to `destination`.
[[nodiscard]] std::optional<ReceiveBufferUsage> query_udp_receive_buffer(
    int diagnostics_socket, const sockaddr* source, const sockaddr* destination);

// The connections that fit in the accept queue of the TCP listener at `server`. Absent without a
// listener. Among listeners that share the port, `sample_number` selects one.
[[nodiscard]] std::optional<std::size_t> count_free_backlog_slots(int diagnostics_socket,
                                                                  const sockaddr* server,
                                                                  std::uint16_t sample_number = 0);

// Whether the TCP socket at `local` whose peer is `remote` is in its handshake. With
// TCP_DEFER_ACCEPT, the server's socket stays so until data arrives.
[[nodiscard]] bool is_tcp_handshake_pending(int diagnostics_socket, const sockaddr* local,
                                            const sockaddr* remote);

// The length of the receive queue of the TCP socket at `server` whose peer is `client`, or 0.
[[nodiscard]] std::size_t count_unread_tcp_bytes(int diagnostics_socket, const sockaddr* server,
                                                 const sockaddr* client);

// For the same socket, if the supervisor has marked it as one whose process has ended: the number
// of bytes that were ever read from it.
[[nodiscard]] std::optional<std::uint64_t> count_orphan_read_bytes(int diagnostics_socket,
                                                                   const sockaddr* server,
                                                                   const sockaddr* client);

}  // namespace tocsin
