#pragma once

#include <span>

#include "network_hooks/linux/network_namespace.h"
#include "network_hooks/linux/socket_table.h"

namespace tocsin {

// Accepts the packets of a queue that no guard serves, in order. It does not read them, so it waits
// while the buffer or the backlog of any of `sockets` is half full, unless that has not been read
// for 1 s. After 5 s the remaining ones stay in the queue.
void release_packets(const NetworkNamespace& network, PacketQueue& queue, int diagnostics_socket,
                     std::span<const SocketEntry> sockets);

}  // namespace tocsin
