#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <set>

#include "platform/file_descriptor.h"
#include "platform/files.h"

namespace tocsin {

// What the processes of a service's cgroup have open. Reading it changes nothing for them.
struct ProcessScan {
  struct Holder {
    pid_t process_id;
    int descriptor;
  };

  std::set<std::uint64_t> cgroup_ids;
  std::map<std::uint64_t, Holder> sockets;                     // By inode number.
  std::map<std::uint64_t, FileDescriptor> network_namespaces;  // By inode number.
};

// Returns false after an error. Unlike a range-based loop, it throws nothing when the directory
// disappears.
bool visit_directory(const Path& directory,
                     const std::function<void(const std::filesystem::directory_entry&)>& visitor);

// In /proc. A main thread that has exited shows no namespaces or descriptors, but the others do.
[[nodiscard]] Path find_task_directory(pid_t process_id);

// Skips each descendant cgroup, and those below it, for whose ID is_other_service holds.
[[nodiscard]] ProcessScan scan_processes(
    const Path& cgroup_directory, const std::function<bool(std::uint64_t)>& is_other_service);

// The result is invalid if the process no longer has the socket with that inode number there.
[[nodiscard]] FileDescriptor duplicate_socket(const ProcessScan::Holder& holder,
                                              std::uint64_t inode);

[[nodiscard]] std::uint64_t get_inode_number(const FileDescriptor& file);

}  // namespace tocsin
