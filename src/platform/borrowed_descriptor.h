#pragma once

#include <cstddef>
#include <optional>

#include "common/bytes.h"

// Calls on a duplicate of another process's descriptor. None blocks or raises a signal.
namespace tocsin {

[[nodiscard]] bool is_blocking_descriptor(int descriptor);

// Makes one recv call. Returns std::nullopt if it fails, and no bytes at the end of the stream.
[[nodiscard]] std::optional<Bytes> receive_once(int socket, std::size_t max_bytes);

// Removes up to max_event_count events, and returns them as an array of epoll_event.
[[nodiscard]] Bytes take_epoll_events(int epoll_descriptor, int max_event_count);

}  // namespace tocsin
