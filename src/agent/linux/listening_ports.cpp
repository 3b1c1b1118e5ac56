#include "agent/listening_ports.h"

#include <linux/netlink.h>
#include <netinet/in.h>

#include "network_hooks/linux/netlink_socket.h"
#include "network_hooks/linux/socket_table.h"
#include "observer/linux/listener_selection.h"

namespace tocsin {

std::optional<PortSet> list_listening_ports() {
  const auto sockets = open_netlink_socket(NETLINK_SOCK_DIAG).and_then([](FileDescriptor socket) {
    return list_server_sockets(socket.get());
  });
  if (!sockets) return std::nullopt;
  const PortRange ephemeral_ports = read_ephemeral_ports();
  PortSet ports;
  for (const SocketEntry& socket : *sockets) {
    if (socket.protocol == IPPROTO_TCP) {
      ports.emplace(Protocol::Tcp, socket.port);
    } else if (!is_udp_client_port(socket.port, ephemeral_ports)) {
      ports.emplace(Protocol::Udp, socket.port);
    }
  }
  return ports;
}

}  // namespace tocsin
