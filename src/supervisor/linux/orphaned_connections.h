#pragma once

#include <deque>
#include <vector>

#include "common/time.h"
#include "platform/file_descriptor.h"

namespace tocsin {

[[nodiscard]] bool is_listening_socket(int socket);

// Keeps the TCP connections of an ended service open for a few seconds, so that the guard can ask
// the kernel how much of each was read (count_orphan_read_bytes). A reset would not tell an unread
// request from one that was partly executed.
class OrphanedConnections {
 public:
  // `sockets` are connections and listeners that no process of the service can use any more. The
  // listeners are closed, after their queued connections have been accepted.
  void adopt_sockets(std::vector<FileDescriptor> sockets);
  void close_expired_connections();
  [[nodiscard]] Duration get_poll_timeout() const;

 private:
  std::deque<std::pair<TimePoint, FileDescriptor>> connections_;  // With their deadlines.
};

}  // namespace tocsin
