#pragma once

#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

// is_repaired: the thread can continue as if the overflow had not happened.
using FrameViolationHandler = std::function<void(StoppedThread& thread, bool is_repaired)>;

// Makes the function that contains `address` leave only with the return address and the
// callee-saved registers that it was entered with. With should_repair it also saves the 4 KiB of
// stack above each activation, and restores them after a violation.
[[nodiscard]] Result<> add_frame_check(TargetProcess& process, Breakpoints& breakpoints,
                                       std::uint64_t address, const void* owner, bool should_repair,
                                       FrameViolationHandler on_violation);

}  // namespace tocsin
