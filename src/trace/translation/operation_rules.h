#pragma once

#include <cstdint>

#include "filter/expression.h"
#include "trace/translation/vex_lifter.h"

namespace tocsin {

// The ways in which an IR operation is expressed as micro-operations.
enum class Lowering : std::uint8_t {
  Unsupported,
  Binary,
  NotEqual,
  Not,
  Convert,
  Slice,  // Part number `parameter` of the operand, in units of the result's size.
  Concatenate,
  WidenToVector,
  ReplaceLowPart,
  KeepLowPart,  // Clears all but `parameter` bytes.
  WideningMultiply,
  Divide,
  CountTrailingZeros,
  CountLeadingZeros,
  // For the rest, `parameter` is the size of an operand lane in bytes.
  Lanes,
  LaneGreater,
  LaneShift,
  LaneMinimum,
  LaneMaximum,
  LaneSigns,
  SaturatingAdd,
  SaturatingSubtract,
  Narrow,  // `operation` is the extension that preserves a saturated lane; Extract truncates.
  InterleaveLow,
  InterleaveHigh,
  Permute,
};

struct OperationRule {
  Lowering lowering = Lowering::Unsupported;
  Operation operation = Operation::Constant;
  std::uint8_t parameter = 0;
};

// Integer and data-movement operations have rules. Floating-point arithmetic has none.
[[nodiscard]] OperationRule get_operation_rule(IROp vex_operation);

}  // namespace tocsin
