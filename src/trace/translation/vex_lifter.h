#pragma once

extern "C" {
#include <valgrind/libvex.h>
}

#include <cstdint>

#include "common/bytes.h"

namespace tocsin {

// Code is lifted as if it were at this non-canonical address, so that constants near it can be
// recognised as relative to the instruction pointer.
inline constexpr std::uint64_t kLiftAddress = 0x6b3d'91c7'0000'0000;

// Returns flat, unoptimised IR for the instructions at the start of `code`, in which every
// instruction writes all its results to the register file. The IR may continue past the end of
// `code`, and is valid until the next call. Returns nullptr if libVEX fails an internal assertion.
// Requires code.size() <= kMaxBlockBytes.
[[nodiscard]] const IRSB* lift_code(ByteView code);

}  // namespace tocsin
