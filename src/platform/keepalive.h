#pragma once

#include <optional>

#include "common/time.h"

struct sockaddr;

// What a proxy needs to pass a client's silence on to its service. Windows has none of it.
namespace tocsin {

// The time until the next keepalive probe of the TCP socket at `server` whose peer is `client`.
// Absent if that socket sends none, and while it awaits an acknowledgement.
[[nodiscard]] std::optional<Duration> query_keepalive_delay(int diagnostics_socket,
                                                            const sockaddr* server,
                                                            const sockaddr* client);

// Whether that socket still exists.
[[nodiscard]] bool has_tcp_connection(int diagnostics_socket, const sockaddr* server,
                                      const sockaddr* client);

// Probes an idle peer once in each `interval`, and gives up as late as the kernel permits.
void set_keepalive_interval(int descriptor, std::chrono::seconds interval);

// True if a probe or a retransmission is unanswered, and nothing has arrived for min_silence.
[[nodiscard]] bool is_peer_unresponsive(int descriptor, Duration min_silence);

// While is_enabled, the TCP socket discards the segments of a local peer, even a reset.
void discard_incoming_segments(int descriptor, bool is_enabled);

}  // namespace tocsin
