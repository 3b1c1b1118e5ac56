#pragma once

#include <string>

#include "common/bytes.h"

// Passes the address that a client connected to from a transparent guard to the supervisor.
namespace tocsin {

// Call it on the guard's TCP socket before connecting. `client` is a socket address.
void record_public_address(int socket, ByteView client, const std::string& public_address);

// Like read_socket_name for a service's socket, but with the recorded address, or else with this
// host's address on the route to the socket's peer. The port is unspecified.
[[nodiscard]] Bytes find_public_socket_name(int socket);

}  // namespace tocsin
