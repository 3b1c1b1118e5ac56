#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/result.h"
#include "network_hooks/linux/packet_header.h"

// The TCP and UDP sockets of the network namespace of a sock_diag socket.
namespace tocsin {

struct SocketEntry {
  std::uint32_t protocol = 0;
  std::array<std::uint32_t, 4> address{};  // As in SelectorKey.
  std::uint16_t port = 0;
  std::uint64_t inode = 0;
  std::uint64_t cgroup_id = 0;  // Of the process that created the socket, or its listener.
  bool is_dual_stack = false;   // As in SelectorUpdate.
};

// The TCP listeners and the unconnected UDP sockets.
[[nodiscard]] Result<std::vector<SocketEntry>> list_server_sockets(int diagnostics_socket);
[[nodiscard]] Result<std::vector<SocketEntry>> list_tcp_connections(int diagnostics_socket);

// Both sides see a reset. Does nothing if the connection has ended.
void destroy_tcp_connection(int diagnostics_socket, const FlowKey& flow,
                            std::uint32_t interface_index);

}  // namespace tocsin
