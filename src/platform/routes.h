#pragma once

#include <asio/ip/address.hpp>
#include <optional>

namespace tocsin {

// Whether the routing tables deliver a packet for `destination` to this host. No packet is sent.
// Also true if the tables cannot be queried.
[[nodiscard]] bool is_routed_locally(const asio::ip::address& destination,
                                     const std::optional<asio::ip::address>& source = std::nullopt);
// The same for a socket that is bound to the loopback interface and to no address.
[[nodiscard]] bool is_loopback_output_routed_locally(const asio::ip::address& destination);

// A documentation address (RFC 5737 or RFC 3849) of the family of `server`. In a query of the
// routing tables it stands for any client.
[[nodiscard]] inline asio::ip::address get_example_client_address(const asio::ip::address& server) {
  return asio::ip::make_address(server.is_v4() ? "203.0.113.174" : "2001:db8:ffff::174");
}

}  // namespace tocsin
