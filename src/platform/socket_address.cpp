#include "platform/inet_socket.h"

namespace tocsin {

Result<SocketAddress> to_socket_address(const Endpoint& endpoint) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(endpoint.address, error);
  if (error) return make_error("\"{}\" is not an IP address", escape_bytes(endpoint.address));
  return SocketAddress(address, endpoint.port);
}

Endpoint to_endpoint(const SocketAddress& address) {
  return {address.address().to_string(), address.port()};
}

asio::ip::address unmap_address(const asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6());
  }
  return address;
}

SocketAddress unmap_address(const SocketAddress& address) {
  return {unmap_address(address.address()), address.port()};
}

}  // namespace tocsin
