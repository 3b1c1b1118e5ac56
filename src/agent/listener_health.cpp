#include "agent/listener_health.h"

#include "platform/inet_socket.h"
#include "platform/routes.h"
#include "platform/socket_queues.h"

namespace tocsin {
namespace {

// Replies to clients of ::1 need no rule.
std::vector<ListenerSettings> list_ipv6_listeners(const GuardServiceSettings& settings) {
  std::vector<ListenerSettings> listeners;
  for (std::size_t index = 0; index < settings.count_listeners(); ++index) {
    const Endpoint listen = settings.get_listener(index).listen;
    if (listen.address.find(':') != std::string::npos && !listen.address.starts_with("::ffff:") &&
        !is_loopback(listen))
      listeners.push_back(settings.get_listener(index));
  }
  return listeners;
}

bool has_udp_socket(const SocketAddress& address) {
  const SocketAddress source(address.protocol(), 0);
  return query_udp_receive_buffer(open_diagnostics_socket().get(), source.data(), address.data())
      .has_value();
}

// A dual-stack socket is bound to the loopback interface instead of an address. If the IPv4 rule
// for that interface is missing, the supervisor binds it to the IPv4 address of the back end alone.
bool needs_missing_interface_rule(std::uint16_t backend_port) {
  const asio::ip::address ipv6_loopback = asio::ip::address_v6::loopback();
  const asio::ip::address unassigned_address = asio::ip::make_address("127.255.255.254");
  const auto has_rule = [](const asio::ip::address& server) {
    return is_loopback_output_routed_locally(get_example_client_address(server));
  };
  if (has_udp_socket({unassigned_address, backend_port}))
    return !has_rule(unassigned_address) ||
           (is_routed_locally(ipv6_loopback) && !has_rule(ipv6_loopback));
  return !has_rule(unassigned_address) && is_routed_locally(ipv6_loopback) &&
         !has_udp_socket({ipv6_loopback, backend_port});
}

// Such a socket keeps that address after the rule has been added.
bool has_ipv4_only_dual_stack_socket(const std::vector<BackendRoute>& routes,
                                     std::uint16_t backend_port) {
  bool has_dual_stack_socket = false;
  for (const BackendRoute& route : routes) {
    if (route.protocol != Protocol::Udp || route.listener_port != backend_port || route.is_closed)
      continue;
    if (route.backend.address == "::1") return false;
    has_dual_stack_socket |= route.is_dual_stack;
  }
  return has_dual_stack_socket;
}

}  // namespace

std::string find_listener_fault(const GuardServiceSettings& settings,
                                const GuardServiceStatus& guard, const Endpoint& backend,
                                const std::vector<BackendRoute>& routes) {
  if (!guard.listen_error.empty() || settings.data_path == DataPath::Kernel)
    return guard.listen_error;
  std::error_code error;
  const asio::ip::address listen = asio::ip::make_address(settings.listen.address, error);
  const bool is_mapped = listen.is_v6() && listen.to_v6().is_v4_mapped();
  if (!listen.is_unspecified() && !is_mapped && !is_routed_locally(listen)) {
    return fmt::format("the address of listen=\"{}\" is not assigned to this host",
                       to_string(settings.listen));
  }
  const asio::ip::address source = asio::ip::make_address(backend.address, error);
  if (error || settings.client_address != ClientAddressMode::Transparent) return "";
  std::vector<asio::ip::address> sources = {source};
  const std::vector<ListenerSettings> ipv6_listeners = list_ipv6_listeners(settings);
  if (!ipv6_listeners.empty() && is_routed_locally(asio::ip::address_v6::loopback()))
    sources.emplace_back(asio::ip::address_v6::loopback());
  for (const asio::ip::address& address : sources) {
    if (!is_routed_locally(get_example_client_address(address), address)) {
      return fmt::format(
          "client_address=\"transparent\" needs a routing rule that returns replies from {} to "
          "this "
          "host; see `ip rule`",
          address.to_string());
    }
  }
  for (const ListenerSettings& listener : ipv6_listeners) {
    if (listener.protocol != Protocol::Udp || !guard.has_backend) continue;
    const std::uint16_t port = listener.backend_port != 0 ? listener.backend_port : backend.port;
    if (needs_missing_interface_rule(port)) {
      return fmt::format(
          R"(UDP listen="{}" with client_address="transparent" needs the routing rules for `oif lo`; )"
          "add them and restart the service",
          to_string(listener.listen));
    }
    if (has_ipv4_only_dual_stack_socket(routes, port) &&
        is_routed_locally(asio::ip::address_v6::loopback())) {
      return fmt::format(
          R"(UDP listen="{}" serves no IPv6 client, because the service started without the )"
          "routing rules for `oif lo`; restart the service",
          to_string(listener.listen));
    }
  }
  return "";
}

}  // namespace tocsin
