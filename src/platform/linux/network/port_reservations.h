#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "common/endpoint.h"
#include "common/session.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// Keeps other users from a live service's private endpoints, also between its runs. Each endpoint
// has a socket that receives no traffic and has SO_REUSEPORT without SO_REUSEADDR, so only sockets
// of the same owner can share it (socket(7)). That owner follows the service's sockets.
class PortReservations {
 public:
  // Takes over a result of reserve_port, which the service can still share by SO_REUSEADDR until
  // reserve_endpoint names it.
  void add_reservation(Protocol protocol, FileDescriptor reservation);
  // Returns false if another socket has the endpoint.
  bool reserve_endpoint(Protocol protocol, const Endpoint& endpoint);

  // Like bind_private_endpoint. Fails with EADDRINUSE unless the endpoint can be reserved.
  [[nodiscard]] int bind_service_socket(int socket, Protocol protocol, const Endpoint& endpoint);
  // Call it before a bound socket listens, when the kernel compares the owners again.
  void admit_service_socket(int socket, Protocol protocol, std::uint16_t port);
  // Whether a socket receives the clients of a reserved endpoint. False without sock_diag.
  [[nodiscard]] bool has_listener(Protocol protocol, const Endpoint& endpoint) const;

 private:
  using Key = std::tuple<Protocol, std::uint16_t, std::string>;

  std::map<Key, FileDescriptor> sockets_;  // Invalid if the service's user cannot own it.
};

}  // namespace tocsin
