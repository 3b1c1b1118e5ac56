#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"
#include "supervisor/linux/agent_directories.h"
#include "supervisor/linux/path_aliases.h"

namespace tocsin {

// What keeps a live service, which has the agent's user ID, away from the agent's files.
struct LiveIsolation {
  std::vector<std::string> private_paths;  // Canonical.
  std::vector<std::string> private_links;  // The symlinks on the way to them.
  std::vector<AgentDirectory> agent_directories;

  bool operator==(const LiveIsolation&) const = default;
};

// The mounts of a LiveIsolation. The caller is PID 1 of new user, mount and PID namespaces.
class IsolationMounts {
 public:
  explicit IsolationMounts(LiveIsolation isolation);

  // Hides the private paths under all their names, substitutes the agent's directories, hides other
  // processes, makes Tocsin's executables read-only, keeps the symlinks and directories above all
  // of these from being replaced, and denies executed programs the capabilities that could undo it.
  [[nodiscard]] Result<> apply_isolation();

  // The kernel removes a mount when a process outside replaces the file beneath it, as editors do.
  // This covers such a file again, and a new mount of one. It returns, with every path covered,
  // once `socket` is readable.
  [[nodiscard]] Result<> maintain_isolation(int socket);

 private:
  struct Substitute {
    AgentDirectory directory;
    FileDescriptor original;
    FileDescriptor writable_mount;  // Of the substitute. The service has no path to it.
    std::map<std::string, TimePoint> new_names;  // With the time at which each was first seen.
  };

  void watch_directory(const Path& path);
  [[nodiscard]] Result<> mount_substitute(Substitute& substitute);
  void refresh_substitute(Substitute& substitute);
  static void follow_entries(Substitute& substitute);
  [[nodiscard]] Result<> refresh_mounts(bool has_new_mounts);
  [[nodiscard]] Result<> cover_aliases();
  [[nodiscard]] Result<> cover_paths() const;
  [[nodiscard]] Result<> pin_parent_directories() const;

  LiveIsolation isolation_;
  std::vector<std::string> executable_paths_;
  std::vector<FileSystemPath> private_locations_;
  std::vector<Substitute> substitutes_;
  FileDescriptor mount_table_;
  FileDescriptor change_watch_;  // Reports a replaced original, or a replaced entry of one.
};

}  // namespace tocsin
