#include "derivation/trace_simplification.h"

#include <algorithm>
#include <functional>

#include "derivation/condition_splitter.h"
#include "derivation/hash_detection.h"
#include "filter/safe_path.h"

namespace tocsin {
namespace {

// Maps each expression to its replacement.
using Replacements = std::vector<ExpressionId>;

ExpressionId replace_operands(ExpressionPool& pool, ExpressionId id,
                              const Replacements& replacements) {
  ExpressionNode node = pool.get_node(id);
  OperandValues values{};
  bool is_constant = !node.get_operands().empty();
  for (std::size_t index = 0; index < count_operands(node.operation); ++index) {
    node.operands[index] = replacements[node.operands[index]];
    const ExpressionNode& operand = pool.get_node(node.operands[index]);
    is_constant = is_constant && operand.operation == Operation::Constant;
    values[index] = operand.immediate;
  }
  if (is_constant) return pool.make_constant(pool.evaluate_node(node, values), node.width);
  if (node.operation == Operation::Select && pool.get_node(node.operands[0]).input_end == 0) {
    return node.operands[values[0] != 0 ? 1 : 2];
  }
  return node == pool.get_node(id) ? id : pool.add_node(node);
}

ExpressionId extract_bit(ExpressionPool& pool, ExpressionId id, unsigned bit, unsigned depth = 0) {
  constexpr unsigned kMaxDepth = 4;
  const ExpressionNode node = pool.get_node(id);
  if (node.operation == Operation::Constant) return pool.make_constant(node.immediate >> bit, 1);
  if (node.operation != Operation::Or || node.input_end - node.input_begin == 1 ||
      depth == kMaxDepth) {
    return pool.make_extract(id, bit, 1);
  }
  const ExpressionId left = extract_bit(pool, node.operands[0], bit, depth + 1);
  return pool.make_binary(Operation::Or, left, extract_bit(pool, node.operands[1], bit, depth + 1));
}

void replace_data_expressions(Trace& trace, const Replacements& replacements) {
  for (InputCopy& copy : trace.copies) {
    for (ExpressionId& id : copy.expressions) id = replacements[id];
  }
  const auto replace_bytes = [&](TracedBytes& bytes) {
    for (TracedByte& byte : bytes) {
      if (byte.expression) byte.expression = replacements[*byte.expression];
    }
  };
  for (TracedExec& call : trace.exec_calls) {
    replace_bytes(call.path);
    std::for_each(call.arguments.begin(), call.arguments.end(), replace_bytes);
  }
}

bool is_membership_test(const ExpressionPool& pool, ExpressionId id) {
  const ExpressionNode& node = pool.get_node(id);
  if (node.operation != Operation::Lookup) return false;
  const LookupTable& table = pool.get_tables()[node.immediate];
  return *std::max_element(table.begin(), table.end()) == 1;
}

class LiteralFolder {
 public:
  LiteralFolder(Trace& trace, ByteView input)
      : trace_(trace), pool_(trace.expressions), splitter_(pool_, input), bytes_(input.size()) {}

  void fold_literals() {
    // Branches come first, so that the pins which they imply are not assumed.
    std::vector<bool> is_assumed(trace_.conditions.size());
    for (const bool is_branch : {true, false}) {
      for (std::size_t index = 0; index < trace_.conditions.size(); ++index) {
        PathCondition& condition = trace_.conditions[index];
        if ((condition.kind == ConditionKind::Branch) != is_branch) continue;
        // A redundant test of one byte still shows which loop consumed that byte.
        is_assumed[index] = assume_condition(condition) ||
                            (is_branch && splitter_.find_byte_values(condition.expression));
      }
    }
    Replacements replacements(pool_.size());
    for (ExpressionId id = 0; id < replacements.size(); ++id)
      replacements[id] = fold_node(id, replacements);
    for (std::size_t index = 0; index < trace_.conditions.size(); ++index) {
      ExpressionId& id = trace_.conditions[index].expression;
      if (!is_assumed[index]) id = replacements[id];
    }
    replace_data_expressions(trace_, replacements);
  }

 private:
  struct AssumedByte {
    ByteSet values = ByteSet::make_full();
    PathCondition* first_condition = nullptr;
  };

  // Returns whether the condition narrows the values of one byte.
  bool assume_condition(PathCondition& condition) {
    const std::optional<ByteSet> values = splitter_.find_byte_values(condition.expression);
    if (!values) return false;
    AssumedByte& byte = bytes_[pool_.get_node(condition.expression).input_begin];
    if (values->contains_all(byte.values)) return false;
    byte.values &= *values;
    if (byte.first_condition == nullptr) byte.first_condition = &condition;
    return true;
  }

  // Returns whether the conditions imply the expression's value. A string routine stops at either
  // a delimiter or the terminator, so if needed, that condition is narrowed to the traced one. It
  // also tests several bytes at once against a set of delimiters.
  bool fix_value(ExpressionId id) {
    const std::optional<ByteSet> values = splitter_.find_byte_values(id);
    if (!values) return false;
    AssumedByte& byte = bytes_[pool_.get_node(id).input_begin];
    if (values->contains_all(byte.values)) return true;
    const bool is_delimiter = is_literal(byte.values) && byte.values.contains(0);
    if (byte.first_condition == nullptr || (!is_delimiter && !is_membership_test(pool_, id)))
      return false;
    byte.values &= *values;
    const ExpressionId constant =
        pool_.make_constant(splitter_.get_traced_value(id), pool_.get_width(id));
    ExpressionId& condition = byte.first_condition->expression;
    condition = pool_.make_binary(Operation::And, condition,
                                  pool_.make_binary(Operation::Equal, id, constant));
    return true;
  }

  ExpressionId fold_node(ExpressionId id, const Replacements& replacements) {
    const ExpressionNode node = pool_.get_node(id);
    const ExpressionId first = node.operands[0];
    if (node.operation == Operation::Select && fix_value(first)) {
      return replacements[node.operands[splitter_.get_traced_value(first) != 0 ? 1 : 2]];
    }
    // A compiler merges several sign tests into one test of the values' union.
    if (node.operation == Operation::Extract && node.width == 1)
      return extract_bit(pool_, replacements[first], node.immediate);
    const bool is_test_result =
        node.operation == Operation::Lookup ||
        (node.operation == Operation::ZeroExtend && pool_.get_width(first) == 1);
    if (is_test_result && fix_value(id))
      return pool_.make_constant(splitter_.get_traced_value(id), node.width);
    return replace_operands(pool_, id, replacements);
  }

  Trace& trace_;
  ExpressionPool& pool_;
  ConditionSplitter splitter_;
  std::vector<AssumedByte> bytes_;
};

void fold_hash_table_entries(Trace& trace, ByteView input) {
  ExpressionPool& pool = trace.expressions;
  const std::vector<HashUse> hash_uses = find_hash_uses(pool);
  std::vector<std::uint64_t> values;
  pool.evaluate_all(input, values);
  Replacements replacements(pool.size());
  for (ExpressionId id = 0; id < replacements.size(); ++id) {
    if (hash_uses[id] != HashUse::TableEntry) {
      replacements[id] = id;
    } else if (pool.get_node(id).operation == Operation::Lookup) {
      replacements[id] = pool.make_constant(values[id], pool.get_width(id));
    } else {
      replacements[id] = replace_operands(pool, id, replacements);
    }
  }
  for (PathCondition& condition : trace.conditions)
    condition.expression = replacements[condition.expression];
  replace_data_expressions(trace, replacements);
}

}  // namespace

Trace simplify_trace(Trace trace, ByteView input) {
  LiteralFolder(trace, input).fold_literals();
  fold_hash_table_entries(trace, input);
  return trace;
}

}  // namespace tocsin
