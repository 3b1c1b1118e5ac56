#pragma once

#include <asio/ip/tcp.hpp>
#include <cstdint>
#include <optional>
#include <span>

#include "common/bytes.h"
#include "common/endpoint.h"
#include "common/session.h"
#include "platform/file_descriptor.h"

// Non-blocking TCP and UDP sockets for a proxy's data path. A transfer is one system call and
// allocates nothing. Descriptors close on exec, and no call raises SIGPIPE.
namespace tocsin {

// A binary IP address and port, for either protocol.
using SocketAddress = asio::ip::tcp::endpoint;

[[nodiscard]] Result<SocketAddress> to_socket_address(const Endpoint& endpoint);
[[nodiscard]] Endpoint to_endpoint(const SocketAddress& address);

// These convert an IPv4-mapped IPv6 address to IPv4, and return any other address unchanged.
[[nodiscard]] asio::ip::address unmap_address(const asio::ip::address& address);
[[nodiscard]] SocketAddress unmap_address(const SocketAddress& address);

enum class SocketError : std::uint8_t {
  WouldBlock,
  OutOfResources,  // No descriptor or kernel memory is available; a later call can succeed.
  Reset,           // The connection was established, and the peer has aborted it.
  BrokenPipe,      // A send after a reset that was already reported, or followed end-of-stream.
  Failed,
};

template <typename T>
using SocketResult = tl::expected<T, SocketError>;

// Returns an unbound socket of the address's family, or an invalid descriptor.
[[nodiscard]] FileDescriptor open_socket(Protocol protocol, const SocketAddress& address);

// Accepted connections inherit TCP_NODELAY and keepalive. "[::]" also accepts IPv4. On Linux the
// address need not be assigned to the host yet.
[[nodiscard]] Result<FileDescriptor> open_listener(Protocol protocol, const SocketAddress& address);

// `peer` is null for a listener from listen_local_socket.
[[nodiscard]] SocketResult<FileDescriptor> accept_client(int listener, SocketAddress* peer);

// Starts to connect; a TCP socket becomes writable when that ends.
[[nodiscard]] Result<FileDescriptor> start_connect(Protocol protocol,
                                                   const SocketAddress& destination);

// Opens an unconnected UDP socket, with a listener's receive buffer. Port 0 selects an ephemeral
// one.
[[nodiscard]] Result<FileDescriptor> open_datagram_socket(const SocketAddress& source);

// The most descriptors that this process can have open.
[[nodiscard]] std::size_t get_descriptor_limit();

[[nodiscard]] SocketAddress get_local_address(int descriptor);

// The CPU that processed the socket's last packet, or -1. On loopback the sender ran on that CPU.
[[nodiscard]] int get_incoming_cpu(int descriptor);

// A length of 0 is the end of a TCP stream, or an empty datagram.
[[nodiscard]] SocketResult<std::size_t> receive_some(int descriptor, std::span<char> buffer);
[[nodiscard]] SocketResult<std::size_t> send_some(int descriptor, ByteView data);
// Returns TCP's urgent byte if all data before it has been read.
[[nodiscard]] std::optional<char> receive_urgent_byte(int descriptor);
[[nodiscard]] SocketResult<std::size_t> send_urgent_byte(int descriptor, char byte);
[[nodiscard]] SocketResult<std::size_t> receive_datagram(int descriptor, std::span<char> buffer,
                                                         SocketAddress& source);
[[nodiscard]] SocketResult<std::size_t> send_datagram(int descriptor, ByteView data,
                                                      const SocketAddress& destination);

// The bytes in a TCP send queue, sent or not, that the peer has not acknowledged.
[[nodiscard]] std::size_t count_unacknowledged_bytes(int descriptor);

// The datagrams that have overflowed a UDP socket's receive buffer, modulo 2^32. Windows gives 0.
[[nodiscard]] std::uint32_t count_dropped_datagrams(int descriptor);

void shut_down_output(int descriptor);
// Makes closing the descriptor send a TCP reset, also when the process is killed.
void enable_reset_on_close(int descriptor, bool is_enabled = true);

}  // namespace tocsin
