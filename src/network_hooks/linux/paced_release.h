#pragma once

#include <span>

#include "network_hooks/linux/network_namespace.h"
#include "network_hooks/linux/socket_table.h"

namespace tocsin {

// Accepts the packets of a queue that no guard serves, one at a time, and waits while the buffer of
// one of `sockets` is half full. After 5 s the remaining ones stay in the queue.
void release_packets(PacketQueue& queue, const QueueUsage& usage, int diagnostics_socket,
                     std::span<const SocketEntry> sockets);

}  // namespace tocsin
