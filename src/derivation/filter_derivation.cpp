#include <algorithm>
#include <utility>

#include "derivation/condition_splitter.h"
#include "derivation/derivation.h"

namespace tocsin {
namespace {

constexpr std::size_t kAddressBytes = 8;
// Linux places no mapping in this range of addresses unless a program asks for one.
constexpr std::uint64_t kUnmappedBegin = 0x0100'0000'0000;
constexpr std::uint64_t kUnmappedEnd = 0x5500'0000'0000;
constexpr std::uint64_t kUserSpaceEnd = 0x8000'0000'0000;
// The bounds above are multiples of 2^40, so the low bytes cannot move a target across them.
constexpr std::size_t kFreeTargetByteCount = 5;
constexpr std::size_t kPinnedCodeByteCount = 2;
constexpr std::size_t kMaxSmallEquationByteCount = 8;
constexpr std::size_t kMaxSmallEquationNodeCount = 256;

// Collects the conditions of a specific filter. Every fallback pins bytes to their traced values,
// which only narrows the filter.
class SpecificFilterBuilder {
 public:
  SpecificFilterBuilder(const ExpressionPool& pool, const Session& session)
      : pool_(pool),
        filter_(SpecificFilter::make_exact(session)),
        splitter_(pool, filter_.example),
        byte_values_(filter_.example.size(), ByteSet::make_full()) {}

  void pin_bytes(std::size_t begin, std::size_t end) {
    for (std::size_t offset = begin; offset < std::min(end, byte_values_.size()); ++offset) {
      byte_values_[offset] = ByteSet::make_single(filter_.example[offset]);
    }
  }

  // Requires the expression to keep its traced value.
  void pin_expression(ExpressionId expression) {
    for (const ExpressionId part : splitter_.split_expression(expression)) {
      const std::size_t offset = pool_.get_node(part).input_begin;
      if (pool_.get_node(part).input_end == offset + 1 && byte_values_[offset].size() == 1)
        continue;
      const std::optional<ByteSet> values = splitter_.find_byte_values(part);
      if (values) {
        byte_values_[offset] &= *values;
      } else {
        relations_.push_back(part);
      }
    }
  }

  void pin_traced_bytes(std::span<const TracedByte> bytes) {
    for (const TracedByte& byte : bytes) {
      if (byte.expression) pin_expression(*byte.expression);
    }
  }

  SpecificFilter build_filter() && {
    add_residual_conditions();
    add_runs();
    return std::move(filter_);
  }

 private:
  // An equation over a few bytes, such as length fields, has hardly any other solution. Literal
  // bytes are smaller, faster to match and easier to read.
  void pin_small_equation(ExpressionId relation) {
    const ExpressionNode& root = pool_.get_node(relation);
    if (root.width == 1 &&
        (root.operation != Operation::Equal || splitter_.get_traced_value(relation) == 0))
      return;
    std::vector<std::size_t> offsets;
    for (const ExpressionId id : pool_.list_subgraph({&relation, 1}, kMaxSmallEquationNodeCount)) {
      const ExpressionNode& node = pool_.get_node(id);
      if (is_variable_byte(node)) offsets.push_back(node.input_begin);
    }
    if (offsets.size() > kMaxSmallEquationByteCount) return;
    for (const std::size_t offset : offsets) pin_bytes(offset, offset + 1);
  }

  [[nodiscard]] bool is_variable_byte(const ExpressionNode& node) const {
    return node.operation == Operation::InputByte && byte_values_[node.input_begin].size() > 1;
  }

  void remove_constant_relations() {
    std::vector<bool> is_variable(pool_.size());
    for (ExpressionId id = 0; id < pool_.size(); ++id) {
      const ExpressionNode& node = pool_.get_node(id);
      is_variable[id] =
          is_variable_byte(node) ||
          std::any_of(node.get_operands().begin(), node.get_operands().end(),
                      [&](ExpressionId operand) -> bool { return is_variable[operand]; });
    }
    std::erase_if(relations_, [&](ExpressionId id) { return !is_variable[id]; });
  }

  void add_residual_conditions() {
    std::sort(relations_.begin(), relations_.end());
    relations_.erase(std::unique(relations_.begin(), relations_.end()), relations_.end());
    for (const ExpressionId relation : relations_) pin_small_equation(relation);
    remove_constant_relations();
    if (relations_.empty()) return;
    auto residual = std::make_shared<ResidualConditions>();
    ExpressionPool& pool = residual->expressions;
    residual->roots = pool.import_expressions(pool_, relations_);
    for (std::size_t index = 0; index < relations_.size(); ++index) {
      ExpressionId& root = residual->roots[index];
      const std::uint64_t value = splitter_.get_traced_value(relations_[index]);
      if (pool.get_width(root) > 1) {
        root = pool.make_binary(Operation::Equal, root,
                                pool.make_constant(value, pool.get_width(root)));
      } else if (value == 0) {
        root = pool.make_not(root);
      }
    }
    if (pool.size() <= kMaxFilterNodeCount && pool.get_tables().size() <= kMaxFilterTableCount) {
      filter_.residual = std::move(residual);
      return;
    }
    for (ExpressionId id = 0; id < pool.size(); ++id) {
      const ExpressionNode& node = pool.get_node(id);
      if (node.operation == Operation::InputByte) pin_bytes(node.input_begin, node.input_end);
    }
  }

  void add_runs() {
    std::vector<ByteRun>& runs = filter_.runs;
    for (std::uint32_t offset = 0; offset < byte_values_.size(); ++offset) {
      const ByteSet& values = byte_values_[offset];
      if (!runs.empty() && runs.back().offset + runs.back().length == offset &&
          runs.back().values == values) {
        ++runs.back().length;
      } else if (values.size() > 1 && runs.size() < kMaxFilterRunCount) {
        runs.push_back({offset, 1, values});
      }
    }
  }

  const ExpressionPool& pool_;
  SpecificFilter filter_;
  ConditionSplitter splitter_;
  std::vector<ByteSet> byte_values_;
  std::vector<ExpressionId> relations_;
};

void add_violation_condition(const Trace& trace, SpecificFilterBuilder& builder) {
  const TracedViolation& violation = *trace.violation;
  std::span<const TracedByte> sink_bytes = violation.sink_bytes;
  const std::uint64_t target = violation.target_address;
  // A neighbour of a mapped target could be a legitimate one, so only an unmapped target varies.
  if (violation.type == ViolationType::ExecutionControl && sink_bytes.size() == kAddressBytes &&
      ((target >= kUnmappedBegin && target < kUnmappedEnd) || target >= kUserSpaceEnd)) {
    sink_bytes = sink_bytes.subspan(kFreeTargetByteCount);
  }
  // Any input bytes that run are a violation, but the first ones keep the filter recognisable.
  if (violation.type == ViolationType::CodeExecution) {
    sink_bytes = sink_bytes.first(std::min(sink_bytes.size(), kPinnedCodeByteCount));
  }
  builder.pin_traced_bytes(sink_bytes);
  if (violation.type == ViolationType::FunctionArgument && !trace.exec_calls.empty()) {
    // The call policy is not part of the trace, so the whole call keeps its value.
    builder.pin_traced_bytes(trace.exec_calls.back().path);
    for (const TracedBytes& argument : trace.exec_calls.back().arguments) {
      builder.pin_traced_bytes(argument);
    }
  }
  if (violation.type == ViolationType::BufferOverflow && trace.corrupting_write) {
    // The path condition excludes only the canary of the traced replica.
    const std::size_t offset = trace.corrupting_write->input_offset;
    builder.pin_bytes(offset, offset + kAddressBytes);
  }
}

// After the end of the input the service takes a path that a longer session would not take.
bool depends_on_end_of_input(const Trace& trace) {
  return std::ranges::any_of(trace.reads, [](const InputRead& read) {
    return read.received_length == 0 && read.requested_length > 0;
  });
}

}  // namespace

Filter derive_filter(const Trace& trace, const Session& session, ViolationType type,
                     std::string_view code_location) {
  Filter filter = make_exact_match_filter(type, code_location, session);
  if (trace.corrupting_write) {
    filter.write_location = describe_location(trace, trace.corrupting_write->caller);
  }
  filter.depends_on_end_of_input = trace.violation && depends_on_end_of_input(trace);
  filter.can_block = !trace.nondeterministic_condition_count && !depends_on_end_of_input(trace);
  if (filter.specific && trace.violation && trace.violation->type == type) {
    SpecificFilterBuilder builder(trace.expressions, session);
    // A loop's last condition pins its count, which makes the earlier ones redundant.
    std::for_each(
        trace.conditions.rbegin(), trace.conditions.rend(),
        [&](const PathCondition& condition) { builder.pin_expression(condition.expression); });
    add_violation_condition(trace, builder);
    filter.specific = std::move(builder).build_filter();
  }
  return filter;
}

}  // namespace tocsin
