#pragma once

#include "platform/local_socket.h"

namespace tocsin {

// Like connect_local_socket, but the socket first gets an abstract address ("autobind" in unix(7)).
// Unlike a first message, that is certain to be visible when the connection is accepted.
[[nodiscard]] Result<FileDescriptor> connect_autobound_socket(const Path& path);
[[nodiscard]] bool has_bound_peer(int socket);

}  // namespace tocsin
