#pragma once

#include <asio/ip/udp.hpp>

#include "common/bytes.h"

// Chooses the source address on a socket that is bound to the wildcard address.
namespace tocsin {

// True if a network interface of this host has `address`, and a link.
[[nodiscard]] bool is_active_local_address(const asio::ip::address& address);

// Returns false if the datagram was not sent. `source` and `destination` have the socket's family.
[[nodiscard]] bool send_datagram_from(asio::ip::udp::socket& socket,
                                      const asio::ip::address& source,
                                      const asio::ip::udp::endpoint& destination,
                                      ByteView datagram);

}  // namespace tocsin
