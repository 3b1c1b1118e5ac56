#pragma once

#include <asio/ip/address.hpp>
#include <optional>

namespace tocsin {

// Whether the routing tables deliver a packet for `destination` to this host. No packet is sent.
// Also true if the tables cannot be queried.
[[nodiscard]] bool is_routed_locally(const asio::ip::address& destination,
                                     const std::optional<asio::ip::address>& source = std::nullopt);

}  // namespace tocsin
