#pragma once

#include "sandbox/windows/debug/target_process.h"

namespace tocsin {

struct StackFrame {
  CallFrame call;
  std::uint64_t first_saved_slot = 0;  // The lowest pushed register, or else return_slot.
  std::uint64_t return_slot = 0;
};

// Innermost first. It ends at the first address outside a module's code, so the last frame is the
// one whose return address is damaged, if any is. The thread must not be in an epilogue.
[[nodiscard]] std::vector<StackFrame> list_stack_frames(const TargetProcess& process,
                                                        BranchRegisters registers);
[[nodiscard]] CallFrames to_call_frames(const std::vector<StackFrame>& frames);

// Returns the address of the innermost frame outside the system libraries.
[[nodiscard]] CodeAddress find_service_address(std::span<const CallFrame> frames);

}  // namespace tocsin
