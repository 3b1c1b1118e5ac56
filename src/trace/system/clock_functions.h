#pragma once

#include "platform/linux/process/vdso.h"
#include "trace/execution/trace_state.h"

namespace tocsin {

// Performs a vDSO clock function, except for its return instruction, and marks its results as
// nondeterministic. The real one cannot be interpreted, because no other process can read the
// vDSO's data page. Returns false if the call would fail; the real function must run then.
[[nodiscard]] bool emulate_clock_function(TraceState& state, AddressSpace& memory,
                                          ShadowedPointer registers, VdsoFunction function);

}  // namespace tocsin
