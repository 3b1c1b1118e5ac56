#pragma once

#include <string_view>

#include "platform/files.h"

// Directories of the cgroup v2 file system.
namespace tocsin {

// Returns the mount point that shows the root of the caller's cgroup namespace.
[[nodiscard]] Result<Path> find_cgroup_mount();
[[nodiscard]] Result<Path> find_own_cgroup();
// Covers its descendants too. False if the cgroup does not exist.
[[nodiscard]] bool has_cgroup_processes(const Path& directory);
// Sends SIGKILL to all processes of the cgroup and its descendants.
[[nodiscard]] Result<> kill_cgroup(const Path& directory);

// The cgroup of a service that its agent starts.
struct ServiceCgroup {
  Path directory;
  FileDescriptor lock;  // Keeps remove_abandoned_cgroup from removing the directory.
};

// Creates or reuses a child of the caller's cgroup. Its name follows from the two arguments.
[[nodiscard]] Result<ServiceCgroup> create_service_cgroup(const Path& data_directory,
                                                          std::string_view service_name);
// Removes such a cgroup if it has neither a lock nor a process. Returns whether it is gone.
bool remove_abandoned_cgroup(const Path& directory);

}  // namespace tocsin
