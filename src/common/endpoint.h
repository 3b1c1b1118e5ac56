#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "common/session.h"

namespace tocsin {

// A numeric IP address and a port.
struct Endpoint {
  std::string address;  // Canonical text, without brackets.
  std::uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

// A socket that the service has bound to public_address, which may be a wildcard, is at `backend`.
struct BackendRoute {
  std::string public_address;
  Endpoint backend;
  Protocol protocol = Protocol::Tcp;
  std::uint16_t listener_port = 0;  // The private port of its listener. 0 stands for backend.port.
  bool is_dual_stack = false;       // public_address is "::", without IPV6_V6ONLY.
  // The service selects its public addresses, so its other sockets are no default for a client.
  bool is_public = false;
  bool is_closed = false;     // The socket does not listen yet, or no longer.
  bool is_connected = false;  // A UDP socket that receives only from its peer.
  bool uses_tls = false;      // Only on the kernel path.

  bool operator==(const BackendRoute&) const = default;
};
inline constexpr std::size_t kMaxBackendRouteCount = 256;

// Parses "127.0.0.1:7000" or "[::1]:7000". The port is in 1..65535.
[[nodiscard]] Result<Endpoint> parse_endpoint(std::string_view text);
[[nodiscard]] std::string to_string(const Endpoint& endpoint);
[[nodiscard]] bool is_loopback(const Endpoint& endpoint);

}  // namespace tocsin
