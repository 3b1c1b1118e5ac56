#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <utility>
#include <vector>

#include "filter/expression.h"
#include "trace/symbolic/symbol_facts.h"
#include "trace/symbolic/value.h"

namespace tocsin {

// Computes on Values: each operation yields the concrete result and a simplified expression.
// Invariants:
// - The expression of a result is equivalent to the unsimplified one for every input on which the
//   symbols passed to mark_fixed keep their traced values.
// - A nondeterministic operand makes the result nondeterministic.
// - Recursion depth is bounded, whatever the depth of the expressions.
class ValueBuilder {
 public:
  // `pool` must be empty. While the builder lives, nodes are added only through it.
  explicit ValueBuilder(ExpressionPool& pool);

  Value make_input_byte(std::size_t input_offset, std::uint8_t byte);
  // Any operation with two operands.
  Value apply(Operation operation, Value left, Value right);
  // Like apply, with a constant of the width of `left`.
  Value apply(Operation operation, Value left, std::uint64_t right) {
    return apply(operation, left, make_concrete(right, left.width));
  }
  Value invert(Value value);
  Value extract(Value value, unsigned lowest_bit, unsigned width) {
    return extract(value, lowest_bit, width, 0);
  }
  Value extract_sign(Value value) { return extract(value, value.width - 1, 1); }
  // `operation` is ZeroExtend or SignExtend.
  Value extend(Operation operation, Value value, unsigned width);
  Value select(Value condition, Value if_true, Value if_false);
  std::size_t add_table(const LookupTable& entries) { return pool_.add_table(entries); }
  Value look_up(std::size_t table_index, Value index, unsigned width);
  // Adds a node without rewriting it. The result is concrete if all its bits are known.
  Value make_node(Operation operation, unsigned width, std::initializer_list<Value> operands,
                  std::uint64_t immediate = 0);

  [[gnu::always_inline]] Value load(ShadowedPointer source, unsigned width) {
    const unsigned size = count_bytes(width);
    if (source.is_concrete(size)) return {source.load_bits(size), kConcreteSymbol, width};
    return load_symbolic(source, width);
  }
  [[gnu::always_inline]] static void store(ShadowedPointer destination, Value value) {
    const unsigned size = count_bytes(value.width);
    destination.store_concrete(value.bits, size);
    if (value.is_concrete()) return;
    for (unsigned index = 0; index < size; ++index) {
      destination.shadows[index] = make_shadow(value.symbol, index);
    }
  }

  // Returns the identifier of the value's expression; a concrete value gets a Constant node.
  ExpressionId intern(Value value);
  [[nodiscard]] Value get_value(ExpressionId id) const {
    const SymbolFacts& facts = facts_[id];
    const bool is_known = facts.possible_ones == facts.certain_ones || facts.is_fixed;
    return {facts.traced_bits, is_known ? kConcreteSymbol : id, pool_.get_width(id)};
  }
  // The operation of a value that is not input-derived is Constant.
  [[nodiscard]] ExpressionNode get_node(Value value) const { return pool_.get_node(value.symbol); }
  [[nodiscard]] Value get_operand(Value value, std::size_t index) const {
    return get_value(pool_.get_node(value.symbol).operands[index]);
  }
  [[nodiscard]] SymbolFacts get_facts(Value value) const { return facts_[value.symbol]; }

  // Notes that the path condition implies the traced value of a 1-bit symbol. Returns false if
  // that was already known.
  bool mark_fixed(Value condition);
  // Returns the bits of `mask` that vary with the input and were in no earlier call for `value`.
  std::uint64_t mark_pinned(Value value, std::uint64_t mask);
  // Returns, once, the input-derived operands that nondeterministic results have replaced.
  std::vector<Value> take_absorbed_values() { return std::exchange(absorbed_values_, {}); }

 private:
  Value load_symbolic(ShadowedPointer source, unsigned width);
  Value extract(Value value, unsigned lowest_bit, unsigned width, unsigned depth);
  std::optional<Value> extract_from_operands(Value value, unsigned lowest_bit, unsigned width,
                                             unsigned depth);
  Value add_or_subtract(Operation operation, Value left, Value right);
  Value combine_bases(Operation operation, Value left, Value right);
  [[nodiscard]] std::pair<Value, std::uint64_t> split_offset(Value value) const;
  std::optional<Value> simplify_with_constant(Operation operation, Value left,
                                              std::uint64_t constant);
  Value compare_with_constant(Value value, std::uint64_t constant, unsigned depth = 0);
  [[nodiscard]] bool is_unsigned_minimum(Value value) const;
  [[nodiscard]] Value strip_inversion(Value value) const;

  ExpressionPool& pool_;
  std::vector<SymbolFacts> facts_;                    // Indexed by ExpressionId.
  std::array<ExpressionId, 256> recent_constants_{};  // A direct-mapped cache for intern.
  std::vector<Value> absorbed_values_;
};

}  // namespace tocsin
