#pragma once

#include <cstdint>

#include "trace/symbolic/path_recorder.h"
#include "trace/symbolic/value_builder.h"

// The x86 arithmetic flags as Values. `thunk` points to libVEX's record of the last operation that
// set them (see kFlagsThunkOffset). libVEX computes concrete results; this file adds the symbolic
// ones, and pins the operands of the BMI and ADX operations, for which it has none.

namespace tocsin {

inline constexpr std::uint64_t kCarryFlagMask = 0x1;
inline constexpr std::uint64_t kArithmeticFlagsMask = 0x8d5;

// condition_code is the low four bits of a Jcc opcode. The result is 1 bit wide.
[[nodiscard]] Value compute_condition(ValueBuilder& values, PathRecorder& path,
                                      ShadowedPointer thunk, unsigned condition_code);

// Returns the bits of RFLAGS that are in both `mask` and kArithmeticFlagsMask, 64 bits wide.
[[nodiscard]] Value compute_flags(ValueBuilder& values, PathRecorder& path, ShadowedPointer thunk,
                                  std::uint64_t mask);

}  // namespace tocsin
