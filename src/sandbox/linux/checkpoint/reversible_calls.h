#pragma once

#include <span>

#include "platform/linux/confinement/seccomp.h"
#include "sandbox/linux/checkpoint/process_snapshot.h"

// Which system calls a checkpoint can reverse. Injected code may make them, so a decision rests on
// register arguments only, and whatever is not listed is irreversible.
namespace tocsin {

// Returns a filter that stops a task at every system call, except those that have no lasting effect
// and those on free_descriptors, which the replica does not have before its input. Nor does it
// stop at the rt_sigaction of most signals outside handled_signals, which the child of posix_spawn
// resets one by one. SignalDispositions shows each effective change of those.
[[nodiscard]] Result<SeccompProgram> compile_checkpoint_filter(
    std::span<const int> free_descriptors, std::uint64_t handled_signals);

// Call before a task of process_id makes `call`. Notes in `processes` what must be undone, and
// returns false if something cannot be.
[[nodiscard]] bool record_reversible_call(ProcessSnapshots& processes, int process_id, int task_id,
                                          const SystemCall& call);

}  // namespace tocsin
