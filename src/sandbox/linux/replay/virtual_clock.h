#pragma once

#include "sandbox/linux/confinement/sandbox.h"

namespace tocsin {

// Adds `duration`, rounded up to whole seconds, to the clocks that the process of the stopped
// task_id reads through the vDSO. CPU-time clocks, system calls and the kernel's timers keep the
// real time. The sandbox's checkpoint reverses the change. Without a vDSO it does nothing.
void advance_process_clocks(Sandbox& sandbox, int task_id, Duration duration);

}  // namespace tocsin
