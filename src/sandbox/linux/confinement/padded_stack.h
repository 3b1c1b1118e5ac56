#pragma once

#include "platform/linux/process/ptrace_step.h"

namespace tocsin {

// Without randomisation the stack ends at the limit of user space, and the kernel refuses a read
// whose buffer length crosses that limit. So argc and the vectors move down at each Exec stop.
void pad_initial_stack(int task_id);

// At a Seccomp stop: if the syscall sets RLIMIT_STACK, adds the padding, which counts towards it.
void pad_stack_limit(int task_id, const Registers& registers);

}  // namespace tocsin
