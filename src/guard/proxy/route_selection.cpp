#include "guard/proxy/route_selection.h"

#include <algorithm>

namespace tocsin {
namespace {

// In order of preference.
enum class RouteMatch : std::uint8_t {
  Exact,
  Wildcard,
  DualStack,
  Connected,
  Loopback,
  OtherFamily,
  None
};

RouteMatch match_route(const ServiceRoute& route, const asio::ip::address& destination) {
  const asio::ip::address& address = route.public_address;
  if (address == destination) return RouteMatch::Exact;
  if (address.is_loopback() && destination.is_loopback()) return RouteMatch::Loopback;
  if (!address.is_unspecified()) return RouteMatch::None;
  if (address.is_v6() == destination.is_v6()) return RouteMatch::Wildcard;
  return route.is_dual_stack ? RouteMatch::DualStack : RouteMatch::OtherFamily;
}

}  // namespace

std::optional<SocketAddress> select_route(std::span<const ServiceRoute> routes,
                                          const SocketAddress& default_backend,
                                          asio::ip::address destination,
                                          bool is_wildcard_listener) {
  // Routes have no scope ID.
  if (destination.is_v6()) destination = asio::ip::address_v6(destination.to_v6().to_bytes());
  SocketAddress backend = default_backend;
  RouteMatch best_match = RouteMatch::None;
  bool has_open_socket = false;
  bool has_closed_socket = false;
  bool has_public_route = false;
  for (const ServiceRoute& route : routes) {
    RouteMatch match = match_route(route, destination);
    has_public_route |= route.is_public;
    has_closed_socket |= route.is_closed && match == RouteMatch::Exact;
    if (route.is_closed) continue;
    has_open_socket |= match <= RouteMatch::DualStack;
    if (route.is_connected) match = std::max(match, RouteMatch::Connected);
    // A transparent connection has its client's family, which a trusted proxy's may differ from.
    if (match < best_match && route.backend.protocol() == default_backend.protocol()) {
      best_match = match;
      backend = route.backend;
    }
  }
  const bool is_unbound = best_match == RouteMatch::None && has_public_route &&
                          is_wildcard_listener && !destination.is_unspecified();
  if (!has_open_socket && (has_closed_socket || is_unbound)) return std::nullopt;
  return backend;
}

}  // namespace tocsin
