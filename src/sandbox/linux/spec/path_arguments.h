#pragma once

#include <fcntl.h>

#include <optional>

#include "platform/files.h"
#include "platform/linux/process/ptrace.h"

// The paths in a stopped task's syscall.
namespace tocsin {

[[nodiscard]] Path make_absolute(int task_id, const Path& path,
                                 int directory_descriptor = AT_FDCWD);

// Returns the syscall's first path, or that of its Unix socket address, in absolute form.
[[nodiscard]] std::optional<Path> read_path_argument(int task_id, const Registers& registers);

// The same, or the directory that getdents64 lists.
[[nodiscard]] std::optional<Path> read_consulted_path(int task_id, const Registers& registers);

// Returns 0 unless the syscall is open, openat or creat.
[[nodiscard]] std::uint64_t get_open_flags(const Registers& registers);

enum class AccessKind : std::uint8_t {
  Lookup,  // Any other call with a path, such as stat.
  Read,
  Update,    // An open for writing that keeps the content.
  Truncate,  // An open for writing that discards it.
  Bind,
  MakeDirectory,
  EnterDirectory,
  Execute,
};

struct PathAccess {
  Path path;  // Absolute.
  AccessKind kind = AccessKind::Lookup;
  int error_number = 0;  // 0 if the call succeeded.

  auto operator<=>(const PathAccess&) const = default;  // NOLINT(modernize-use-nullptr)
};

// At the exit of a syscall. Paths of the kernel's file systems are omitted.
[[nodiscard]] std::optional<PathAccess> read_path_access(int task_id, const Registers& registers);

// For a syscall that has a path argument.
[[nodiscard]] AccessKind get_access_kind(const Registers& registers);

}  // namespace tocsin
