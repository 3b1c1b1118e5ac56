#pragma once

#include <cstddef>
#include <cstdint>

namespace tocsin {

// Neither kind of datagram between peers is protected against replay.
enum class DatagramSecurity : std::uint8_t {
  Plain,   // Anybody may have sent it. For content that proves its own origin.
  Sealed,  // Encrypted, and authenticated as a roster host's.
};

// Of the payload. With every header, a datagram fits the 1,280 bytes that IPv6 guarantees.
inline constexpr std::size_t kMaxDatagramBytes = 1192;

// The bytes that the transport, UDP and IPv4 add to a payload.
[[nodiscard]] constexpr std::size_t get_datagram_overhead_bytes(DatagramSecurity security) {
  return 28 + (security == DatagramSecurity::Sealed ? 37 : 1);
}

}  // namespace tocsin
