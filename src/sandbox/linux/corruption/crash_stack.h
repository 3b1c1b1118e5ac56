#pragma once

#include "sandbox/linux/binary/stack_unwinder.h"
#include "sandbox/linux/replay/fault_analysis.h"

namespace tocsin {

// For a task that is stopped at `fault`: sets the outcome's branch and call_stack, and adds the
// stack words whose corruption would explain the fault to its damaged_slots.
void inspect_crash_stack(StackUnwinder& unwinder, int task_id, const Fault& fault,
                         const ModuleMap& modules, ReplayOutcome& outcome);

}  // namespace tocsin
