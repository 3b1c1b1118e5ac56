#include "derivation/condition_splitter.h"

#include <algorithm>

namespace tocsin {
namespace {

constexpr std::size_t kMaxShapeCount = 8192;
constexpr std::size_t kMaxSplitStepCount = 256;

std::uint64_t compute_variable_bits(const ExpressionPool& pool, const ExpressionNode& node,
                                    const std::vector<std::uint64_t>& bits) {
  const auto [first, second, third] = node.operands;
  switch (node.operation) {
    case Operation::ShiftLeft:
    case Operation::LogicalShiftRight:
      if (pool.get_node(second).operation != Operation::Constant) break;
      [[fallthrough]];
    case Operation::Constant:
    case Operation::ZeroExtend:
    case Operation::SignExtend:
    case Operation::Extract:
    case Operation::Concatenate:
    case Operation::And:
    case Operation::Or:
      return pool.evaluate_node(node, {bits[first], bits[second], 0});
    default:
      break;
  }
  return get_width_mask(node.width);
}

}  // namespace

ConditionSplitter::ConditionSplitter(const ExpressionPool& pool, ByteView input)
    : pool_(pool), variable_bits_(pool.size()), node_shapes_(pool.size()) {
  pool.evaluate_all(input, values_);
  for (ExpressionId id = 0; id < pool.size(); ++id) {
    variable_bits_[id] = compute_variable_bits(pool, pool.get_node(id), variable_bits_);
  }
  assign_shapes();
}

void ConditionSplitter::assign_shapes() {
  std::map<std::array<std::uint64_t, 5>, Shape*> shapes_by_key;
  for (ExpressionId id = 0; id < pool_.size(); ++id) {
    const ExpressionNode& node = pool_.get_node(id);
    if (node.input_end - node.input_begin != 1) continue;
    // The operation with the widths, the immediate, and each operand's shape or constant value.
    std::array<std::uint64_t, 5> key{static_cast<std::uint64_t>(node.operation) << 8 | node.width,
                                     node.operation == Operation::InputByte ? 0 : node.immediate};
    std::size_t key_index = 2;
    bool has_shape = true;
    for (const ExpressionId operand : node.get_operands()) {
      const bool is_constant = pool_.get_node(operand).input_end == 0;
      has_shape = has_shape && (is_constant || node_shapes_[operand] != nullptr);
      key[0] = key[0] << 8 | (is_constant ? pool_.get_width(operand) : 0);
      key[key_index++] =
          is_constant ? values_[operand] : reinterpret_cast<std::uintptr_t>(node_shapes_[operand]);
    }
    if (!has_shape) continue;
    Shape*& shape = shapes_by_key[key];
    if (shape == nullptr && shapes_.size() < kMaxShapeCount) {
      shape = &shapes_.emplace_back(Shape{id});
    }
    node_shapes_[id] = shape;
  }
}

// The depth of the recursion is at most kMaxShapeCount.
void ConditionSplitter::tabulate_shape(Shape& shape) {
  if (!shape.results.empty()) return;
  const ExpressionNode node = pool_.get_node(shape.example);
  for (const ExpressionId operand : node.get_operands()) {
    if (node_shapes_[operand] != nullptr) tabulate_shape(*node_shapes_[operand]);
  }
  shape.results.resize(kByteValueCount);
  for (std::size_t byte = 0; byte < kByteValueCount; ++byte) {
    OperandValues operand_values{byte};
    std::size_t index = 0;
    for (const ExpressionId operand : node.get_operands()) {
      const Shape* operand_shape = node_shapes_[operand];
      operand_values[index++] =
          operand_shape != nullptr ? operand_shape->results[byte] : values_[operand];
    }
    shape.results[byte] = pool_.evaluate_node(node, operand_values);
  }
}

// Whether the node's traced value implies the traced values of its input-dependent operands.
bool ConditionSplitter::determines_operands(ExpressionId id) const {
  const ExpressionNode& node = pool_.get_node(id);
  const auto [first, second, third] = node.operands;
  const bool has_constant =
      pool_.get_node(first).input_end == 0 || pool_.get_node(second).input_end == 0;
  const bool is_disjoint = (variable_bits_[first] & variable_bits_[second]) == 0;
  switch (node.operation) {
    case Operation::Not:
    case Operation::ZeroExtend:
    case Operation::SignExtend:
    case Operation::Concatenate:
      return true;
    case Operation::Extract:
      return (variable_bits_[first] & ~(get_width_mask(node.width) << node.immediate)) == 0;
    case Operation::Add:
    case Operation::Xor:
      return has_constant || is_disjoint;
    case Operation::Subtract:
      return has_constant;
    case Operation::Equal:
      return has_constant && values_[id] == 1;
    case Operation::And:
      return values_[id] == get_width_mask(node.width);
    case Operation::Or:
      return values_[id] == 0 || is_disjoint;
    default:
      return false;
  }
}

std::vector<ExpressionId> ConditionSplitter::split_expression(ExpressionId root) const {
  std::vector<ExpressionId> parts{root};
  std::size_t step_count = 0;
  for (std::size_t index = 0; index < parts.size();) {
    const ExpressionNode& node = pool_.get_node(parts[index]);
    if (node.input_end - node.input_begin > 1 && determines_operands(parts[index]) &&
        ++step_count <= kMaxSplitStepCount) {
      parts[index] = node.operands[0];
      if (node.get_operands().size() == 2) parts.push_back(node.operands[1]);
    } else {
      ++index;
    }
  }
  std::erase_if(parts, [&](ExpressionId id) { return pool_.get_node(id).input_end == 0; });
  return parts;
}

std::optional<ByteSet> ConditionSplitter::find_byte_values(ExpressionId id) {
  Shape* shape = node_shapes_[id];
  if (shape == nullptr) return std::nullopt;
  tabulate_shape(*shape);
  const auto [preimage, is_new] = shape->preimages.try_emplace(values_[id]);
  for (std::size_t byte = 0; is_new && byte < kByteValueCount; ++byte) {
    if (shape->results[byte] == values_[id]) preimage->second.insert(byte);
  }
  return preimage->second;
}

}  // namespace tocsin
