#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace tocsin {

// The mounts that keep a live service, which has the agent's user ID, away from the agent's files.
// The caller is PID 1 of new user, mount and PID namespaces.
class LiveIsolation {
 public:
  // private_paths are canonical.
  explicit LiveIsolation(std::vector<std::string> private_paths);

  // Hides the private paths and other processes, makes Tocsin's executables read-only, keeps the
  // directories above all of these from being renamed, and denies executed programs the
  // capabilities that could undo it.
  [[nodiscard]] Result<> apply_isolation() const;

  // The kernel removes a mount when a process outside replaces the file beneath it, as editors do.
  // This covers such a file again. It returns, with every path covered, once `socket` is readable.
  [[nodiscard]] Result<> maintain_isolation(int socket) const;

  bool operator==(const LiveIsolation&) const = default;

 private:
  [[nodiscard]] Result<> cover_paths() const;
  [[nodiscard]] Result<> pin_parent_directories() const;

  std::vector<std::string> private_paths_;
  std::vector<std::string> executable_paths_;
};

}  // namespace tocsin
