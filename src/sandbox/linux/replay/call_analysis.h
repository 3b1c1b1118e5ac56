#pragma once

#include <optional>
#include <string>

#include "common/endpoint.h"
#include "sandbox/linux/binary/stack_unwinder.h"
#include "sandbox/replay_outcome.h"

// Interprets the syscalls at which seccomp stops a task.
namespace tocsin {

// Returns std::nullopt unless the syscall is execve or execveat. `site` is left empty.
[[nodiscard]] std::optional<ObservedExec> read_exec_call(int task_id, const Registers& registers);

// Returns the address argument of bind.
[[nodiscard]] Bytes read_bind_address(int task_id, const Registers& registers);

// Returns the size of the shared memory object that mmap or shmget may create, or 0. The pages of
// such an object stay allocated after they have left every resident set.
[[nodiscard]] std::uint64_t read_shared_allocation_bytes(int task_id, const Registers& registers);

// Returns the site of the first caller outside the runtime libraries. In a static executable it is
// a chain of callers, as in "server+0x9a10,0x1234".
[[nodiscard]] std::string find_call_site(StackUnwinder& unwinder, int task_id,
                                         const Registers& registers);

// Returns the site of the failed check if the syscall is glibc's report of a smashed stack or of a
// fortified overflow. The report is recognised by the addresses of its parts, which must be glibc's
// own read-only strings, so text that a client supplies and the service echoes never matches.
[[nodiscard]] std::optional<std::string> find_hardening_site(StackUnwinder& unwinder, int task_id,
                                                             const Registers& registers);

}  // namespace tocsin
