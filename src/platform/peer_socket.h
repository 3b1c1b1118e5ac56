#pragma once

namespace tocsin {

// Tunes a TCP socket for sparse, urgent messages on a lossy network. Call it before connect or
// listen; accepted sockets inherit the options. Options that the kernel lacks are skipped.
void tune_peer_socket(int descriptor);

// Marks the packets of an IPv4 or IPv6 socket with a differentiated services code point, 0..63.
// Accepted sockets inherit it.
void set_dscp(int descriptor, int dscp);

// Lets bind choose only the source address, so that connect can share ports between destinations.
void defer_source_port_selection(int descriptor);

// Sends the pending acknowledgement, and makes the next one wait for a reply or for another call.
// An idle connection otherwise acknowledges each request in a packet of its own.
void acknowledge_input(int descriptor);

// If TCP is retransmitting without success, makes close() discard the data and send a reset. The
// kernel would otherwise keep retransmitting for the closed socket.
void reset_on_close_if_stalled(int descriptor);

// True if the TCP socket is connecting, or has timed out since its last acknowledgement.
[[nodiscard]] bool is_tcp_stalled(int descriptor);

}  // namespace tocsin
