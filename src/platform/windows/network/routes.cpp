#include "platform/routes.h"

#include "platform/inet_socket.h"

namespace tocsin {

// Only a local address can be bound. Windows does not route by source.
bool is_routed_locally(const asio::ip::address& destination,
                       const std::optional<asio::ip::address>& /*source*/) {
  return open_datagram_socket({destination, 0}).has_value();
}

bool is_loopback_output_routed_locally(const asio::ip::address& destination) {
  return is_routed_locally(destination);
}

}  // namespace tocsin
