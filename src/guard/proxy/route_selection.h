#pragma once

#include <optional>
#include <span>

#include "platform/inet_socket.h"

namespace tocsin {

// A parsed BackendRoute.
struct ServiceRoute {
  asio::ip::address public_address;
  SocketAddress backend;
  bool is_dual_stack = false;
  bool is_public = false;
  bool is_closed = false;
  bool is_connected = false;
};

[[nodiscard]] bool has_exact_route(std::span<const ServiceRoute> routes,
                                   const asio::ip::address& address);

// Returns the back end of the socket that the kernel would select for a client of `destination`.
// Without one, the next choices are a loopback socket for a loopback destination, a wildcard of the
// other family, and default_backend. Returns nothing instead of default_backend if the socket of
// `destination` is closed, or if neither a service with public sockets nor the listener names it.
[[nodiscard]] std::optional<SocketAddress> select_route(std::span<const ServiceRoute> routes,
                                                        const SocketAddress& default_backend,
                                                        asio::ip::address destination,
                                                        bool is_wildcard_listener,
                                                        bool is_transparent);

// Returns MessageRoute::socket_index for the socket at `backend`, or 0 if it has none.
[[nodiscard]] std::uint8_t find_socket_index(std::span<const ServiceRoute> routes,
                                             const SocketAddress& backend);

}  // namespace tocsin
