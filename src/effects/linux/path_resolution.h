#pragma once

#include <optional>
#include <string>

#include "platform/linux/process/ptrace.h"
#include "platform/linux/process/watched_calls.h"

// Where the kernel will look for a path of a stopped task's system call.
namespace tocsin {

// A replica's stand-in for what is read-only there; see AssumedDirectories.
inline constexpr std::string_view kShadowDirectory = "/tmp/.tocsin-shadow";

struct ResolvedPath {
  // Absolute, and without symlinks. It includes the directory of a chroot. Absent directories are
  // taken to exist.
  std::string path;
  std::string argument;          // As in the call.
  std::string branch_directory;  // The one that the argument's first ".." leaves, if any.
  std::string absent_directory;  // The first absent one that a ".." leaves.
  unsigned mode = 0;             // Of the file, or 0 if it is absent.
};

// The indices are those of the call's arguments; directory_index may be -1. Returns std::nullopt
// if the call must fail, or names no path.
[[nodiscard]] std::optional<ResolvedPath> resolve_path_argument(int task_id,
                                                                const Registers& registers,
                                                                int directory_index, int path_index,
                                                                bool follows_last_symlink);

// Returns null unless the call can create or change a file wherever its path leads.
[[nodiscard]] const WriteCall* find_write_call(int task_id, const Registers& registers);

// Returns the file of such a call, unless it is a device, the task's own entry in /proc, or exists
// and stays unchanged.
[[nodiscard]] std::optional<ResolvedPath> resolve_written_path(int task_id,
                                                               const Registers& registers);

// Returns the descriptor whose file the call maps as code.
[[nodiscard]] std::optional<int> find_mapped_code(const Registers& registers);

[[nodiscard]] std::string remove_shadow_directory(std::string path);

}  // namespace tocsin
