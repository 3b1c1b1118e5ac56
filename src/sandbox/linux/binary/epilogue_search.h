#pragma once

#include <array>
#include <cstdint>
#include <optional>

// Unwinds a frame without call frame information, which musl lacks.
namespace tocsin {

struct FrameSlots {
  std::uint64_t return_slot = 0;
  // For rbx, rbp and r12 to r15: the address from which the function restores it, or 0.
  std::array<std::uint64_t, 6> saved_slots{};
};

// Follows the stopped task's code from `address` to a return, and tracks only the stack pointer. It
// passes over calls, and tries both sides of each branch.
[[nodiscard]] std::optional<FrameSlots> search_epilogue(int task_id, std::uint64_t address,
                                                        std::uint64_t stack_pointer,
                                                        std::uint64_t frame_pointer);

}  // namespace tocsin
