#pragma once

#include <vector>

#include "common/endpoint.h"
#include "common/time.h"
#include "platform/linux/network/listener_watch.h"
#include "sandbox/linux/spec/private_port.h"

namespace tocsin {

// Follows the sockets of a service's private ports, so that the guard can give each client to the
// socket that the kernel would have chosen.
class RouteTable {
 public:
  // `port` must outlive this object.
  explicit RouteTable(const PrivatePort& port) : port_(port) {}

  // Call it when the service has bound `socket`, or is about to listen on it.
  void add_socket(int socket);
  // Until `deadline`, those of a previous run's `routes` that this run lacks are listed as closed.
  void expect_routes(std::vector<BackendRoute> routes, TimePoint deadline);

  // Those of this run's sockets. Empty if the guard would select the same sockets without them.
  [[nodiscard]] std::vector<BackendRoute> list_own_routes() const;
  // Also the expected ones.
  [[nodiscard]] std::vector<BackendRoute> list_routes() const;
  [[nodiscard]] std::size_t count_open_routes() const;
  // True at intervals, while list_routes can be other than empty.
  [[nodiscard]] bool take_due_check();
  [[nodiscard]] Duration get_poll_timeout() const;

 private:
  struct Entry {
    PrivatePort::SocketRoute route;
    ListenerWatch watch;
  };

  [[nodiscard]] bool needs_routes() const;
  [[nodiscard]] std::vector<BackendRoute> describe_entries() const;

  const PrivatePort& port_;
  std::vector<Entry> entries_;
  bool has_overflowed_ = false;  // A socket has no entry.
  std::vector<BackendRoute> expected_routes_;
  TimePoint expectation_deadline_;
  TimePoint check_time_ = TimePoint::max();
};

}  // namespace tocsin
