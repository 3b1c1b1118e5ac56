#pragma once

#include <cstdint>
#include <optional>

#include "common/endpoint.h"
#include "common/session.h"
#include "platform/available_data.h"
#include "platform/file_descriptor.h"

// Non-blocking IPv4 sockets for the private network of a replica. A socket stays in the network
// namespace in which it was created, whichever process uses it.
namespace tocsin {

[[nodiscard]] Result<> enable_loopback_interface();
// Makes `name` an alternative name of the loopback interface, and the label of 127.2.`index`.1. So
// both if_nametoindex and getifaddrs find it.
[[nodiscard]] Result<> add_loopback_name(const std::string& name, std::uint8_t index);
// Makes any IPv4 address local. alias_index must differ between addresses.
[[nodiscard]] Result<> add_loopback_address(const std::string& address, std::size_t alias_index);
// Lets sockets bind to an IPv4 address that no interface has, so that it does not look local.
[[nodiscard]] Result<> add_local_route(const std::string& address);

[[nodiscard]] Result<> bind_to_ipv4(int socket, const Endpoint& endpoint);
[[nodiscard]] Result<FileDescriptor> listen_on_ipv4(const Endpoint& endpoint);

// Closing a TCP client resets its connection, so the server's port is left without TIME_WAIT.
[[nodiscard]] Result<FileDescriptor> create_replay_client(Protocol protocol);
// Starts to connect; a TCP socket accepts no data until the handshake is complete.
[[nodiscard]] Result<> connect_to_ipv4(int socket, const Endpoint& endpoint);
// Resets a TCP connection. The socket can then connect again.
[[nodiscard]] Result<> disconnect_socket(int socket);

// Returns false if the handshake is not complete yet.
[[nodiscard]] bool send_end_of_stream(int socket);

// The kernel's view of the server end of a connection (sock_diag(7)).
struct ServerSocketState {
  std::uint64_t unread_bytes = 0;    // For UDP this includes buffer overhead.
  std::uint64_t received_bytes = 0;  // TCP only; FIN counts as one byte.
  std::uint64_t unsent_bytes = 0;    // TCP only.
  std::uint64_t sent_bytes = 0;      // TCP only; excludes retransmissions and FIN.
  bool has_unacknowledged_segment = false;
  bool is_in_handshake = false;
  bool has_descriptor = false;  // False before accept and after close.
};

// Fails unless the kernel answers a query for the protocol.
[[nodiscard]] Result<FileDescriptor> open_socket_diagnostics(Protocol protocol);
// Returns std::nullopt if the server end of client_socket no longer exists.
[[nodiscard]] std::optional<ServerSocketState> query_server_socket(int diagnostics_socket,
                                                                   int client_socket,
                                                                   const Endpoint& server,
                                                                   Protocol protocol);

}  // namespace tocsin
