#pragma once

#include <optional>
#include <string>

#include "common/endpoint.h"
#include "sandbox/linux/binary/stack_unwinder.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/replay_outcome.h"

// Interprets the syscalls at which seccomp stops a task.
namespace tocsin {

// Returns std::nullopt unless the syscall is execve or execveat. `code_location` is left empty.
[[nodiscard]] std::optional<ObservedExec> read_exec_call(int task_id, const Registers& registers);
// Whether the task's execve of `path` runs the service's own code, which a replica does not skip.
[[nodiscard]] bool is_service_program(const ReplicaSpec& spec, int task_id, const Path& path);

// Returns the directory from which the syscall resolves a relative path. With has_descriptor, its
// first argument can name one.
[[nodiscard]] std::string read_base_directory(int task_id, const Registers& registers,
                                              bool has_descriptor);

// Returns the address argument of bind.
[[nodiscard]] Bytes read_bind_address(int task_id, const Registers& registers);

// Returns the size of the shared memory object that mmap or shmget may create, or 0. The pages of
// such an object stay allocated after they have left every resident set.
[[nodiscard]] std::uint64_t read_shared_allocation_bytes(int task_id, const Registers& registers);

// Sets the call's stack, and its code location: the first caller outside the runtime libraries. In
// a static executable that is a chain of callers, as in "server+0x9a10,0x1234".
void locate_call(StackUnwinder& unwinder, int task_id, const Registers& registers,
                 ObservedExec& call);

struct FailedCheck {
  std::string code_location;
  bool is_stack_protector =
      false;  // Otherwise it is a fortify check, which has prevented the write.
};

// Returns the failed check if the syscall is glibc's report of a smashed stack or of a
// fortified overflow. The report is recognised by the addresses of its parts, which must be glibc's
// own read-only strings, so text that a client supplies and the service echoes never matches.
[[nodiscard]] std::optional<FailedCheck> find_failed_check(StackUnwinder& unwinder, int task_id,
                                                           const Registers& registers);

// Returns the failed check if the task has faulted in musl's __stack_chk_fail, which reports
// nothing. It is recognised by its call, to which the caller branches if its canary has changed.
[[nodiscard]] std::optional<FailedCheck> find_silent_check(StackUnwinder& unwinder, int task_id,
                                                           const Registers& registers);

}  // namespace tocsin
