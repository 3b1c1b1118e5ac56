#pragma once

namespace tocsin {

// Tunes a TCP socket for sparse, urgent messages on a lossy network. Call it before connect or
// listen; accepted sockets inherit the options. Options that the kernel lacks are skipped.
void tune_peer_socket(int descriptor);

// Lets bind choose only the source address, so that connect can share ports between destinations.
void defer_source_port_selection(int descriptor);

}  // namespace tocsin
