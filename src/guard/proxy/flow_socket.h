#pragma once

#include "platform/inet_socket.h"

namespace tocsin {

// Opens the socket through which a UDP client reaches the service at `backend`.
//
// A service knows a client only by that socket's address and port, and may reply there long after
// the flow has ended. The ports of one address would soon pass to other clients. So both are a
// keyed hash of the client: one of 2 * 10^11 endpoints in 127.128.0.0/9, which a returning client
// gets again. IPv6 has only ::1, whose ports are used in turn.
[[nodiscard]] Result<FileDescriptor> open_flow_socket(const SocketAddress& client,
                                                      const SocketAddress& backend);

}  // namespace tocsin
