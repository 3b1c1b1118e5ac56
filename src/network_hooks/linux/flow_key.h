#pragma once

#include <bit>
#include <cstring>
#include <optional>

#include "common/bytes.h"
#include "network_hooks/linux/packet_header.h"
#include "platform/inet_socket.h"

inline bool operator==(const FlowKey& left, const FlowKey& right) {
  return std::memcmp(&left, &right, sizeof(left)) == 0;
}

inline std::strong_ordering operator<=>(const FlowKey& left, const FlowKey& right) {
  return std::memcmp(&left, &right, sizeof(left)) <=> 0;
}

namespace tocsin {

// The PacketReader for a ByteView.
inline long read_view_bytes(const void* source, __u32 offset, void* destination, __u32 length) {
  const ByteView bytes = *static_cast<const ByteView*>(source);
  if (std::size_t{offset} + length > bytes.size()) return -1;
  std::memcpy(destination, bytes.data() + offset, length);
  return 0;
}

// `bytes` is the start of a client's IP packet of total_length bytes. Returns nothing unless that
// is a TCP segment or a UDP datagram whose headers are in `bytes`.
[[nodiscard]] inline std::optional<PacketHeader> parse_input_packet(ByteView bytes,
                                                                    std::size_t total_length) {
  PacketHeader header{};
  if (parse_packet_header(read_view_bytes, &bytes, total_length, 1, &header) == 0 ||
      header.payload_offset > bytes.size())
    return std::nullopt;
  return header;
}

using MappedAddress = asio::ip::address_v6::bytes_type;

[[nodiscard]] inline MappedAddress to_mapped_address(const asio::ip::address& address) {
  return (address.is_v4() ? make_address_v6(asio::ip::v4_mapped, address.to_v4()) : address.to_v6())
      .to_bytes();
}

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
