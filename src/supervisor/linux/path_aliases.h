#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/bytes.h"

// The other paths at which symlinks and bind mounts show a file (proc_pid_mountinfo(5)).
namespace tocsin {

struct MountEntry {
  std::uint64_t id = 0;
  std::string device;
  std::string root;  // The directory of the file system that is mounted.
  std::string mount_point;
};

// A path inside a file system, which need not exist.
struct FileSystemPath {
  std::string device;
  std::string path;
};

[[nodiscard]] std::vector<MountEntry> parse_mount_table(ByteView text);
[[nodiscard]] std::vector<MountEntry> read_mount_table();

// Returns where the file at a canonical path is stored. If it is a directory, that includes the
// mounts at and below it.
[[nodiscard]] std::vector<FileSystemPath> locate_path(const std::vector<MountEntry>& mounts,
                                                      const std::string& path);
// Returns the paths that now lead to `location`, or to a mounted part of it.
[[nodiscard]] std::vector<std::string> list_aliases(const std::vector<MountEntry>& mounts,
                                                    const FileSystemPath& location);

// Returns the symlinks that resolving `path` follows, each below a canonical directory.
[[nodiscard]] std::vector<std::string> list_traversed_symlinks(const std::string& path);

}  // namespace tocsin
