#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// The distribution's programs and libraries: the files directly in /usr/bin, /usr/sbin and the
// library directories. Only the owner of a pool can read these directories, and no replica.
class SystemFiles {
 public:
  SystemFiles() = default;
  // Must precede the caller's confinement.
  SystemFiles(const ReplicaSpec& spec, bool will_be_confined);

  // Mounts the directories below `root`, which becomes the root of a confined pool owner.
  static void mount_directories(const Path& root);

  // Fails unless `path` is a world-readable system file without a set-ID bit.
  [[nodiscard]] Result<FileDescriptor> open_file(const Path& path) const;
  // True if the host is known to lack `path`, in a system directory or one of the service's PATH.
  [[nodiscard]] bool is_absent(const Path& path) const;
  [[nodiscard]] bool has_selinux() const { return has_selinux_; }

 private:
  // Returns the path under which the caller sees an entry of a system directory.
  [[nodiscard]] std::optional<Path> translate_path(const Path& path) const;

  std::map<std::string, Path> mount_points_by_directory_;
  std::map<std::string, std::set<std::string>> names_by_search_directory_;
  bool has_selinux_ = false;
};

}  // namespace tocsin
