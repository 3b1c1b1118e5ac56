#pragma once

#include "platform/linux/process/priority_inheritance.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

// Changes the address space of a stopped tracee.
namespace tocsin {

// Makes a task that is in an Interrupted stop run system calls. On destruction the task has its
// registers and signal mask again, and resuming it without a signal has the same effect as before.
// The task's termination and the events of other tasks are left for the tracer's loop.
// SIGCHLD must be blocked.
class SyscallInjector {
 public:
  // syscall_address is that of any `syscall` instruction in the task.
  SyscallInjector(int task_id, std::uint64_t syscall_address);
  SyscallInjector(const SyscallInjector&) = delete;
  SyscallInjector& operator=(const SyscallInjector&) = delete;
  ~SyscallInjector();

  // Returns the result, or a negated error number: -ESRCH if the task has ended.
  [[nodiscard]] std::int64_t run_syscall(const SystemCall& call);

 private:
  // Returns the stop's status, or 0 if the task has ended.
  [[nodiscard]] int step_until_stop();

  int task_id_;
  std::uint64_t syscall_address_;
  std::optional<Registers> saved_registers_;  // Empty once the task has ended.
  std::uint64_t saved_signal_mask_ = 0;
  // The death of a main thread is not reported before the other threads have been reaped.
  bool is_main_thread_;
  bool has_taken_child_signal_ = false;
  bool has_suppressed_stop_signal_ = false;
  PriorityInheritance priority_{task_id_};
};

// Returns the address of a `syscall` instruction in one of the task's `mappings`, or 0.
[[nodiscard]] std::uint64_t find_syscall_instruction(int task_id,
                                                     const std::vector<MemoryMapping>& mappings);

// Writes private memory, whatever its protection. Returns false unless every byte was written.
// It rewrites whole words, so no running thread may change the neighbouring bytes.
[[nodiscard]] bool overwrite_task_memory(int task_id, std::uint64_t address, ByteView content);

}  // namespace tocsin
