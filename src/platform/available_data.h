#pragma once

#include <optional>

#include "common/bytes.h"
#include "common/session.h"
#include "platform/file_descriptor.h"

// Socket calls that do not block, for the peers of a replica.
namespace tocsin {

// Returns an invalid descriptor if no connection is pending.
[[nodiscard]] FileDescriptor accept_pending_connection(int listener);

// Returns the number of bytes accepted, or std::nullopt if the connection has ended.
std::optional<std::size_t> send_available(int socket, ByteView data);

struct AvailableData {
  Bytes data;
  bool is_end_of_stream = false;
};
// Reads what is queued, up to about 1 MiB. Linux acknowledges it at once, so that Nagle's algorithm
// holds nothing back at the peer.
[[nodiscard]] AvailableData receive_available(int socket, Protocol protocol);

}  // namespace tocsin
