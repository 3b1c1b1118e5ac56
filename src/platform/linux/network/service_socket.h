#pragma once

#include <cstdint>
#include <optional>

#include "common/endpoint.h"
#include "common/session.h"
#include "platform/file_descriptor.h"

// Operations on a duplicate of a socket that belongs to a traced service.
namespace tocsin {

// Decodes a sockaddr_in or sockaddr_in6. An IPv4-mapped address becomes an IPv4 address.
[[nodiscard]] std::optional<Endpoint> decode_socket_address(ByteView address);
// The reverse. For an IPv6 socket an IPv4 address is mapped. Empty if the address does not fit.
[[nodiscard]] Bytes encode_socket_address(const Endpoint& endpoint, bool is_ipv6);

// Returns std::nullopt for a socket that is neither TCP nor UDP.
[[nodiscard]] std::optional<Protocol> get_socket_protocol(int socket);
[[nodiscard]] bool is_ipv6_socket(int socket);
[[nodiscard]] bool is_ipv6_only_socket(int socket);
// Whether `socket` would get no IPv4 client at requested_address.
[[nodiscard]] bool is_ipv6_only_bind(const std::string& requested_address, int socket);
[[nodiscard]] bool reuses_port(int socket);
[[nodiscard]] bool reuses_address(int socket);
// Sets errno on failure.
bool bind_to_loopback_interface(int socket);
// Returns the result of getsockname, or nothing.
[[nodiscard]] Bytes read_socket_name(int socket);
// Returns the result of getpeername, or nothing.
[[nodiscard]] Bytes read_peer_name(int socket);
[[nodiscard]] std::optional<Endpoint> get_bound_endpoint(int socket);
// Fails the calls of both ends with ECONNRESET. Does nothing to any other kind of socket.
void reset_tcp_connection(int socket);

// These return 0 or an errno value.
[[nodiscard]] int bind_socket_address(int socket, ByteView address);
// Binds even while the port is reserved. An IPv6 socket gets an IPv4 address in mapped form.
[[nodiscard]] int bind_private_endpoint(int socket, const Endpoint& endpoint);

// Binds a new socket that receives no traffic. Returns 0 or an errno value.
[[nodiscard]] int open_reservation(Protocol protocol, const Endpoint& endpoint, bool reuses_address,
                                   FileDescriptor& reservation);
// Returns a socket that keeps a port of 127.0.0.1 (0: any) from other reservations, from ordinary
// binds and from outgoing connections. It receives no traffic.
[[nodiscard]] Result<FileDescriptor> reserve_port(Protocol protocol, std::uint16_t port);

inline constexpr int kPeerPidfdOption = 77;  // SO_PEERPIDFD, which older headers lack.

struct PeerCredentials {
  int process_id = 0;
  std::uint32_t user_id = 0;
};
// Returns the process that connected a Unix socket.
[[nodiscard]] Result<PeerCredentials> read_peer_credentials(int socket);

}  // namespace tocsin
