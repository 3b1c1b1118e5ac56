#pragma once

#include <optional>

#include "platform/file_descriptor.h"

namespace tocsin {

// Tells whether any process still has one of a service's listening sockets, without keeping them
// open and without access to those processes. An epoll entry lasts until the last descriptor of its
// socket is closed (epoll(7)).
class ListenerWatch {
 public:
  ListenerWatch();

  void add_socket(int socket);
  // Also true if that cannot be determined.
  [[nodiscard]] bool is_listening() const;
  // Also counts sockets that do not listen. True if that cannot be determined.
  [[nodiscard]] bool has_open_socket() const { return count_open_sockets() != 0U; }

 private:
  [[nodiscard]] std::optional<std::size_t> count_open_sockets() const;

  FileDescriptor epoll_;
  bool has_failed_ = false;
};

}  // namespace tocsin
