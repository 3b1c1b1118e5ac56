#pragma once

#include <bit>
#include <cstring>

#include "network_hooks/linux/packet_header.h"
#include "platform/inet_socket.h"

inline bool operator==(const FlowKey& left, const FlowKey& right) {
  return std::memcmp(&left, &right, sizeof(left)) == 0;
}

inline std::strong_ordering operator<=>(const FlowKey& left, const FlowKey& right) {
  return std::memcmp(&left, &right, sizeof(left)) <=> 0;
}

namespace tocsin {

using MappedAddress = asio::ip::address_v6::bytes_type;

[[nodiscard]] inline MappedAddress get_client_address(const FlowKey& flow) {
  return std::bit_cast<MappedAddress>(flow.client_address);
}

[[nodiscard]] inline SocketAddress get_client_endpoint(const FlowKey& flow) {
  return {unmap_address(asio::ip::address_v6(get_client_address(flow))), flow.client_port};
}

[[nodiscard]] inline SocketAddress get_service_endpoint(const FlowKey& flow) {
  return {unmap_address(asio::ip::address_v6(std::bit_cast<MappedAddress>(flow.service_address))),
          flow.service_port};
}

}  // namespace tocsin
