#pragma once

#include <optional>
#include <span>

#include "trace/translation/block_builder.h"
#include "trace/translation/vex_lifter.h"

namespace tocsin {

// Emits the micro-operations of one IR operation and returns the offset of its result, which may
// lie inside an operand. Returns std::nullopt if the operation is not modelled.
[[nodiscard]] std::optional<FrameOffset> lower_operation(BlockBuilder& builder, IROp vex_operation,
                                                         std::span<const FrameOffset> operands);

}  // namespace tocsin
