#pragma once

#include <cstddef>

#include "platform/file_descriptor.h"

namespace tocsin {

// Recognises an isolated service at the other end of a local socket. Such a service has the agent's
// user and groups, so the socket's mode admits it. Not thread-safe.
class LocalPeerInspector {
 public:
  // Opens what is_isolated_service needs, so that it also works after confine_proxy_process.
  LocalPeerInspector();

  // True if the process that connected or listened has ended, or if it is in a PID namespace below
  // the caller's and not known to be untraced and outside a service's cgroup. Always false on
  // Windows.
  [[nodiscard]] bool is_isolated_service(int socket) const;

 private:
  // The number of PID namespaces that the process is in, from that of /proc. 0 if it has ended.
  [[nodiscard]] std::size_t count_namespaces(int process_descriptor) const;

  FileDescriptor inspected_;    // Replaced by each inspected pidfd.
  FileDescriptor description_;  // Its file in /proc/self/fdinfo.
  std::size_t own_namespace_count_ = 0;
};

}  // namespace tocsin
