#pragma once

#include <cstddef>
#include <cstdint>
#include <memory_resource>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "filter/expression.h"
#include "trace/execution/register_file.h"

// The interpreter's form of a run of instructions. Operands are byte offsets into a frame that
// holds the register file, then the block's constants, then its temporaries.

namespace tocsin {

using FrameOffset = std::uint16_t;

inline constexpr std::size_t kConstantsOffset = 1024;
inline constexpr std::size_t kTemporariesOffset = 2048;
inline constexpr std::size_t kFrameSize = 8192;
static_assert(kRegisterFileSize <= kConstantsOffset);

inline constexpr std::size_t kMaxInstructionBytes = 15;
inline constexpr std::size_t kMaxBlockBytes = 256;

enum class Opcode : std::uint8_t {
  // `count` is a size in bytes.
  Move,
  Backup,  // A Move that is reversed if a later operation of the same instruction faults.
  Widen,   // Moves `count` bytes and clears the rest of the destination's 8 bytes.
  Load,    // destination = memory[first]
  Store,   // memory[first] = second
  Select,  // destination = first ? second : third
  // Scalar operations on operands of `width` bits.
  Convert,  // `operation` is ZeroExtend, SignExtend or Extract, to `count` bits.
  Binary,
  MultiplyHigh,  // `operation` is the extension of the 64-bit factors.
  Divide,        // (quotient, remainder) = first / second, where first has 2 * width bits.
  CountTrailingZeros,
  CountLeadingZeros,
  Condition,  // `count` is the condition code.
  Flags,      // `first` is a mask of RFLAGS bits.
  // Vector operations on `count` lanes of `width` bits. `third` is the stride of `second` in bytes.
  Lanes,        // A comparison yields all ones or all zeros in each lane.
  LaneMinimum,  // `operation` is the less-than comparison.
  LaneMaximum,
  LaneSigns,  // One result bit per lane.
  Permute,    // Lane i = first[second[i] % count]; 0 if lanes are bytes and second[i] is negative.
  // Control.
  ExitIf,   // Jumps to `second` if `first` is 1.
  FaultIf,  // The instruction must run natively if `first` is 1.
};

struct MicroOperation {
  Opcode opcode = Opcode::Move;
  Operation operation = Operation::Constant;
  std::uint8_t width = 0;
  std::uint8_t count = 0;
  FrameOffset destination = 0;
  FrameOffset first = 0;
  FrameOffset second = 0;
  FrameOffset third = 0;
  std::uint16_t instruction_offset = 0;  // From the start of the block.
  std::uint16_t instruction_index = 0;
};

// A shift count is 8 bits wide; any other right operand is as wide as the left one.
[[nodiscard]] constexpr unsigned get_right_width(Operation operation, unsigned left_width) {
  return operation >= Operation::ShiftLeft && operation <= Operation::ArithmeticShiftRight
             ? 8
             : left_width;
}

enum class BlockExit : std::uint8_t { Jump, Call, Return, SystemCall };

// A block depends only on its code, not on its address. One without instructions stands for an
// instruction that must run natively.
struct Block {
  struct Constant {
    std::uint64_t bits = 0;
    bool is_relative = false;  // The block's address is added.
    bool operator==(const Constant&) const = default;
  };

  std::pmr::string code;
  std::pmr::vector<Constant> constants;  // 8 bytes each, from kConstantsOffset.
  std::pmr::vector<MicroOperation> operations;
  BlockExit exit = BlockExit::Jump;
  FrameOffset next_address = 0;
  std::uint16_t instruction_count = 0;
  std::uint16_t last_instruction_offset = 0;
};

}  // namespace tocsin
