#include "trace/symbolic/symbol_facts.h"

#include <algorithm>
#include <bit>

namespace tocsin {
namespace {

struct KnownBits {
  std::uint64_t possible_ones = ~std::uint64_t{0};
  std::uint64_t certain_ones = 0;
};

KnownBits infer_known_bits(const ExpressionPool& pool, const ExpressionNode& node,
                           std::span<const SymbolFacts> facts) {
  const SymbolFacts& left = facts[node.operands[0]];
  const SymbolFacts& right = facts[node.operands[1]];
  const auto left_bit_count = static_cast<unsigned>(std::bit_width(left.possible_ones));
  const auto right_bit_count = static_cast<unsigned>(std::bit_width(right.possible_ones));
  const auto evaluate = [&](std::uint64_t left_bits, std::uint64_t right_bits) {
    return pool.evaluate_node(node, {left_bits, right_bits, 0});
  };
  switch (node.operation) {
    case Operation::ShiftLeft:
    case Operation::LogicalShiftRight:
    case Operation::ArithmeticShiftRight:
      if (right.possible_ones != right.certain_ones) return {};
      [[fallthrough]];
    // Setting an operand bit never clears a result bit, so the bounds map to the bounds.
    case Operation::ZeroExtend:
    case Operation::SignExtend:
    case Operation::Extract:
    case Operation::And:
    case Operation::Or:
    case Operation::Concatenate:
      return {evaluate(left.possible_ones, right.possible_ones),
              evaluate(left.certain_ones, right.certain_ones)};
    case Operation::Not:
      return {~left.certain_ones, ~left.possible_ones};
    case Operation::Xor:
      return {left.possible_ones | right.possible_ones};
    case Operation::Add:
      return {get_width_mask(std::max(left_bit_count, right_bit_count) + 1)};
    case Operation::Multiply:
      return {get_width_mask(left_bit_count + right_bit_count)};
    case Operation::UnsignedDivide:
      return {get_width_mask(left_bit_count)};
    case Operation::UnsignedRemainder:
      return {get_width_mask(std::min(left_bit_count, right_bit_count))};
    case Operation::Select: {
      const SymbolFacts& third = facts[node.operands[2]];
      return {right.possible_ones | third.possible_ones, right.certain_ones & third.certain_ones};
    }
    default:
      return {};
  }
}

Provenance infer_provenance(const ExpressionNode& node, std::span<const SymbolFacts> facts) {
  constexpr unsigned kMinCodeOffsetWidth = 32;
  if (node.operation == Operation::InputByte) return Provenance::Data;
  if (is_comparison(node.operation)) return Provenance::Choice;
  const bool is_narrow = node.width < kMinCodeOffsetWidth;
  if (node.operation == Operation::Lookup && !is_narrow) return Provenance::TableEntry;
  unsigned table_entry_count = 0;
  for (const ExpressionId operand :
       node.get_operands().subspan(node.operation == Operation::Select ? 1 : 0)) {
    if (facts[operand].provenance == Provenance::Data) return Provenance::Data;
    if (facts[operand].provenance == Provenance::TableEntry) ++table_entry_count;
  }
  if (table_entry_count == 0) return Provenance::Choice;
  // Truncating or combining table entries is decoding.
  const bool is_combination = table_entry_count > 1 && node.operation != Operation::Select;
  return is_narrow || is_combination ? Provenance::Data : Provenance::TableEntry;
}

bool is_lane_mask(const ExpressionPool& pool, const ExpressionNode& node,
                  std::span<const SymbolFacts> facts) {
  const auto operands = node.get_operands();
  return std::any_of(operands.begin(), operands.end(), [&](ExpressionId operand) {
    return facts[operand].is_lane_mask ||
           (node.operation == Operation::Concatenate && pool.get_width(operand) == 1);
  });
}

}  // namespace

SymbolFacts infer_facts(const ExpressionPool& pool, const ExpressionNode& node,
                        std::span<const SymbolFacts> facts) {
  const KnownBits known_bits = infer_known_bits(pool, node, facts);
  return {.possible_ones = known_bits.possible_ones & get_width_mask(node.width),
          .certain_ones = known_bits.certain_ones & get_width_mask(node.width),
          .provenance = infer_provenance(node, facts),
          .is_lane_mask = is_lane_mask(pool, node, facts)};
}

}  // namespace tocsin
