#include "agent/listener_health.h"

#include <algorithm>

#include "platform/inet_socket.h"
#include "platform/routes.h"

namespace tocsin {
namespace {

bool is_wildcard(const Endpoint& endpoint) {
  return endpoint.address == "0.0.0.0" || endpoint.address == "::";
}

// The addresses that the service has bound for `listener`, if they decide who reaches it.
std::vector<Endpoint> list_bound_endpoints(DataPath data_path, const ListenerSettings& listener,
                                           const Endpoint& backend,
                                           const std::vector<BackendRoute>& routes) {
  const std::uint16_t private_port =
      listener.backend_port != 0 ? listener.backend_port : backend.port;
  std::vector<Endpoint> endpoints;
  for (const BackendRoute& route : routes) {
    if (route.protocol != listener.protocol || route.is_closed) continue;
    if (data_path == DataPath::Kernel && route.backend.port == listener.listen.port)
      endpoints.push_back(route.backend);
    if (data_path == DataPath::Proxy && route.is_public && route.listener_port == private_port)
      endpoints.push_back({route.public_address, listener.listen.port});
  }
  return endpoints;
}

}  // namespace

std::string find_listener_fault(const GuardServiceSettings& settings,
                                const GuardServiceStatus& guard) {
  if (!guard.listen_error.empty() || settings.data_path == DataPath::Kernel)
    return guard.listen_error;
  std::error_code error;
  const asio::ip::address listen = asio::ip::make_address(settings.listen.address, error);
  const bool is_mapped = listen.is_v6() && listen.to_v6().is_v4_mapped();
  if (listen.is_unspecified() || is_mapped || is_routed_locally(listen)) return "";
  return fmt::format("the address of listen=\"{}\" is not assigned to this host",
                     to_string(settings.listen));
}

std::vector<std::string> list_address_mismatches(const ServiceConfig& config,
                                                 const Endpoint& backend,
                                                 const std::vector<BackendRoute>& routes) {
  std::vector<std::string> descriptions;
  for (std::size_t index = 0; index < config.guard.count_listeners(); ++index) {
    const ListenerSettings listener = config.guard.get_listener(index);
    const Endpoint& listen = listener.listen;
    // An observer reports one address for each port, and a table for discovered ports has none.
    if (config.target.is_set() &&
        (listen.port == 0 || !(is_wildcard(listen) || is_loopback(listen))))
      continue;
    const std::vector<Endpoint> bound =
        list_bound_endpoints(config.guard.data_path, listener, backend, routes);
    const auto serves_listener = [&](const Endpoint& endpoint) {
      return is_wildcard(endpoint) || endpoint == listen || is_loopback(listen) ||
             (is_wildcard(listen) && !is_loopback(endpoint));
    };
    if (!bound.empty() && std::ranges::none_of(bound, serves_listener)) {
      descriptions.push_back(fmt::format(
          "binds only {}, which the remote clients of listen=\"{}\" do not reach; make its "
          "command bind that address",
          bound.front().address, to_string(listen)));
    } else if (config.guard.data_path == DataPath::Kernel && config.guard.allow.empty() &&
               !is_wildcard(listen) && std::ranges::any_of(bound, is_wildcard)) {
      descriptions.push_back(
          fmt::format("binds every address, not only that of listen=\"{}\"; make its command bind "
                      "that address, or set `allow`",
                      to_string(listen)));
    }
  }
  return descriptions;
}

}  // namespace tocsin
