#include "supervisor/linux/route_table.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kFirstCheckDelay = std::chrono::milliseconds(5);
constexpr Duration kCheckInterval = std::chrono::milliseconds(250);

}  // namespace

void RouteTable::add_socket(const PrivatePort::SocketRoute& route, int socket) {
  auto entry = std::ranges::find(entries_, route, &Entry::route);
  if (entry == entries_.end()) {
    if (entries_.size() == kMaxBackendRouteCount) return;
    entry = entries_.insert(entry, {route, {}});
  }
  entry->watch.add_socket(socket);
  if (!route.is_default || check_time_ != TimePoint::max())
    check_time_ = get_current_time() + kFirstCheckDelay;
}

std::vector<BackendRoute> RouteTable::list_routes() const {
  std::vector<BackendRoute> routes;
  if (check_time_ == TimePoint::max()) return routes;
  bool are_all_default = true;
  for (const Entry& entry : entries_) {
    if (!entry.watch.is_listening()) continue;
    routes.push_back(entry.route.route);
    are_all_default = are_all_default && entry.route.is_default;
  }
  if (are_all_default) routes.clear();
  return routes;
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
