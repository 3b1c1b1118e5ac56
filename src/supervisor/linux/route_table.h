#pragma once

#include <vector>

#include "common/endpoint.h"
#include "common/time.h"
#include "sandbox/linux/spec/private_port.h"
#include "supervisor/linux/listener_watch.h"

namespace tocsin {

// Follows the TCP sockets on which a service has asked for IPv4 clients, so that the guard can
// give each client to the socket that the kernel would have chosen.
class RouteTable {
 public:
  // Call it when the service is about to listen on `socket`.
  void add_socket(const PrivatePort::SocketRoute& route, int socket);

  // Those of the listening sockets. Empty unless one of them is not at its listener's endpoint.
  [[nodiscard]] std::vector<BackendRoute> list_routes() const;
  // True at intervals, while list_routes can be other than empty.
  [[nodiscard]] bool take_due_check();
  [[nodiscard]] Duration get_poll_timeout() const;

 private:
  struct Entry {
    PrivatePort::SocketRoute route;
    ListenerWatch watch;
  };

  std::vector<Entry> entries_;
  TimePoint check_time_ = TimePoint::max();
};

}  // namespace tocsin
