#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/session.h"
#include "common/time.h"

struct sockaddr;

namespace tocsin {

// What sock_diag(7) reports about another process's socket.
struct SocketStatus {
  enum class Kind : std::uint8_t { Listener, Handshake, Connection, Datagram };

  Kind kind = Kind::Datagram;
  std::uint64_t cookie = 0;
  std::uint64_t cgroup_id = 0;
  std::uint16_t port = 0;
  bool is_bound_to_interface = false;
  bool has_retransmitted = false;
  bool has_descriptor = false;  // A process has accepted it, and not closed it.
  // Of a listener, connections in its accept queue. Otherwise bytes of its receive buffer.
  std::size_t used_capacity = 0;
  std::size_t capacity = 0;
  // The remaining members describe a connection.
  std::uint64_t received_bytes = 0;
  std::size_t unread_bytes = 0;
  std::uint64_t acknowledged_bytes = 0;  // Of its output.
  std::size_t unacknowledged_bytes = 0;
  Duration input_idle_duration{};  // Since its last input, or else since its handshake.
};

// Describes the socket that would receive a packet from `client` on that interface. For TCP that is
// the listener, unless a connection has these addresses.
[[nodiscard]] std::optional<SocketStatus> query_socket_status(int diagnostics_socket,
                                                              Protocol protocol,
                                                              const sockaddr* client,
                                                              const sockaddr* server,
                                                              std::uint32_t interface_index);

// The same, but for TCP always a listener. If the look-up fails, as it does for a local client of a
// socket that is bound to an interface, the result is the fullest socket on the server's port.
[[nodiscard]] std::optional<SocketStatus> query_receiver_status(int diagnostics_socket,
                                                                Protocol protocol,
                                                                const sockaddr* client,
                                                                const sockaddr* server,
                                                                std::uint32_t interface_index);

// Each includes the previous ones. The last two cost a walk of the kernel's table of connections.
enum class TcpScope : std::uint8_t {
  Listeners,
  Handshakes,
  Connections,  // Those that have not ended their output.
};

// Lists the UDP sockets, or the TCP sockets of `scope`. A `port` of 0 matches all.
[[nodiscard]] std::vector<SocketStatus> list_receivers(int diagnostics_socket, Protocol protocol,
                                                       std::uint16_t port,
                                                       TcpScope scope = TcpScope::Listeners);

}  // namespace tocsin
