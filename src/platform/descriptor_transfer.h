#pragma once

#include <span>
#include <vector>

#include "platform/inet_socket.h"

// Single transfers of data and descriptors on a local socket. On Linux a failure sets errno. On
// Windows descriptors travel only from a parent to its child, on the child's kChannelDescriptor.
namespace tocsin {

// Whether descriptors also travel on a connection from connect_local_socket.
extern const bool kCanPassDescriptorsByPath;

// Never blocks. `payload` must not be empty.
[[nodiscard]] SocketResult<std::size_t> send_some_with_descriptors(
    int socket, ByteView payload, std::span<const int> descriptors);

// Appends to `descriptors`, and fails with EMSGSIZE if data or descriptors were truncated. A read
// ends at data that carries descriptors, so a short read does not mean that the socket is empty.
[[nodiscard]] SocketResult<std::size_t> receive_some_with_descriptors(
    int socket, std::span<char> buffer, std::vector<FileDescriptor>& descriptors, bool may_block);

}  // namespace tocsin
