#include <fmt/format.h>

#include <algorithm>

#include "filter/filter.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxConditionLineCount = 64;
constexpr std::size_t kMaxExpressionTextBytes = 160;
constexpr std::size_t kMaxLiteralBytes = 64;

// The format of each Operation. Arguments: three operands, the immediate, the width.
constexpr std::array<std::string_view, static_cast<std::size_t>(Operation::Select) + 1> kFormats{
    "{3}",           "byte[{3}]",           "not {0}",          "{0}",
    "signed({0})",   "uint{4}({0} >> {3})", "table{3}[{0}]",    "({0} + {1})",
    "({0} - {1})",   "({0} * {1})",         "({0} / {1})",      "({0} % {1})",
    "({0} /s {1})",  "({0} %s {1})",        "({0} & {1})",      "({0} | {1})",
    "({0} ^ {1})",   "({0} << {1})",        "({0} >> {1})",     "({0} >>s {1})",
    "({0} == {1})",  "({0} < {1})",         "({0} <= {1})",     "({0} <s {1})",
    "({0} <=s {1})", "concat({0}, {1})",    "({0} ? {1} : {2})"};

std::string describe_range(std::size_t begin, std::size_t end) {
  return end - begin == 1 ? fmt::format("byte[{}]", begin)
                          : fmt::format("byte[{}..{}]", begin, end - 1);
}

std::vector<std::string> describe_nodes(const ExpressionPool& pool) {
  std::vector<std::string> texts(pool.size());
  for (ExpressionId id = 0; id < pool.size(); ++id) {
    const ExpressionNode& node = pool.get_node(id);
    const auto [first, second, third] = node.operands;
    const bool is_truncation = node.operation == Operation::Extract && node.immediate == 0;
    const std::string_view format =
        is_truncation ? "uint{4}({0})" : kFormats[static_cast<std::size_t>(node.operation)];
    texts[id] = fmt::format(fmt::runtime(format), texts[first], texts[second], texts[third],
                            node.immediate, node.width);
    if (texts[id].size() > kMaxExpressionTextBytes && node.input_end > 0) {
      texts[id] = fmt::format("function({})", describe_range(node.input_begin, node.input_end));
    }
    texts[id].resize(std::min(texts[id].size(), kMaxExpressionTextBytes));
  }
  return texts;
}

std::vector<std::string> list_conditions(const SpecificFilter& specific) {
  std::vector<std::string> conditions;
  std::size_t offset = 0;
  const auto add_literal = [&](std::size_t end) {
    if (offset == end) return;
    conditions.push_back(fmt::format(
        "{} = \"{}\"", describe_range(offset, end),
        escape_bytes(ByteView(specific.example).substr(offset, end - offset), kMaxLiteralBytes)));
  };
  for (const ByteRun& run : specific.runs) {
    add_literal(run.offset);
    offset = run.offset + run.length;
    conditions.push_back(
        fmt::format("{} = {}", describe_range(run.offset, offset), run.values.to_string()));
  }
  add_literal(specific.example.size());
  if (specific.residual) {
    const std::vector<std::string> texts = describe_nodes(specific.residual->expressions);
    for (const ExpressionId root : specific.residual->roots) conditions.push_back(texts[root]);
  }
  return conditions;
}

std::string describe_specific_filter(const SpecificFilter& specific) {
  const std::span lengths(specific.message_lengths);
  std::string text =
      fmt::format(" a session of {} message(s) with lengths {}{}, where\n", lengths.size(),
                  fmt::join(lengths.first(std::min(lengths.size(), kMaxConditionLineCount)), ", "),
                  lengths.size() > kMaxConditionLineCount ? ", ..." : "");
  std::vector<std::string> conditions = list_conditions(specific);
  if (conditions.size() > kMaxConditionLineCount) {
    const std::size_t omitted_count = conditions.size() - kMaxConditionLineCount;
    conditions.resize(kMaxConditionLineCount);
    conditions.push_back(fmt::format("and {} more conditions", omitted_count));
  }
  for (const std::string& condition : conditions) text += fmt::format("  {}\n", condition);
  return text;
}

}  // namespace

std::string describe_filter(const Filter& filter) {
  std::string text = fmt::format("{} at {}\n", to_string(filter.type), filter.code_location);
  if (!filter.write_location.empty()) {
    text += fmt::format("first corrupting write at {}\n", filter.write_location);
  }
  if (filter.execution.is_derived()) text += describe_execution_filter(filter.execution);
  if (filter.execution.effect) return text;
  if (!filter.specific) return text + "screens all input\n";
  return text + (filter.can_block ? "blocks" : "screens") +
         describe_specific_filter(*filter.specific) + "screens all other input\n";
}

}  // namespace tocsin
