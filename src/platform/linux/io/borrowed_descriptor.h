#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"

// Calls on a duplicate of another process's descriptor. None blocks or raises a signal.
namespace tocsin {

[[nodiscard]] bool is_blocking_descriptor(int descriptor);
// Whether SO_LINGER can make the last close of the socket block.
[[nodiscard]] bool is_lingering_socket(int socket);
// Returns the file offset, or std::nullopt unless the descriptor can only append.
[[nodiscard]] std::optional<std::uint64_t> read_append_offset(int descriptor);
[[nodiscard]] bool truncate_appended_data(int descriptor, std::uint64_t size, std::uint64_t offset);
[[nodiscard]] int count_pipe_bytes(int descriptor);

struct EpollEntry {
  int descriptor = -1;  // In the process that added the entry.
  std::uint32_t events = 0;
};
[[nodiscard]] Result<std::vector<EpollEntry>> list_epoll_entries(int epoll_descriptor);

// Makes one recv call. Returns std::nullopt if it fails, and no bytes at the end of the stream.
[[nodiscard]] std::optional<Bytes> receive_once(int socket, std::size_t max_bytes);

// Removes up to max_event_count events, and returns them as an array of epoll_event.
[[nodiscard]] Bytes take_epoll_events(int epoll_descriptor, int max_event_count);

}  // namespace tocsin
