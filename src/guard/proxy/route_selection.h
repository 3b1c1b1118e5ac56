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

// Returns the back end of the socket that the kernel would select for a client of `destination`,
// or else of the same address in the other family. Without either, the result is default_backend.
// It is nothing instead if that socket is closed, or if the service chooses its public addresses
// and the listener is not on a loopback address.
[[nodiscard]] std::optional<SocketAddress> select_route(std::span<const ServiceRoute> routes,
                                                        const SocketAddress& default_backend,
                                                        asio::ip::address destination,
                                                        bool is_loopback_listener);

// Returns MessageRoute::socket_index for the socket at `backend`, or 0 if it has none.
[[nodiscard]] std::uint8_t find_socket_index(std::span<const ServiceRoute> routes,
                                             const SocketAddress& backend);

}  // namespace tocsin
