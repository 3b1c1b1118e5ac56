#include "observer/linux/listener_selection.h"

#include <algorithm>
#include <fstream>
#include <set>

namespace tocsin {
namespace {

using Port = std::pair<Protocol, std::uint16_t>;

Port get_port(const ListeningSocket& socket) { return {socket.protocol, socket.endpoint.port}; }

std::vector<Port> list_configured_ports(const SupervisorSettings& settings) {
  std::vector<Port> ports = {{settings.protocol, settings.service_port}};
  for (const PrivateListener& listener : settings.replica.extra_listeners) {
    const std::uint16_t port = listener.service_port != 0 ? listener.service_port : listener.port;
    ports.emplace_back(listener.protocol, port != 0 ? port : settings.service_port);
  }
  return ports;
}

}  // namespace

Result<std::vector<ListeningSocket>> select_listeners(std::vector<ListeningSocket> sockets,
                                                      const SupervisorSettings& settings,
                                                      PortRange ephemeral_ports) {
  // A port's first socket is an IPv4 one if there is any, and a wildcard before the others.
  std::ranges::sort(sockets, {}, [](const ListeningSocket& socket) {
    const std::string& address = socket.endpoint.address;
    return std::tuple(get_port(socket), address.find(':') != std::string::npos,
                      address != "::", address);
  });
  const auto has_same_port = [](const ListeningSocket& first, const ListeningSocket& second) {
    return get_port(first) == get_port(second);
  };
  sockets.erase(std::unique(sockets.begin(), sockets.end(), has_same_port), sockets.end());
  std::vector<ListeningSocket> listeners;
  if (settings.service_port != 0) {
    for (const Port& port : list_configured_ports(settings)) {
      const auto socket = std::ranges::find(sockets, port, get_port);
      if (socket != sockets.end()) listeners.push_back(*socket);
    }
    if (!listeners.empty()) return listeners;
    return make_error("the service does not listen on {} port={}", to_string(settings.protocol),
                      settings.service_port);
  }
  std::ranges::copy_if(sockets, std::back_inserter(listeners), [&](const ListeningSocket& socket) {
    return !ephemeral_ports.contains(socket.endpoint.port);
  });
  if (listeners.empty()) {
    std::ranges::copy_if(sockets, std::back_inserter(listeners),
                         [&](const ListeningSocket& socket) {
                           return socket.protocol == Protocol::Tcp || sockets.size() == 1;
                         });
  }
  if (listeners.empty()) return make_error("the service listens on no port");
  listeners.resize(std::min(listeners.size(), kMaxBackendRouteCount));
  return listeners;
}

std::vector<std::string> describe_unlisted_ports(const std::vector<ListeningSocket>& sockets,
                                                 const std::vector<ListeningSocket>& listeners,
                                                 PortRange ephemeral_ports) {
  std::set<std::string> descriptions;
  for (const ListeningSocket& socket : sockets) {
    if (is_loopback(socket.endpoint) || ephemeral_ports.contains(socket.endpoint.port) ||
        std::ranges::count(listeners, get_port(socket), get_port) != 0)
      continue;
    descriptions.insert(
        fmt::format("listens unscreened on {} port={}; add a [[service.listener]] for it",
                    to_string(socket.protocol), socket.endpoint.port));
  }
  return {descriptions.begin(), descriptions.end()};
}

bool is_udp_client_port(std::uint16_t port, PortRange ephemeral_ports) {
  constexpr std::uint16_t kDhcpClientPort = 68;
  constexpr std::uint16_t kDhcpv6ClientPort = 546;
  return ephemeral_ports.contains(port) || port == kDhcpClientPort || port == kDhcpv6ClientPort;
}

PortRange read_ephemeral_ports() {
  PortRange range;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> range.first >> range.last;
  return range;
}

}  // namespace tocsin
