// Windows has neither splice nor a view of another process's socket queues. These are the results
// with which the callers also cope on a Linux kernel that lacks them.
#include "platform/inet_socket.h"
#include "platform/keepalive.h"
#include "platform/socket_queues.h"
#include "platform/splice_pipe.h"

namespace tocsin {

SplicePipe::SplicePipe() = default;

SplicePipe::Transfer SplicePipe::move_data(int /*source*/, int /*destination*/,
                                           std::span<char> /*buffer*/) {
  return {};
}

FileDescriptor open_diagnostics_socket() { return {}; }

std::optional<ReceiveBufferUsage> query_udp_receive_buffer(int /*diagnostics_socket*/,
                                                           const sockaddr* /*source*/,
                                                           const sockaddr* /*destination*/) {
  return std::nullopt;
}

std::optional<std::size_t> count_free_backlog_slots(int /*diagnostics_socket*/,
                                                    const sockaddr* /*server*/,
                                                    std::uint16_t /*sample_number*/) {
  return std::nullopt;
}

bool is_tcp_handshake_pending(int /*diagnostics_socket*/, const sockaddr* /*local*/,
                              const sockaddr* /*remote*/) {
  return false;
}

std::optional<Duration> query_keepalive_delay(int /*diagnostics_socket*/,
                                              const sockaddr* /*server*/,
                                              const sockaddr* /*client*/) {
  return std::nullopt;
}

bool has_tcp_connection(int /*diagnostics_socket*/, const sockaddr* /*server*/,
                        const sockaddr* /*client*/) {
  return true;
}

void set_keepalive_interval(int /*descriptor*/, std::chrono::seconds /*interval*/) {}

bool is_peer_unresponsive(int /*descriptor*/, Duration /*min_silence*/) { return false; }

void discard_incoming_segments(int /*descriptor*/, bool /*is_enabled*/) {}

std::size_t count_unread_tcp_bytes(int /*diagnostics_socket*/, const sockaddr* /*server*/,
                                   const sockaddr* /*client*/) {
  return 0;
}

std::optional<std::uint64_t> count_orphan_read_bytes(int /*diagnostics_socket*/,
                                                     const sockaddr* /*server*/,
                                                     const sockaddr* /*client*/) {
  return std::nullopt;
}

}  // namespace tocsin
