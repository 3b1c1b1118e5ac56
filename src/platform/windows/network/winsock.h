#pragma once

#include "platform/inet_socket.h"
#include "platform/windows/win32.h"

// Every socket is non-blocking, because Winsock has no MSG_DONTWAIT.
namespace tocsin {

inline constexpr DWORD kSocketCreationFlags = WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT;

template <typename Value = int>
bool set_option(int socket, int level, int option, const Value& value = 1) {
  return setsockopt(socket, level, option, reinterpret_cast<const char*>(&value), sizeof(value)) ==
         0;
}

// Makes the socket non-blocking. The result is invalid for INVALID_SOCKET.
[[nodiscard]] FileDescriptor adopt_socket(SOCKET socket);

[[nodiscard]] bool is_socket(int descriptor);
[[nodiscard]] SocketAddress get_peer_address(int socket);

// Both return false after the timeout. An error or the end of the stream counts as readiness.
[[nodiscard]] bool wait_until_readable(int socket, Duration timeout);
[[nodiscard]] bool wait_until_writable(int socket, Duration timeout);

// Fails unless the TCP connection is established within the timeout.
[[nodiscard]] Result<FileDescriptor> connect_tcp(const SocketAddress& destination,
                                                 Duration timeout);

}  // namespace tocsin
