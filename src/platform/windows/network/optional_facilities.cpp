// Windows has neither splice nor a view of another process's socket queues. These are the results
// with which the callers also cope on a Linux kernel that lacks them.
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

std::uint32_t query_tcp_socket_inode(int /*diagnostics_socket*/, const sockaddr* /*local*/,
                                     const sockaddr* /*remote*/) {
  return 0;
}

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
