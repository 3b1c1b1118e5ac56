#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "filter/byte_set.h"
#include "filter/expression.h"

namespace tocsin {

// Reduces "this expression keeps its traced value" to conditions on single input bytes, as far as
// that is exact. `pool` must outlive it. Construction is linear in the size of the pool.
class ConditionSplitter {
 public:
  ConditionSplitter(const ExpressionPool& pool, ByteView input);

  [[nodiscard]] std::uint64_t get_traced_value(ExpressionId id) const { return values_[id]; }

  // Returns input-dependent expressions that all keep their traced values if and only if `root`
  // keeps its own. For example, a word that equals a constant yields its bytes.
  [[nodiscard]] std::vector<ExpressionId> split_expression(ExpressionId root) const;

  // If the expression depends on one input byte (ExpressionNode::input_begin), returns the values
  // of that byte for which it keeps its traced value.
  [[nodiscard]] std::optional<ByteSet> find_byte_values(ExpressionId id);

 private:
  // Single-byte expressions that differ only in their input offset share a shape, so a loop over a
  // field tabulates its condition once.
  struct Shape {
    ExpressionId example{};
    std::vector<std::uint64_t> results;  // By byte value; empty until it is needed.
    std::map<std::uint64_t, ByteSet> preimages;
  };

  void assign_shapes();
  void tabulate_shape(Shape& shape);
  [[nodiscard]] bool determines_operands(ExpressionId id) const;

  const ExpressionPool& pool_;
  std::vector<std::uint64_t> values_;
  std::vector<std::uint64_t> variable_bits_;  // Per node: a superset of the bits that can be 1.
  std::vector<Shape*> node_shapes_;           // Null if the node has no shape.
  std::deque<Shape> shapes_;
};

}  // namespace tocsin
