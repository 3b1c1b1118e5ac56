#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "platform/linux/process/ptrace.h"

// System calls that the pool's owner answers for a replica, because the real call would fail in the
// sandbox, fill it or reach the host.
namespace tocsin {

// What a task of a service that starts as root believes its IDs to be. A sandbox has one real user,
// and daemons check that dropping privileges has worked. These values grant nothing.
struct EmulatedCredentials {
  using IdSet = std::array<std::uint32_t, 3>;  // Real, effective and saved.

  IdSet user_ids{};
  IdSet group_ids{};
  Bytes supplementary_groups;  // An array of gid_t.
  int session_id = 0;          // Also the process group. The real one stays that of the sandbox.
  bool keeps_capabilities = false;  // SECBIT_KEEP_CAPS, until execve.
  bool has_no_setuid_fixup = false;
  std::uint32_t permitted_mask = UINT32_MAX;  // The capabilities that the task has not dropped.
  // setpriv needs CAP_SETGID because it changes its user before its groups.
  bool is_setgid_effective = false;  // Matters only while the effective user is not root.

  [[nodiscard]] bool has_root_user_id() const { return std::ranges::count(user_ids, 0U) != 0; }
  void reset_capabilities_for_exec();
};

// Whether the descriptor is a result of memfd_create.
[[nodiscard]] bool is_memory_file(int task_id, int descriptor);

// Both handle a Seccomp stop, and ignore other syscalls than their own.
void emulate_credential_syscall(int task_id, const Registers& registers,
                                EmulatedCredentials& credentials);
// - A lock on a read-only file succeeds without locking: the live service may use the same inode.
// - fallocate only extends the file, so that preallocated logs use no scratch space.
// - A memory file can exceed the limit on a file's size, because only its pages count as memory.
// - An inotify descriptor never becomes readable: it could observe the host's use of shared files.
void emulate_file_syscall(int task_id, Registers registers);

}  // namespace tocsin
