#pragma once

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

 private:
  FileDescriptor epoll_;
  bool has_failed_ = false;
};

}  // namespace tocsin
