#include "trace/symbolic/path_recorder.h"

#include <algorithm>
#include <bit>

namespace tocsin {

void PathRecorder::pin_bytes(ShadowedPointer source, std::size_t size) {
  for (std::size_t index = 0; index < size; ++index) {
    pin_value(values_.load(source + index, 8));
  }
}

void PathRecorder::pin_bits(Value value, std::uint64_t mask) {
  if (value.is_nondeterministic()) {
    if (!trace_.nondeterministic_condition_count) {
      trace_.nondeterministic_condition_count = trace_.conditions.size();
    }
    for (const Value absorbed : values_.take_absorbed_values()) {
      pin_value(absorbed);
    }
    return;
  }
  add_pending(value, mask);
  while (!pending_.empty()) {
    const auto [current, current_mask] = pending_.back();
    pending_.pop_back();
    if (!split_value(current, current_mask)) record_leaf(current, current_mask);
  }
}

void PathRecorder::add_pending(Value value, std::uint64_t mask) {
  if (!value.is_input_derived()) return;
  const std::uint64_t new_bits = values_.mark_pinned(value, mask);
  if (new_bits != 0) pending_.emplace_back(value, new_bits);
}

void PathRecorder::split_bitwise(Value value, std::uint64_t mask) {
  Value first = values_.get_operand(value, 0);
  Value second = values_.get_operand(value, 1);
  // Where both operands decide a bit, the one that needs the shorter input prefix is pinned.
  if (values_.get_node(second).input_end < values_.get_node(first).input_end) {
    std::swap(first, second);
  }
  const bool is_and = values_.get_node(value).operation == Operation::And;
  const std::uint64_t decided_by_first = is_and ? ~first.bits : first.bits;
  const std::uint64_t decided_by_second = (is_and ? ~second.bits : second.bits) & ~decided_by_first;
  add_pending(second, mask & ~decided_by_first);
  add_pending(first, mask & ~decided_by_second);
}

bool PathRecorder::split_value(Value value, std::uint64_t mask) {
  const ExpressionNode node = values_.get_node(value);
  const bool is_bitwise = node.operation == Operation::And || node.operation == Operation::Or;
  const bool is_compound_predicate = value.width == 1 && node.input_end - node.input_begin > 1 &&
                                     (is_bitwise || node.operation == Operation::Not);
  if (!values_.get_facts(value).is_lane_mask && !is_compound_predicate) return false;
  if (is_bitwise) {
    split_bitwise(value, mask);
    return true;
  }

  const Value first = values_.get_operand(value, 0);
  const Value second = values_.get_operand(value, 1);
  constexpr std::uint64_t kAllBits = ~std::uint64_t{0};
  std::array<std::uint64_t, 3> masks{kAllBits, kAllBits, kAllBits};
  switch (node.operation) {
    case Operation::Not:
    case Operation::ZeroExtend:
    case Operation::Xor:
      masks.fill(mask);
      break;
    case Operation::SignExtend:
      masks[0] = mask | (mask >> first.width != 0 ? std::uint64_t{1} << (first.width - 1) : 0);
      break;
    case Operation::Extract:
      masks[0] = mask << node.immediate;
      break;
    case Operation::Concatenate:
      masks = {mask >> second.width, mask};
      break;
    case Operation::ShiftLeft:
      masks[0] = second.bits < value.width ? mask >> second.bits : 0;
      break;
    case Operation::ArithmeticShiftRight:
    case Operation::LogicalShiftRight:
      masks[0] = second.bits < value.width ? mask << second.bits : 0;
      if (node.operation == Operation::ArithmeticShiftRight) {
        masks[0] |= std::uint64_t{1} << (value.width - 1);
      }
      break;
    case Operation::Add:
    case Operation::Subtract:
      masks.fill(get_width_mask(std::bit_width(mask)));
      break;
    case Operation::Equal:
      if (const std::uint64_t difference = first.bits ^ second.bits; difference != 0) {
        masks.fill(difference & -difference);
      }
      break;
    default:
      break;
  }
  for (std::size_t index = 0; index < count_operands(node.operation); ++index) {
    add_pending(values_.get_operand(value, index), masks[index]);
  }
  return true;
}

void PathRecorder::record_leaf(Value value, std::uint64_t mask) {
  const SymbolFacts facts = values_.get_facts(value);
  const bool is_fully_pinned = (facts.pinned_bits | facts.certain_ones) == facts.possible_ones;
  const Value masked = is_fully_pinned ? value : values_.apply(Operation::And, value, mask);
  // The simplified form detects duplicates. The recorded form keeps the pinned expression whole.
  const Value simplified = values_.apply(Operation::Equal, masked, masked.bits);
  if (simplified.is_concrete()) return;
  const Value recorded =
      masked.width == 1 ? simplified
                        : values_.make_node(Operation::Equal, 1,
                                            {masked, make_concrete(masked.bits, masked.width)});
  if (!values_.mark_fixed(simplified) || recorded.is_concrete()) return;
  trace_.conditions.push_back({recorded.symbol});
}

}  // namespace tocsin
