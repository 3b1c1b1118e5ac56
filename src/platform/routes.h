#pragma once

#include <asio/ip/address.hpp>

namespace tocsin {

// Whether the routing tables deliver a packet for `destination` to this host. No packet is sent.
// Also true if the tables cannot be queried.
[[nodiscard]] bool is_routed_locally(const asio::ip::address& destination);

}  // namespace tocsin
