#pragma once

#include "sandbox/replay_outcome.h"
#include "sandbox/windows/debug/target_process.h"

namespace tocsin {

// The signal number of the result is the one that Linux has for the same fault.
[[nodiscard]] ReplayOutcome analyze_fault(const TargetProcess& process, const StoppedThread& thread,
                                          const EXCEPTION_RECORD& exception);

// False for the exceptions that programs raise themselves, such as those of C++.
[[nodiscard]] bool is_processor_fault(const EXCEPTION_RECORD& exception);

}  // namespace tocsin
