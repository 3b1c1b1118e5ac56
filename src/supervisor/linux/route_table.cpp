#include "supervisor/linux/route_table.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kFirstCheckDelay = std::chrono::milliseconds(5);
constexpr Duration kCheckInterval = std::chrono::milliseconds(250);

}  // namespace

void RouteTable::add_socket(int socket) {
  for (const PrivatePort::SocketRoute& route : port_.find_routes(socket)) {
    auto entry = std::ranges::find(entries_, route, &Entry::route);
    if (entry == entries_.end()) {
      if (entries_.size() == kMaxBackendRouteCount)
        std::erase_if(entries_, [](const Entry& other) { return !other.watch.is_listening(); });
      if (entries_.size() == kMaxBackendRouteCount) {
        has_overflowed_ = true;
        continue;
      }
      entry = entries_.insert(entries_.end(), {route, {}});
    }
    entry->watch.add_socket(socket);
  }
  if (needs_routes() || check_time_ != TimePoint::max())
    check_time_ = std::min(check_time_, get_current_time() + kFirstCheckDelay);
}

void RouteTable::expect_routes(std::vector<BackendRoute> routes, TimePoint deadline) {
  expected_routes_ = std::move(routes);
  expectation_deadline_ = deadline;
  if (!expected_routes_.empty()) check_time_ = get_current_time() + kCheckInterval;
}

bool RouteTable::needs_routes() const {
  bool has_public_route = false;
  bool has_specific_address = false;
  for (const Entry& entry : entries_) {
    const auto& [route, is_default] = entry.route;
    if (!is_default) return true;
    has_public_route |= route.is_public;
    has_specific_address |= route.public_address != "0.0.0.0" && route.public_address != "::";
  }
  return has_public_route && has_specific_address;
}

std::vector<BackendRoute> RouteTable::describe_entries() const {
  std::vector<BackendRoute> routes;
  for (const Entry& entry : entries_) {
    BackendRoute route = entry.route.route;
    route.is_closed = !entry.watch.is_listening();
    route.is_public &= !has_overflowed_;
    route.is_connected = !route.is_closed && port_.lacks_udp_receiver(route);
    routes.push_back(std::move(route));
  }
  return routes;
}

std::vector<BackendRoute> RouteTable::list_own_routes() const {
  return needs_routes() ? describe_entries() : std::vector<BackendRoute>();
}

std::vector<BackendRoute> RouteTable::list_routes() const {
  if (expected_routes_.empty() || get_current_time() >= expectation_deadline_)
    return list_own_routes();
  std::vector<BackendRoute> routes = describe_entries();
  for (const BackendRoute& expected : expected_routes_) {
    const auto is_same = [&](const BackendRoute& route) {
      return route.public_address == expected.public_address &&
             route.protocol == expected.protocol && route.listener_port == expected.listener_port;
    };
    if (routes.size() < kMaxBackendRouteCount && std::ranges::none_of(routes, is_same))
      routes.emplace_back(expected).is_closed = true;
  }
  return routes;
}

std::size_t RouteTable::count_open_routes() const {
  return std::ranges::count(list_own_routes(), false, &BackendRoute::is_closed);
}

bool RouteTable::take_due_check() {
  if (get_current_time() < check_time_) return false;
  check_time_ = get_current_time() + kCheckInterval;
  return true;
}

Duration RouteTable::get_poll_timeout() const {
  return check_time_ == TimePoint::max() ? Duration::max() : check_time_ - get_current_time();
}

}  // namespace tocsin
