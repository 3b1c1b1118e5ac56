#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"

// Bit-vector expressions over the bytes of a session. Input offsets count from the start of the
// concatenated session. Every operation is total: evaluation cannot fail.

namespace tocsin {

using ExpressionId = std::uint32_t;

inline constexpr unsigned kMaxExpressionWidth = 64;
inline constexpr std::size_t kMaxTableEntryCount = 256;

// The values are part of the filter format.
enum class Operation : std::uint8_t {
  // No operands. The immediate is the value or the input offset.
  Constant,
  InputByte,
  // One operand. The immediate of Extract is the lowest bit, that of Lookup a table index.
  Not,
  ZeroExtend,
  SignExtend,
  Extract,
  Lookup,  // An index past the end of the table yields 0.
  // Two operands of the result's width. Division by 0 yields 0.
  Add,
  Subtract,
  Multiply,
  UnsignedDivide,
  UnsignedRemainder,
  SignedDivide,
  SignedRemainder,
  And,
  Or,
  Xor,
  // A value and a shift count of any width. A count >= width shifts every bit out.
  ShiftLeft,
  LogicalShiftRight,
  ArithmeticShiftRight,
  // Two operands of equal width; the result has width 1.
  Equal,
  UnsignedLess,
  UnsignedLessOrEqual,
  SignedLess,
  SignedLessOrEqual,
  // (high, low).
  Concatenate,
  // (1-bit condition, value if 1, value if 0).
  Select,
};

[[nodiscard]] constexpr std::size_t count_operands(Operation operation) {
  if (operation <= Operation::InputByte) return 0;
  if (operation <= Operation::Lookup) return 1;
  return operation == Operation::Select ? 3 : 2;
}
[[nodiscard]] constexpr bool is_comparison(Operation operation) {
  return operation >= Operation::Equal && operation <= Operation::SignedLessOrEqual;
}
[[nodiscard]] constexpr std::uint64_t get_width_mask(unsigned width) {
  return width >= kMaxExpressionWidth ? ~std::uint64_t{0} : (std::uint64_t{1} << width) - 1;
}
// Interprets the low `width` bits of value as two's complement.
[[nodiscard]] constexpr std::int64_t sign_extend(std::uint64_t value, unsigned width) {
  const unsigned unused_bit_count = kMaxExpressionWidth - width;
  return static_cast<std::int64_t>(value << unused_bit_count) >> unused_bit_count;
}

struct ExpressionNode {
  Operation operation = Operation::Constant;
  std::uint8_t width = 0;                  // In bits, 1 to kMaxExpressionWidth.
  std::array<ExpressionId, 3> operands{};  // Unused entries are 0.
  std::uint64_t immediate = 0;
  // Set by the pool: the smallest range that holds every input byte that the node depends on.
  // Both are 0 if there is none.
  std::uint32_t input_begin = 0;
  std::uint32_t input_end = 0;

  [[nodiscard]] std::span<const ExpressionId> get_operands() const {
    return {operands.data(), count_operands(operation)};
  }
  bool operator==(const ExpressionNode&) const = default;
};

using OperandValues = std::array<std::uint64_t, 3>;
using LookupTable = std::vector<std::uint64_t>;

// An append-only arena of hash-consed nodes. It does not simplify. Not thread-safe.
// Invariants:
// - Identifiers are dense, and operands precede their users.
// - Structurally equal nodes have the same identifier. So do equal tables among the last 64.
// - Every node satisfies is_well_formed, which the make_ functions assert.
// Adding a node invalidates the references that get_node returned.
class ExpressionPool {
 public:
  ExpressionId make_input_byte(std::size_t input_offset);
  ExpressionId make_constant(std::uint64_t value, unsigned width);  // Truncates value to width.
  ExpressionId make_not(ExpressionId operand);
  // Any operation with two operands, Concatenate and comparisons included.
  ExpressionId make_binary(Operation operation, ExpressionId left, ExpressionId right);

  // The general forms. A table has 1 to kMaxTableEntryCount entries.
  ExpressionId add_node(ExpressionNode node);
  std::size_t add_table(std::span<const std::uint64_t> entries);
  // Whether the operands and the table of `node` exist, and its widths fit its operation.
  [[nodiscard]] bool is_well_formed(const ExpressionNode& node) const;

  void reserve(std::size_t node_count);

  // Copies the subgraphs of `roots` from another pool, and returns their identifiers in this one.
  std::vector<ExpressionId> import_expressions(const ExpressionPool& source,
                                               std::span<const ExpressionId> roots);

  [[nodiscard]] std::size_t size() const { return nodes_.size(); }
  [[nodiscard]] const ExpressionNode& get_node(ExpressionId id) const { return nodes_[id]; }
  [[nodiscard]] unsigned get_width(ExpressionId id) const { return nodes_[id].width; }
  [[nodiscard]] const std::vector<LookupTable>& get_tables() const { return tables_; }

  // Returns the nodes that `roots` depend on, roots included, in ascending order. Returns none if
  // there are more than max_node_count.
  [[nodiscard]] std::vector<ExpressionId> list_subgraph(
      std::span<const ExpressionId> roots, std::size_t max_node_count = SIZE_MAX) const;

  // Evaluates one well-formed node, which need not be in the pool. The value of an InputByte is
  // operand_values[0].
  [[nodiscard]] std::uint64_t evaluate_node(const ExpressionNode& node,
                                            const OperandValues& operand_values) const;
  // Evaluates every node into values[id]. Bytes past the end of `input` read as 0.
  void evaluate_all(ByteView input, std::vector<std::uint64_t>& values) const;

 private:
  [[nodiscard]] std::size_t find_slot(const ExpressionNode& node) const;
  ExpressionId append_node(const ExpressionNode& node);
  ExpressionId add_input_node(ExpressionNode node);
  ExpressionId add_hashed_node(const ExpressionNode& node);

  std::vector<ExpressionNode> nodes_;
  std::vector<LookupTable> tables_;
  std::vector<ExpressionId> slots_;  // Open addressing: identifier + 1, or 0 if free.
  std::size_t hashed_node_count_ = 0;
  // For each node, the first nodes whose newest operand it is, or 0. That operand is usually recent
  // and has few users, so most nodes are found here without a cache miss, and are not hashed.
  std::vector<std::array<ExpressionId, 3>> first_users_;
  // A tracer adds consecutive input bytes, which are indexed by offset and not hashed. The first
  // one that is out of order ends the index.
  std::vector<ExpressionId> input_ids_;
  std::uint32_t first_input_offset_ = 0;
  bool has_hashed_input_ = false;
};

// Folds any operation except InputByte and Lookup without a pool. Operand values must fit their
// widths; first_operand_width is the width of operand 0.
[[nodiscard]] std::uint64_t evaluate_operation(Operation operation, unsigned width,
                                               unsigned first_operand_width,
                                               std::uint64_t immediate,
                                               const OperandValues& operand_values);

// Evaluates one expression on many inputs. It keeps a copy of the expression's subgraph, and both
// construction and evaluation cost time proportional to that subgraph.
class ExpressionEvaluator {
 public:
  ExpressionEvaluator(const ExpressionPool& pool, ExpressionId root);

  // `input` is the concatenated session.
  [[nodiscard]] std::uint64_t evaluate_input(ByteView input);
  // The input bytes that the expression depends on, in ascending order.
  [[nodiscard]] const std::vector<std::size_t>& get_input_offsets() const { return input_offsets_; }

 private:
  ExpressionPool subgraph_;
  std::vector<std::size_t> input_offsets_;
  std::vector<std::uint64_t> values_;
};

}  // namespace tocsin
