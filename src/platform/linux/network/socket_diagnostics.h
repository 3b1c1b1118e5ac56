#pragma once

#include <linux/netlink.h>
#include <sys/socket.h>

#include <array>
#include <optional>

#include "common/bytes.h"
#include "common/session.h"
#include "platform/socket_queues.h"

// Queries about another process's socket in the same network namespace (sock_diag(7)).
namespace tocsin {

using DiagnosticsBuffer = std::array<nlmsghdr, 128>;

// `source` is the socket's own address for TCP, and its peer's for UDP. Returns false if the socket
// does not exist, and also if the protocol's module is missing.
[[nodiscard]] bool request_diagnostics(int diagnostics_socket, Protocol protocol,
                                       const sockaddr* source, const sockaddr* destination,
                                       DiagnosticsBuffer& reply);

// The payload of an INET_DIAG_* attribute of a successful reply; empty if it is absent.
[[nodiscard]] ByteView find_diagnostics_attribute(const nlmsghdr* reply, int attribute_type);

// Sets the mark that count_orphan_read_bytes requires, and wakes the peer without sending it stream
// data. Returns false if there is no reason to keep the TCP socket open.
[[nodiscard]] bool mark_connection_orphaned(int socket);

}  // namespace tocsin
