#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "trace/trace.h"

namespace tocsin {

// Re-evaluates the path conditions of a trace, and some other expressions, as single input bytes
// change. A change costs time proportional to the number of nodes that depend on that byte.
// The trace must outlive the evaluator.
class PathEvaluator {
 public:
  // Covers the first condition_count conditions and the expressions of `outputs`.
  PathEvaluator(const Trace& trace, std::size_t condition_count, const TracedBytes& outputs,
                Bytes input);

  // Always stores the value. Returns whether every enforced condition on that byte holds.
  bool set_input_byte(std::size_t offset, std::uint8_t value);
  // All covered conditions are enforced at first.
  void set_enforced(ExpressionId condition, bool is_enforced) {
    is_enforced_[condition] = is_enforced;
  }

  [[nodiscard]] const Bytes& get_input() const { return input_; }
  // `id` is a covered expression or one of its operands.
  [[nodiscard]] std::uint64_t get_value(ExpressionId id) const { return values_[id]; }
  // Returns the input bytes that the current value of a covered expression is computed from, in
  // ascending order. Bytes that a conditional move or a zero mask discards are left out.
  [[nodiscard]] std::vector<std::size_t> list_source_offsets(ExpressionId root);
  [[nodiscard]] std::size_t get_evaluation_count() const { return evaluation_count_; }

 private:
  void index_users(std::span<const ExpressionId> nodes);
  [[nodiscard]] std::span<const ExpressionId> list_live_operands(const ExpressionNode& node) const;
  void add_unvisited_node(ExpressionId id, std::vector<ExpressionId>& nodes);
  // Returns the covered nodes that depend on the byte, in ascending order.
  const std::vector<ExpressionId>& find_dependents(std::size_t offset);

  struct Dependents {
    std::size_t offset = SIZE_MAX;
    std::vector<ExpressionId> nodes;
  };

  const ExpressionPool& pool_;
  Bytes input_;
  std::vector<std::uint64_t> values_;
  std::vector<bool> is_enforced_;
  std::vector<bool> is_visited_;
  std::vector<std::optional<ExpressionId>> input_nodes_;  // Indexed by input offset.
  // The users of node i are users_[user_begin_[i], user_begin_[i + 1]).
  std::vector<std::uint32_t> user_begin_;
  std::vector<ExpressionId> users_;
  std::array<Dependents, 2> recent_dependents_;  // The solver alternates between two bytes.
  std::uint32_t update_count_ = 0;
  std::vector<std::uint32_t> change_times_;  // The update_count_ at which each value last changed.
  std::size_t evaluation_count_ = 0;
};

}  // namespace tocsin
