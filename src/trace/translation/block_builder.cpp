#include "trace/translation/block_builder.h"

#include <algorithm>
#include <utility>

namespace tocsin {

FrameOffset BlockBuilder::allocate_temporary(std::size_t size) {
  const std::size_t end = next_temporary_ + (size + 7) / 8 * 8;
  if (end > kFrameSize) {
    is_frame_full_ = true;
    return kTemporariesOffset;
  }
  return std::exchange(next_temporary_, end);
}

FrameOffset BlockBuilder::add_constant(std::uint64_t bits, bool is_relative) {
  auto& constants = block_.constants;
  const Block::Constant constant{bits, is_relative};
  const std::size_t index =
      std::find(constants.begin(), constants.end(), constant) - constants.begin();
  const std::size_t offset = kConstantsOffset + index * 8;
  // Discarding the instruction that takes the last slot frees it for the block's next address.
  if (offset + 8 >= kTemporariesOffset) is_frame_full_ = true;
  if (offset == kTemporariesOffset) return kConstantsOffset;
  if (index == constants.size()) constants.push_back(constant);
  return offset;
}

const Block::Constant* BlockBuilder::find_constant(FrameOffset offset) const {
  if (offset < kConstantsOffset || offset >= kTemporariesOffset) return nullptr;
  return &block_.constants[(offset - kConstantsOffset) / 8];
}

std::optional<std::uint64_t> BlockBuilder::get_constant(FrameOffset offset, unsigned width) const {
  const Block::Constant* constant = find_constant(offset);
  if (constant == nullptr || constant->is_relative) return std::nullopt;
  return constant->bits >> (offset % 8 * 8) & get_width_mask(width);
}

void BlockBuilder::emit(MicroOperation operation) {
  operation.instruction_offset = block_.code.size();
  operation.instruction_index = block_.instruction_count;
  block_.operations.push_back(operation);
}

FrameOffset BlockBuilder::emit_value(MicroOperation operation, std::size_t result_size) {
  operation.destination = allocate_temporary(result_size);
  emit(operation);
  return operation.destination;
}

void BlockBuilder::emit_move(std::size_t destination, std::size_t source, std::size_t size) {
  emit({.opcode = Opcode::Move,
        .count = static_cast<std::uint8_t>(size),
        .destination = static_cast<FrameOffset>(destination),
        .first = static_cast<FrameOffset>(source)});
}

FrameOffset BlockBuilder::emit_binary(Operation operation, unsigned width, FrameOffset left,
                                      FrameOffset right) {
  const auto left_constant = get_constant(left, width);
  const auto right_constant = get_constant(right, get_right_width(operation, width));
  if (left_constant && right_constant) {
    return add_constant(evaluate_operation(operation, is_comparison(operation) ? 1 : width, width,
                                           0, {*left_constant, *right_constant, 0}));
  }
  // libVEX expresses a RIP-relative operand as this sum.
  if (const Block::Constant* base = find_constant(left);
      base != nullptr && right_constant && operation == Operation::Add && width == 64) {
    return add_constant(base->bits + *right_constant, true);
  }
  return emit_value({.opcode = Opcode::Binary,
                     .operation = operation,
                     .width = static_cast<std::uint8_t>(width),
                     .first = left,
                     .second = right});
}

FrameOffset BlockBuilder::emit_conversion(Operation operation, FrameOffset source,
                                          unsigned source_width, unsigned result_width) {
  if (const auto constant = get_constant(source, source_width)) {
    return add_constant(
        evaluate_operation(operation, result_width, source_width, 0, {*constant, 0, 0}));
  }
  if (operation == Operation::ZeroExtend && source_width > 1) {
    return emit_value({.opcode = Opcode::Widen,
                       .count = static_cast<std::uint8_t>(source_width / 8),
                       .first = source});
  }
  return emit_value({.opcode = Opcode::Convert,
                     .operation = operation,
                     .width = static_cast<std::uint8_t>(source_width),
                     .count = static_cast<std::uint8_t>(result_width),
                     .first = source});
}

FrameOffset BlockBuilder::emit_concatenation(std::span<const FrameOffset> parts,
                                             std::size_t part_size) {
  const FrameOffset result = allocate_temporary(parts.size() * part_size);
  for (std::size_t index = 0; index < parts.size(); ++index) {
    emit_move(result + index * part_size, parts[index], part_size);
  }
  return result;
}

}  // namespace tocsin
