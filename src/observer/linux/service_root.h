#pragma once

#include "platform/file_descriptor.h"
#include "platform/files.h"

// The file system that a service sees, which may be a container's or have private directories.
namespace tocsin {

// Returns the directory to which the process was confined before its program started, as by
// RootDirectory=, or an empty path. /proc shows the process's files with this prefix.
[[nodiscard]] Path find_root_prefix(int process_id);
// `path` is from /proc, and `prefix` from find_root_prefix.
[[nodiscard]] std::string remove_root_prefix(const std::string& path, const Path& prefix);

// Returns "/", or a path in /proc to the root directory in which the process's program was started
// if that is another one.
[[nodiscard]] Path find_service_root(int process_id);

// Continues in a private copy of the process's mounts, if they are not the caller's, and then in a
// child whose /proc and /dev lead to no file of the host. The caller must not load or execute any
// file afterwards, except in a sandbox. Returns the previous root directory unless has_own_root,
// which says whether find_service_root has found another. Needs root and a single thread.
[[nodiscard]] Result<FileDescriptor> enter_service_root(int process_id, bool has_own_root);

}  // namespace tocsin
