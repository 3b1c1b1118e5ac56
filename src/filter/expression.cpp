#include "filter/expression.h"

#include <algorithm>
#include <cassert>
#include <limits>
#include <queue>
#include <utility>

#include "common/hash.h"

namespace tocsin {
namespace {

constexpr std::size_t kInitialSlotCount = 32;

ExpressionNode make_node(Operation operation, unsigned width, std::array<ExpressionId, 3> operands,
                         std::uint64_t immediate = 0) {
  return {operation, static_cast<std::uint8_t>(width), operands, immediate};
}

std::uint64_t divide_signed(std::int64_t dividend, std::int64_t divisor) {
  if (divisor == 0) return 0;
  // INT64_MIN / -1 overflows; unsigned negation wraps.
  if (divisor == -1) return -static_cast<std::uint64_t>(dividend);
  return static_cast<std::uint64_t>(dividend / divisor);
}

std::uint64_t evaluate_unmasked(Operation operation, unsigned width, unsigned left_width,
                                std::uint64_t immediate, const OperandValues& operand_values) {
  const auto [left, right, third] = operand_values;
  const std::int64_t signed_left = sign_extend(left, left_width);
  const std::int64_t signed_right = sign_extend(right, left_width);
  switch (operation) {
    case Operation::Not:
      return ~left;
    case Operation::SignExtend:
      return signed_left;
    case Operation::Extract:
      return left >> immediate;
    case Operation::Add:
      return left + right;
    case Operation::Subtract:
      return left - right;
    case Operation::Multiply:
      return left * right;
    case Operation::UnsignedDivide:
      return right == 0 ? 0 : left / right;
    case Operation::UnsignedRemainder:
      return right == 0 ? 0 : left % right;
    case Operation::SignedDivide:
      return divide_signed(signed_left, signed_right);
    case Operation::SignedRemainder:
      return right == 0 ? 0 : left - divide_signed(signed_left, signed_right) * right;
    case Operation::And:
      return left & right;
    case Operation::Or:
      return left | right;
    case Operation::Xor:
      return left ^ right;
    case Operation::ShiftLeft:
      return right >= width ? 0 : left << right;
    case Operation::LogicalShiftRight:
      return right >= width ? 0 : left >> right;
    case Operation::ArithmeticShiftRight:
      return signed_left >> std::min<std::uint64_t>(right, width - 1);
    case Operation::Equal:
      return left == right;
    case Operation::UnsignedLess:
      return left < right;
    case Operation::UnsignedLessOrEqual:
      return left <= right;
    case Operation::SignedLess:
      return signed_left < signed_right;
    case Operation::SignedLessOrEqual:
      return signed_left <= signed_right;
    case Operation::Concatenate:
      return left << (width - left_width) | right;
    case Operation::Select:
      return left != 0 ? right : third;
    default:
      assert(operation == Operation::ZeroExtend);
      return left;
  }
}

}  // namespace

std::uint64_t evaluate_operation(Operation operation, unsigned width, unsigned first_operand_width,
                                 std::uint64_t immediate, const OperandValues& operand_values) {
  if (operation == Operation::Constant) return immediate & get_width_mask(width);
  return evaluate_unmasked(operation, width, first_operand_width, immediate, operand_values) &
         get_width_mask(width);
}

ExpressionId ExpressionPool::make_input_byte(std::size_t input_offset) {
  return add_node(make_node(Operation::InputByte, 8, {}, input_offset));
}

ExpressionId ExpressionPool::make_constant(std::uint64_t value, unsigned width) {
  return add_node(make_node(Operation::Constant, width, {}, value & get_width_mask(width)));
}

ExpressionId ExpressionPool::make_not(ExpressionId operand) {
  return add_node(make_node(Operation::Not, get_width(operand), {operand}));
}

ExpressionId ExpressionPool::make_binary(Operation operation, ExpressionId left,
                                         ExpressionId right) {
  unsigned width = is_comparison(operation) ? 1 : get_width(left);
  if (operation == Operation::Concatenate) width += get_width(right);
  return add_node(make_node(operation, width, {left, right}));
}

bool ExpressionPool::is_well_formed(const ExpressionNode& node) const {
  if (node.operation > Operation::Select || node.width == 0 || node.width > kMaxExpressionWidth) {
    return false;
  }
  std::array<unsigned, 3> widths{};
  for (std::size_t index = 0; index < count_operands(node.operation); ++index) {
    if (node.operands[index] >= nodes_.size()) return false;
    widths[index] = get_width(node.operands[index]);
  }
  if (is_comparison(node.operation)) return node.width == 1 && widths[0] == widths[1];
  switch (node.operation) {
    case Operation::Constant:
      return node.immediate <= get_width_mask(node.width);
    case Operation::InputByte:
      return node.width == 8 && node.immediate < std::numeric_limits<std::uint32_t>::max();
    case Operation::ZeroExtend:
    case Operation::SignExtend:
      return node.width >= widths[0];
    case Operation::Extract:
      return node.immediate < widths[0] && node.immediate + node.width <= widths[0];
    case Operation::Lookup:
      return node.immediate < tables_.size();
    case Operation::Not:
    case Operation::ShiftLeft:
    case Operation::LogicalShiftRight:
    case Operation::ArithmeticShiftRight:
      return node.width == widths[0];
    case Operation::Concatenate:
      return node.width == widths[0] + widths[1];
    case Operation::Select:
      return widths[0] == 1 && node.width == widths[1] && node.width == widths[2];
    default:
      return node.width == widths[0] && node.width == widths[1];
  }
}

std::size_t ExpressionPool::find_slot(const ExpressionNode& node) const {
  const std::uint64_t header = std::uint64_t{node.operands[2]} << 16 |
                               static_cast<unsigned>(node.operation) << 8 | node.width;
  const std::size_t slot_mask = slots_.size() - 1;
  std::size_t slot =
      slot_mask &
      hash_values(header, node.immediate, std::uint64_t{node.operands[0]} << 32 | node.operands[1]);
  while (slots_[slot] != 0 && nodes_[slots_[slot] - 1] != node) slot = (slot + 1) & slot_mask;
  return slot;
}

ExpressionId ExpressionPool::add_node(ExpressionNode node) {
  assert(is_well_formed(node));
  if (node.operation == Operation::InputByte) return add_input_node(node);
  node.input_begin = node.input_end = 0;
  if (node.operation == Operation::Constant) return add_hashed_node(node);
  for (const ExpressionId operand_id : node.get_operands()) {
    const ExpressionNode& operand = nodes_[operand_id];
    if (operand.input_end == 0) continue;
    node.input_begin =
        node.input_end == 0 ? operand.input_begin : std::min(node.input_begin, operand.input_begin);
    node.input_end = std::max(node.input_end, operand.input_end);
  }
  for (ExpressionId& user : first_users_[std::ranges::max(node.get_operands())]) {
    if (user == 0) {
      user = static_cast<ExpressionId>(nodes_.size());
      return append_node(node);
    }
    if (nodes_[user] == node) return user;
  }
  return add_hashed_node(node);
}

void ExpressionPool::reserve(std::size_t node_count) {
  nodes_.reserve(node_count);
  first_users_.reserve(node_count);
}

ExpressionId ExpressionPool::append_node(const ExpressionNode& node) {
  nodes_.push_back(node);
  first_users_.emplace_back();
  return static_cast<ExpressionId>(nodes_.size() - 1);
}

ExpressionId ExpressionPool::add_input_node(ExpressionNode node) {
  node.input_begin = static_cast<std::uint32_t>(node.immediate);
  node.input_end = node.input_begin + 1;
  if (input_ids_.empty()) first_input_offset_ = node.input_begin;
  const std::uint64_t index = node.immediate - first_input_offset_;
  if (index == input_ids_.size() && !has_hashed_input_) input_ids_.push_back(append_node(node));
  if (index < input_ids_.size()) return input_ids_[index];
  has_hashed_input_ = true;
  return add_hashed_node(node);
}

ExpressionId ExpressionPool::add_hashed_node(const ExpressionNode& node) {
  if (hashed_node_count_ * 2 >= slots_.size()) {
    const std::size_t slot_count = std::max(kInitialSlotCount, slots_.size() * 4);
    for (const ExpressionId slot : std::exchange(slots_, std::vector<ExpressionId>(slot_count))) {
      if (slot != 0) slots_[find_slot(nodes_[slot - 1])] = slot;
    }
  }
  ExpressionId& slot = slots_[find_slot(node)];
  if (slot == 0) {
    slot = append_node(node) + 1;
    ++hashed_node_count_;
  }
  return slot - 1;
}

std::size_t ExpressionPool::add_table(std::span<const std::uint64_t> entries) {
  assert(!entries.empty() && entries.size() <= kMaxTableEntryCount);
  // Only recent tables are compared, so that a trace with many tables stays linear.
  constexpr std::size_t kMaxComparedTableCount = 64;
  const std::size_t first_index = tables_.size() - std::min(tables_.size(), kMaxComparedTableCount);
  for (std::size_t index = tables_.size(); index-- > first_index;) {
    if (std::equal(entries.begin(), entries.end(), tables_[index].begin(), tables_[index].end())) {
      return index;
    }
  }
  tables_.emplace_back(entries.begin(), entries.end());
  return tables_.size() - 1;
}

std::vector<ExpressionId> ExpressionPool::list_subgraph(std::span<const ExpressionId> roots,
                                                        std::size_t max_node_count) const {
  // Operands precede users, so a max-heap yields all duplicates of a node consecutively.
  std::priority_queue<ExpressionId> pending(roots.begin(), roots.end());
  std::vector<ExpressionId> subgraph;
  while (!pending.empty()) {
    const ExpressionId id = pending.top();
    pending.pop();
    if (!subgraph.empty() && subgraph.back() == id) continue;
    if (subgraph.size() == max_node_count) return {};
    subgraph.push_back(id);
    for (const ExpressionId operand : nodes_[id].get_operands()) pending.push(operand);
  }
  std::reverse(subgraph.begin(), subgraph.end());
  return subgraph;
}

std::vector<ExpressionId> ExpressionPool::import_expressions(const ExpressionPool& source,
                                                             std::span<const ExpressionId> roots) {
  assert(&source != this);
  const std::vector<ExpressionId> source_ids = source.list_subgraph(roots);
  std::vector<ExpressionId> imported_ids;
  imported_ids.reserve(source_ids.size());
  const auto translate_id = [&](ExpressionId source_id) {
    return imported_ids[std::lower_bound(source_ids.begin(), source_ids.end(), source_id) -
                        source_ids.begin()];
  };
  for (const ExpressionId source_id : source_ids) {
    ExpressionNode node = source.get_node(source_id);
    for (std::size_t index = 0; index < count_operands(node.operation); ++index) {
      node.operands[index] = translate_id(node.operands[index]);
    }
    if (node.operation == Operation::Lookup) {
      node.immediate = add_table(source.tables_[node.immediate]);
    }
    imported_ids.push_back(add_node(node));
  }
  std::vector<ExpressionId> imported_roots(roots.size());
  std::transform(roots.begin(), roots.end(), imported_roots.begin(), translate_id);
  return imported_roots;
}

std::uint64_t ExpressionPool::evaluate_node(const ExpressionNode& node,
                                            const OperandValues& operand_values) const {
  switch (node.operation) {
    case Operation::Constant:
      return node.immediate;
    case Operation::InputByte:
      return operand_values[0];
    case Operation::Lookup: {
      const LookupTable& table = tables_[node.immediate];
      if (operand_values[0] >= table.size()) return 0;
      return table[operand_values[0]] & get_width_mask(node.width);
    }
    default:
      return evaluate_operation(node.operation, node.width, get_width(node.operands[0]),
                                node.immediate, operand_values);
  }
}

void ExpressionPool::evaluate_all(ByteView input, std::vector<std::uint64_t>& values) const {
  values.resize(nodes_.size());
  for (std::size_t id = 0; id < nodes_.size(); ++id) {
    const ExpressionNode& node = nodes_[id];
    if (node.operation == Operation::InputByte) {
      values[id] =
          node.immediate < input.size() ? static_cast<std::uint8_t>(input[node.immediate]) : 0;
    } else {
      const auto [first, second, third] = node.operands;
      values[id] = evaluate_node(node, {values[first], values[second], values[third]});
    }
  }
}

ExpressionEvaluator::ExpressionEvaluator(const ExpressionPool& pool, ExpressionId root) {
  subgraph_.import_expressions(pool, {&root, 1});
  for (ExpressionId id = 0; id < subgraph_.size(); ++id) {
    const ExpressionNode& node = subgraph_.get_node(id);
    if (node.operation == Operation::InputByte) input_offsets_.push_back(node.immediate);
  }
  std::sort(input_offsets_.begin(), input_offsets_.end());
}

std::uint64_t ExpressionEvaluator::evaluate_input(ByteView input) {
  subgraph_.evaluate_all(input, values_);
  return values_.back();
}

}  // namespace tocsin
