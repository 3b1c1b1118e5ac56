#pragma once

#include "platform/inet_socket.h"
#include "platform/socket_option.h"
#include "platform/windows/win32.h"

// Every socket is non-blocking, because Winsock has no MSG_DONTWAIT.
namespace tocsin {

inline constexpr DWORD kSocketCreationFlags = WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT;

// Makes the socket non-blocking. The result is invalid for INVALID_SOCKET.
[[nodiscard]] FileDescriptor adopt_socket(SOCKET socket);

// Reads an option of the level SOL_SOCKET.
[[nodiscard]] std::optional<int> get_option(int socket, int option);
[[nodiscard]] SocketAddress get_peer_address(int socket);

// Returns false after the timeout. A failed connection counts as writable.
[[nodiscard]] bool wait_until_writable(int socket, Duration timeout);

// Both fail unless the connection is established within the timeout.
[[nodiscard]] Result<> wait_until_connected(int socket, Duration timeout);
[[nodiscard]] Result<FileDescriptor> connect_tcp(const SocketAddress& destination,
                                                 Duration timeout);

// Returns a loopback port that was unused a moment ago.
[[nodiscard]] Result<std::uint16_t> find_free_port(Protocol protocol);

// Call it before the process exits. That resets its connections, and Windows then discards the data
// that a peer has not read.
void finish_sending(int socket);

}  // namespace tocsin
