#pragma once

#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

// Stops a seized task before an execve. A seccomp filter would do that too, but it cannot be
// removed again. The breakpoints replace the first byte of `mov $NUMBER, %eax; syscall`, which is
// how glibc and musl make the call, and are recognised by the remaining bytes. So they need no
// bookkeeping.
namespace tocsin {

// Whether `code` is the task's C library, or a program that makes its own system calls.
[[nodiscard]] bool makes_exec_calls(int task_id, const std::vector<MemoryMapping>& mappings,
                                    const MemoryMapping& code);

// Inserts or removes them in that code of the stopped task. CallTraps covers a call whose number is
// no constant.
void set_exec_breakpoints(int task_id, bool is_enabled);

// If `event` is such a breakpoint, gives the task the registers of a Seccomp stop and returns true.
// Resuming it without a signal then makes the call, unless skip_syscall precedes that.
[[nodiscard]] bool enter_exec_call(const TaskEvent& event);

// Returns the registers if `event` is the trap of an int3 instruction.
[[nodiscard]] std::optional<Registers> read_breakpoint_registers(const TaskEvent& event);
// Gives a task at such a trap the registers of a Seccomp stop, whose `syscall` ends at end_address.
void enter_call(int task_id, Registers registers, std::uint64_t number, std::uint64_t end_address);

// For a task at its NewVforkTask event: whether the child's execve may pass no breakpoint, because
// the runtime makes its own system calls, as Go's does.
[[nodiscard]] bool may_bypass_exec_breakpoints(int task_id);

}  // namespace tocsin
