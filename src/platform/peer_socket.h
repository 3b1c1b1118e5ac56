#pragma once

#include <asio/ip/tcp.hpp>

namespace tocsin {

using NativeSocket = asio::detail::socket_type;

// Tunes a TCP socket for sparse, urgent messages on a lossy network. Call it before connect or
// listen; accepted sockets inherit the options. Options that the kernel lacks are skipped.
void tune_peer_socket(NativeSocket descriptor);

// Marks the packets of an IPv4 or IPv6 socket with a differentiated services code point, 0..63.
// Accepted sockets inherit it.
void set_dscp(NativeSocket descriptor, int dscp);

// Lets bind choose only the source address, so that connect can share ports between destinations.
void defer_source_port_selection(NativeSocket descriptor);

// Sends the pending acknowledgement, and makes the next one wait for a reply or for another call.
// An idle connection otherwise acknowledges each request in a packet of its own.
void acknowledge_input(NativeSocket descriptor);

// If TCP is retransmitting without success, makes close() discard the data and send a reset. The
// kernel would otherwise keep retransmitting for the closed socket.
void reset_on_close_if_stalled(NativeSocket descriptor);

// True if the TCP socket is connecting, or has timed out since its last acknowledgement.
[[nodiscard]] bool is_tcp_stalled(NativeSocket descriptor);

// Call it after async_connect.
void finish_peer_connect(asio::ip::tcp::socket& socket, const asio::ip::tcp& protocol,
                         std::error_code& error);

}  // namespace tocsin
