#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "platform/file_descriptor.h"
#include "platform/files.h"

namespace tocsin {

// Finds the network namespaces that have neither a process nor a mount. The loader's sockets would
// keep such a namespace and its interfaces alive, and the kernel reports no count of its users.
class NamespaceWatcher {
 public:
  // watch_descriptor gets each descriptor whose epoll events call for select_abandoned.
  explicit NamespaceWatcher(
      std::function<void(int descriptor, std::uint32_t events)> watch_descriptor);

  // Namespaces are named by the inode numbers of their files. Stops watching all others.
  [[nodiscard]] std::set<std::uint64_t> select_abandoned(const std::set<std::uint64_t>& inodes);

 private:
  struct Process {
    Path namespace_path;
    FileDescriptor pidfd;
  };

  void find_processes(std::set<std::uint64_t>& inodes);

  std::function<void(int, std::uint32_t)> watch_descriptor_;
  FileDescriptor mount_table_;
  std::map<std::uint64_t, Process> processes_;  // One in each namespace without a mount.
};

}  // namespace tocsin
