#include "verifier/path_evaluator.h"

#include <algorithm>
#include <numeric>

namespace tocsin {

PathEvaluator::PathEvaluator(const Trace& trace, std::size_t condition_count,
                             const TracedBytes& outputs, Bytes input)
    : pool_(trace.expressions),
      input_(std::move(input)),
      is_enforced_(pool_.size()),
      is_visited_(pool_.size()),
      input_nodes_(input_.size()) {
  std::vector<ExpressionId> roots;
  for (const PathCondition& condition : std::span(trace.conditions).first(condition_count)) {
    roots.push_back(condition.expression);
    is_enforced_[condition.expression] = true;
  }
  for (const TracedByte& output : outputs) {
    if (output.expression) roots.push_back(*output.expression);
  }
  index_users(pool_.list_subgraph(roots));
  pool_.evaluate_all(input_, values_);
  change_times_.resize(values_.size());
}

void PathEvaluator::index_users(std::span<const ExpressionId> nodes) {
  user_begin_.assign(pool_.size() + 1, 0);
  for (const ExpressionId id : nodes) {
    const ExpressionNode& node = pool_.get_node(id);
    for (const ExpressionId operand : node.get_operands()) ++user_begin_[operand];
    if (node.operation == Operation::InputByte && node.immediate < input_.size()) {
      input_nodes_[node.immediate] = id;
    }
  }
  std::partial_sum(user_begin_.begin(), user_begin_.end(), user_begin_.begin());
  users_.resize(user_begin_.back());
  for (const ExpressionId id : nodes) {
    for (const ExpressionId operand : pool_.get_node(id).get_operands()) {
      users_[--user_begin_[operand]] = id;
    }
  }
}

const std::vector<ExpressionId>& PathEvaluator::find_dependents(std::size_t offset) {
  if (recent_dependents_[0].offset != offset) {
    std::swap(recent_dependents_[0], recent_dependents_[1]);
  }
  std::vector<ExpressionId>& nodes = recent_dependents_[0].nodes;
  if (std::exchange(recent_dependents_[0].offset, offset) == offset) return nodes;
  nodes.clear();
  if (const auto& input_node = input_nodes_[offset]) nodes.push_back(*input_node);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const ExpressionId id = nodes[index];
    for (std::uint32_t user_index = user_begin_[id]; user_index < user_begin_[id + 1];
         ++user_index) {
      add_unvisited_node(users_[user_index], nodes);
    }
  }
  for (const ExpressionId id : nodes) is_visited_[id] = false;
  std::ranges::sort(nodes);
  return nodes;
}

bool PathEvaluator::set_input_byte(std::size_t offset, std::uint8_t value) {
  input_[offset] = static_cast<char>(value);
  ++update_count_;
  bool do_conditions_hold = true;
  for (const ExpressionId id : find_dependents(offset)) {
    const ExpressionNode& node = pool_.get_node(id);
    const auto [first, second, third] = node.operands;
    std::uint64_t new_value = values_[id];
    if (node.operation == Operation::InputByte) {
      new_value = value;
    } else if (std::max({change_times_[first], change_times_[second], change_times_[third]}) ==
               update_count_) {
      new_value = pool_.evaluate_node(node, {values_[first], values_[second], values_[third]});
    }
    if (std::exchange(values_[id], new_value) != new_value) change_times_[id] = update_count_;
    if (values_[id] == 0 && is_enforced_[id]) do_conditions_hold = false;
    ++evaluation_count_;
  }
  return do_conditions_hold;
}

std::span<const ExpressionId> PathEvaluator::list_live_operands(const ExpressionNode& node) const {
  const std::span<const ExpressionId> operands = node.get_operands();
  if (node.operation == Operation::Select) {
    const std::size_t taken_index = values_[operands[0]] != 0 ? 1 : 2;
    const bool is_constant = pool_.get_node(operands[taken_index]).input_end == 0;
    return operands.subspan(is_constant ? 0 : taken_index, 1);
  }
  if (node.operation == Operation::And || node.operation == Operation::Multiply) {
    for (const ExpressionId& operand : operands) {
      if (values_[operand] == 0) return {&operand, 1};
    }
  }
  return operands;
}

std::vector<std::size_t> PathEvaluator::list_source_offsets(ExpressionId root) {
  std::vector<std::size_t> offsets;
  std::vector<ExpressionId> nodes = {root};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const ExpressionNode& node = pool_.get_node(nodes[index]);
    if (node.operation == Operation::InputByte) offsets.push_back(node.immediate);
    for (const ExpressionId operand : list_live_operands(node)) add_unvisited_node(operand, nodes);
  }
  for (const ExpressionId id : nodes) is_visited_[id] = false;
  evaluation_count_ += nodes.size();
  std::ranges::sort(offsets);
  return offsets;
}

void PathEvaluator::add_unvisited_node(ExpressionId id, std::vector<ExpressionId>& nodes) {
  if (!is_visited_[id]) nodes.push_back(id);
  is_visited_[id] = true;
}

}  // namespace tocsin
