#include "platform/routes.h"

#include "platform/inet_socket.h"

namespace tocsin {

// Only a local address can be bound.
bool is_routed_locally(const asio::ip::address& destination) {
  return open_datagram_socket({destination, 0}).has_value();
}

}  // namespace tocsin
