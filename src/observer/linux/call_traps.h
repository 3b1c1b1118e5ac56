#pragma once

#include <array>
#include <map>

#include "observer/linux/call_sites.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

struct TrappedCalls {
  bool has_writes = false;         // kWriteCalls
  bool has_code_mappings = false;  // mmap of a file with PROT_EXEC
  bool has_execs = false;          // Only in the code of makes_exec_calls.

  [[nodiscard]] bool has_effects() const { return has_writes || has_code_mappings; }
  [[nodiscard]] bool empty() const { return !has_effects() && !has_execs; }
};

// Stops a running process at the calls of watched_calls.h, as a seccomp filter would. Such a filter
// could never be removed, and would forbid set-user-ID programs. So each CallSite jumps to a stub,
// which tests the call's number and flags, traps if they match, and jumps back to the `syscall`.
//
// The stubs describe themselves, so a child or a later tracer needs no other state.
class CallTraps {
 public:
  // The task is in an Interrupted stop, and the others of its process have been interrupted. With
  // no calls, this restores the code, and leaves the stubs mapped for a thread that is inside one.
  [[nodiscard]] Result<> update_process(int task_id, TrappedCalls calls);
  // For each task of an updated process: moves it out of the bytes that a jump has replaced.
  static void update_task(int task_id);
  // If the event is a trap, makes the task look as if it were at the call's Seccomp stop.
  [[nodiscard]] static bool enter_trapped_call(const TaskEvent& event);

 private:
  [[nodiscard]] const std::vector<CallSite>& get_sites(int task_id, const MemoryMapping& code);

  // By device, inode, change time, offset and size.
  std::map<std::array<std::uint64_t, 5>, std::vector<CallSite>> sites_by_mapping_;
};

}  // namespace tocsin
