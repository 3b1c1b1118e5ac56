#include "guard/proxy/route_selection.h"

#include <algorithm>

#include "common/replay_script.h"
#include "common/socket_index.h"

namespace tocsin {
namespace {

// In order of preference.
enum class RouteMatch : std::uint8_t { Exact, Wildcard, DualStack, Connected, OtherFamily, None };

RouteMatch match_route(const ServiceRoute& route, const asio::ip::address& destination) {
  const asio::ip::address& address = route.public_address;
  if (address == destination) return RouteMatch::Exact;
  if (address.is_loopback() && destination.is_loopback() &&
      (address.is_v6() != destination.is_v6() || !route.is_public))
    return RouteMatch::OtherFamily;
  if (!address.is_unspecified()) return RouteMatch::None;
  if (address.is_v6() == destination.is_v6()) return RouteMatch::Wildcard;
  return route.is_dual_stack ? RouteMatch::DualStack : RouteMatch::OtherFamily;
}

}  // namespace

bool has_exact_route(std::span<const ServiceRoute> routes, const asio::ip::address& address) {
  return std::ranges::find(routes, address, &ServiceRoute::public_address) != routes.end();
}

std::optional<SocketAddress> select_route(std::span<const ServiceRoute> routes,
                                          const SocketAddress& default_backend,
                                          asio::ip::address destination,
                                          bool is_loopback_listener) {
  // Routes have no scope ID.
  if (destination.is_v6()) destination = asio::ip::address_v6(destination.to_v6().to_bytes());
  const ServiceRoute* best_route = nullptr;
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
    if (match < best_match) {
      best_match = match;
      best_route = &route;
    }
  }
  const bool is_unbound = best_match == RouteMatch::None && has_public_route &&
                          !is_loopback_listener && !destination.is_unspecified();
  if (!has_open_socket && (has_closed_socket || is_unbound)) return std::nullopt;
  return best_route != nullptr ? best_route->backend : default_backend;
}

std::uint8_t find_socket_index(std::span<const ServiceRoute> routes, const SocketAddress& backend) {
  // In a replay over IPv4, that socket would see a mapped peer, which it may refuse.
  if (!kReplaysKeepAddressFamily && backend.address().is_v6()) return 0;
  std::vector<asio::ip::address> addresses;  // A dual-stack socket can have two routes.
  std::size_t ipv6_index = kFirstIpv6SocketIndex;
  for (const ServiceRoute& route : routes) {
    if (route.is_closed || route.is_connected) continue;
    const std::size_t index =
        std::ranges::find(addresses, route.public_address) - addresses.begin();
    if (index > 0 && route.public_address.is_v6() && !route.is_dual_stack) {
      if (route.backend == backend)
        return static_cast<std::uint8_t>(ipv6_index < kMaxSocketCount ? ipv6_index : 0);
      ++ipv6_index;
      continue;
    }
    if (route.backend == backend)
      return static_cast<std::uint8_t>(index < kFirstIpv6SocketIndex ? index : 0);
    if (index == addresses.size()) addresses.push_back(route.public_address);
  }
  return 0;
}

}  // namespace tocsin
