#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace tocsin {

// A numeric IP address and a port.
struct Endpoint {
  std::string address;  // Canonical text, without brackets.
  std::uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

// TCP clients of public_address, an IPv4 address, "0.0.0.0" or a dual-stack "::", go to
// backend.address instead of the usual address of the private port backend.port.
struct BackendRoute {
  std::string public_address;
  Endpoint backend;

  bool operator==(const BackendRoute&) const = default;
};
inline constexpr std::size_t kMaxBackendRouteCount = 256;

// Parses "127.0.0.1:7000" or "[::1]:7000". The port is in 1..65535.
[[nodiscard]] Result<Endpoint> parse_endpoint(std::string_view text);
[[nodiscard]] std::string to_string(const Endpoint& endpoint);
[[nodiscard]] bool is_loopback(const Endpoint& endpoint);

}  // namespace tocsin
