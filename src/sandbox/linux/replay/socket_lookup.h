#pragma once

#include "common/endpoint.h"

namespace tocsin {

// Returns the endpoint of a replica's socket for MessageRoute::socket_index, or `first` if the
// replica has no such socket. diagnostics_socket belongs to the replica's network namespace.
[[nodiscard]] Endpoint find_socket_endpoint(int diagnostics_socket, Protocol protocol,
                                            const Endpoint& first, std::size_t socket_index);

}  // namespace tocsin
