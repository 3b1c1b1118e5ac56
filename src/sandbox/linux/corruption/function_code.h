#pragma once

#include <vector>

#include "sandbox/linux/binary/stack_unwinder.h"

// Decodes the function of a frame from its start. `described` is the plain form of `frame`.
namespace tocsin {

[[nodiscard]] std::vector<CodeAddress> list_return_instructions(int task_id,
                                                                const StackFrame& frame,
                                                                const CallFrame& described);

// The frame's address is a return address. The result is unknown unless a call precedes it.
[[nodiscard]] CodeAddress find_call_instruction(int task_id, const StackFrame& frame,
                                                const CallFrame& described);

// Whether the frame's call follows a comparison of its canary, on the branch for a mismatch.
[[nodiscard]] bool is_canary_failure_call(int task_id, const StackFrame& frame,
                                          const CallFrame& described);

}  // namespace tocsin
