#include "supervisor/linux/live_ports.h"

#include <algorithm>

#include "platform/inet_socket.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/routes.h"

namespace tocsin {
namespace {

bool is_wildcard(const std::string& address) { return address == "0.0.0.0" || address == "::"; }

}  // namespace

LivePorts::LivePorts(const std::vector<PortMapping>& mappings, PortReservations& reservations,
                     Bytes proxy_header)
    : ports_(mappings.size()), reservations_(reservations), proxy_header_(std::move(proxy_header)) {
  for (std::size_t index = 0; index < mappings.size(); ++index) {
    static_cast<PortMapping&>(ports_[index]) = mappings[index];
    // A failure is repeated and reported at the service's bind.
    reservations.reserve_endpoint(mappings[index].protocol, mappings[index].endpoint);
  }
}

const LivePorts::Binding* LivePorts::Port::find_binding(const std::string& private_address) const {
  const auto binding = std::ranges::find_if(bindings, [&](const Binding& candidate) {
    return candidate.route.backend.address == private_address;
  });
  return binding == bindings.end() ? nullptr : &*binding;
}

const LivePorts::Port* LivePorts::find_port(int socket) const {
  const std::optional<Endpoint> bound = get_bound_endpoint(socket);
  if (!bound || !is_loopback(*bound)) return nullptr;
  const auto port = std::ranges::find_if(ports_, [&](const Port& candidate) {
    return candidate.endpoint.port == bound->port &&
           get_socket_protocol(socket) == candidate.protocol;
  });
  return port == ports_.end() ? nullptr : &*port;
}

std::string LivePorts::choose_address(const Port& port, const std::string& requested_address,
                                      int socket) const {
  if (port.find_binding(port.endpoint.address) == nullptr &&
      (port.endpoint.address != "::1" || is_ipv6_socket(socket)))
    return port.endpoint.address;
  // At an IPv4 address the socket sees the peer ::ffff:127.0.0.1, which its access rules may not
  // match. But UDP clients need distinct source addresses, and a service trusts the PROXY headers
  // of remote clients only from the guard's IPv4 address.
  if (port.protocol == Protocol::Tcp && is_ipv6_only_bind(requested_address, socket) &&
      (proxy_header_.empty() || requested_address == "::1") &&
      port.find_binding("::1") == nullptr && is_routed_locally(asio::ip::address_v6::loopback()) &&
      reservations_.reserve_endpoint(port.protocol, {"::1", port.endpoint.port}))
    return "::1";
  return make_further_address(port.bindings.size(), /*uses_ipv6_range=*/false);
}

int LivePorts::bind_socket(Port& port, const std::string& requested_address, int socket) {
  // Once all sockets of the port are closed, the next one gets the endpoint, as at the start.
  if (std::ranges::none_of(port.bindings, &ListenerWatch::has_open_socket, &Binding::watch))
    port.bindings.clear();
  auto binding = std::ranges::find_if(port.bindings, [&](const Binding& candidate) {
    return candidate.route.public_address == requested_address;
  });
  if (binding == port.bindings.end()) {
    std::size_t binding_count = 0;
    for (const Port& other : ports_) binding_count += other.bindings.size();
    if (binding_count == kMaxBackendRouteCount) return EADDRNOTAVAIL;
    const Endpoint backend{choose_address(port, requested_address, socket), port.endpoint.port};
    binding = port.bindings.insert(binding, {{.public_address = requested_address,
                                              .backend = backend,
                                              .protocol = port.protocol,
                                              .listener_port = backend.port,
                                              .is_public = port.is_translated()}});
  }
  binding->route.is_dual_stack = requested_address == "::" && !is_ipv6_only_socket(socket);
  const int error_number =
      reservations_.bind_service_socket(socket, port.protocol, binding->route.backend);
  if (error_number != 0) return error_number;
  binding->watch.add_socket(socket);
  port.has_listened |= port.protocol == Protocol::Udp && binding->route.backend == port.endpoint;
  return 0;
}

bool LivePorts::redirect_bind(int task_id, const Registers& registers, int socket,
                              const Endpoint& requested) {
  // Without a duplicate, a bind to the port fails with EBADF instead of exposing the service.
  const auto port = std::ranges::find_if(ports_, [&](const Port& candidate) {
    return candidate.service_port == requested.port &&
           (socket < 0 || get_socket_protocol(socket) == candidate.protocol);
  });
  if (port == ports_.end()) return false;
  skip_syscall(task_id, registers,
               socket < 0 ? -EBADF : -bind_socket(*port, requested.address, socket));
  return true;
}

void LivePorts::observe_listen(int socket) {
  const Port* const found = find_port(socket);
  if (found == nullptr) return;
  Port& port = ports_[found - ports_.data()];
  port.has_listened |= get_bound_endpoint(socket) == port.endpoint;
  reservations_.admit_service_socket(socket, port.protocol, port.endpoint.port);
}

void LivePorts::translate_socket_name(int task_id, const Registers& registers, int socket) const {
  const Port* const port = find_port(socket);
  const auto capacity = read_task_value<std::uint32_t>(task_id, registers.rdx);
  if (port == nullptr || !capacity) return;
  Endpoint shown{get_bound_endpoint(socket).value().address, port->service_port};
  // A successor that inherits a listener compares its name with its own configuration.
  if (const Binding* const binding = port->find_binding(shown.address);
      binding != nullptr && port->protocol == Protocol::Tcp && read_peer_name(socket).empty())
    shown.address = binding->route.public_address;
  const Bytes name = encode_socket_address(shown, is_ipv6_socket(socket));
  const auto length = static_cast<std::uint32_t>(name.size());
  const bool is_written =
      write_task_memory(task_id, registers.rsi, name.substr(0, *capacity)) &&
      write_task_memory(task_id, registers.rdx,
                        {reinterpret_cast<const char*>(&length), sizeof(length)});
  skip_syscall(task_id, registers, is_written ? 0 : -EFAULT);
}

bool LivePorts::has_listened(Protocol protocol, std::uint16_t private_port) const {
  return std::ranges::any_of(ports_, [&](const Port& port) {
    return port.protocol == protocol && port.endpoint.port == private_port && port.has_listened;
  });
}

std::size_t LivePorts::count_listened_ports() const {
  return std::ranges::count_if(ports_, &Port::has_listened);
}

bool LivePorts::has_only_ipv4_sockets() const {
  const Port& port = ports_.front();
  return !port.bindings.empty() && port.find_binding(port.endpoint.address) == nullptr;
}

std::vector<std::string> LivePorts::describe_missing_ports() const {
  if (has_only_ipv4_sockets()) {
    return {fmt::format(R"(has no IPv6 socket for backend="{}"; use backend="127.0.0.1:{}")",
                        to_string(get_endpoint()), get_endpoint().port)};
  }
  std::vector<std::string> descriptions;
  for (const Port& port : ports_) {
    if (port.has_listened) continue;
    descriptions.push_back(fmt::format("does not listen on {} port={} yet",
                                       to_string(port.protocol), port.service_port));
  }
  return descriptions;
}

bool LivePorts::has_translated_port(Protocol protocol) const {
  return std::ranges::any_of(
      ports_, [&](const Port& port) { return port.protocol == protocol && port.is_translated(); });
}

std::optional<Endpoint> LivePorts::find_backend(Protocol protocol,
                                                const Endpoint& destination) const {
  const auto port = std::ranges::find_if(ports_, [&](const Port& candidate) {
    return candidate.protocol == protocol && candidate.service_port == destination.port &&
           candidate.is_translated();
  });
  const Result<SocketAddress> address = to_socket_address(destination);
  if (port == ports_.end() || !address || !is_routed_locally(address->address()))
    return std::nullopt;
  const std::string wildcard = address->address().is_v6() ? "::" : "0.0.0.0";
  std::optional<Endpoint> wildcard_backend;
  for (const auto& [route, watch] : port->bindings) {
    if (!watch.is_listening()) continue;
    if (route.public_address == destination.address) return route.backend;
    if (route.public_address == wildcard || (route.is_dual_stack && !wildcard_backend))
      wildcard_backend = route.backend;
  }
  return wildcard_backend;
}

bool LivePorts::needs_routes() const {
  return std::ranges::any_of(ports_, [](const Port& port) {
    return std::ranges::any_of(port.bindings, [&](const Binding& binding) {
      return binding.route.backend != port.endpoint ||
             (binding.route.is_public && !is_wildcard(binding.route.public_address));
    });
  });
}

std::vector<BackendRoute> LivePorts::list_routes() const {
  std::vector<BackendRoute> routes;
  if (!needs_routes()) return routes;
  for (const Port& port : ports_) {
    for (const Binding& binding : port.bindings) {
      BackendRoute& route = routes.emplace_back(binding.route);
      route.is_closed = !binding.watch.is_listening();
      route.is_connected = !route.is_closed && port.protocol == Protocol::Udp &&
                           port.bindings.size() > 1 &&
                           !reservations_.has_listener(Protocol::Udp, route.backend);
    }
  }
  return routes;
}

}  // namespace tocsin
