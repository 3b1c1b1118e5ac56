#include "filter/filter.h"

#include <algorithm>

#include "filter/decoding.h"
#include "filter/filter.pb.h"

namespace tocsin {
namespace {

constexpr std::uint32_t kFilterVersion = 1;

void encode_residual(const ResidualConditions& residual, proto::Filter& message) {
  for (const LookupTable& table : residual.expressions.get_tables()) {
    message.add_tables()->mutable_entries()->Assign(table.begin(), table.end());
  }
  for (ExpressionId id = 0; id < residual.expressions.size(); ++id) {
    const ExpressionNode& node = residual.expressions.get_node(id);
    proto::FilterNode& encoded = *message.add_nodes();
    encoded.set_operation(static_cast<std::uint32_t>(node.operation));
    encoded.set_width(node.width);
    encoded.set_immediate(node.immediate);
    for (const ExpressionId operand : node.get_operands()) encoded.add_operands(operand);
  }
  message.mutable_roots()->Assign(residual.roots.begin(), residual.roots.end());
}

Result<> decode_node(const proto::FilterNode& encoded, ExpressionPool& pool) {
  const std::size_t node_index = pool.size();
  ExpressionNode node{static_cast<Operation>(encoded.operation()),
                      static_cast<std::uint8_t>(encoded.width()),
                      {},
                      encoded.immediate()};
  if (encoded.operation() <= static_cast<std::uint32_t>(Operation::Select) &&
      encoded.width() <= kMaxExpressionWidth &&
      static_cast<std::size_t>(encoded.operands_size()) == count_operands(node.operation)) {
    std::copy(encoded.operands().begin(), encoded.operands().end(), node.operands.begin());
    if (pool.is_well_formed(node) && pool.add_node(node) == node_index) return {};
  }
  return make_error("filter node index={} operation={} width={} is malformed or a duplicate",
                    node_index, encoded.operation(), encoded.width());
}

Result<std::shared_ptr<const ResidualConditions>> decode_residual(const proto::Filter& message) {
  if (message.roots().empty()) return nullptr;
  auto residual = std::make_shared<ResidualConditions>();
  for (const proto::FilterTable& table : message.tables()) {
    const std::span<const std::uint64_t> entries(table.entries().data(), table.entries().size());
    TOCSIN_RETURN_IF_ERROR(check_count("table entry_count", entries.size(), kMaxTableEntryCount));
    const std::size_t table_index = residual->expressions.get_tables().size();
    if (entries.empty() || residual->expressions.add_table(entries) != table_index) {
      return make_error("filter table index={} is empty or a duplicate", table_index);
    }
  }
  for (const proto::FilterNode& node : message.nodes()) {
    TOCSIN_RETURN_IF_ERROR(decode_node(node, residual->expressions));
  }
  residual->roots.assign(message.roots().begin(), message.roots().end());
  return residual;
}

Result<SpecificFilter> decode_specific_filter(const proto::Filter& message) {
  TOCSIN_RETURN_IF_ERROR(check_count("run_count", message.runs_size(), kMaxFilterRunCount));
  TOCSIN_RETURN_IF_ERROR(check_count("node_count", message.nodes_size(), kMaxFilterNodeCount));
  TOCSIN_RETURN_IF_ERROR(check_count("root_count", message.roots_size(), kMaxFilterNodeCount));
  TOCSIN_RETURN_IF_ERROR(check_count("table_count", message.tables_size(), kMaxFilterTableCount));
  TOCSIN_ASSIGN_OR_RETURN(residual, decode_residual(message));
  SpecificFilter specific{{message.message_lengths().begin(), message.message_lengths().end()},
                          message.example(),
                          {},
                          std::move(residual)};
  specific.runs.reserve(message.runs_size());
  for (const proto::FilterRun& run : message.runs()) {
    TOCSIN_ASSIGN_OR_RETURN(values, ByteSet::decode_ranges(run.ranges()));
    specific.runs.push_back({run.offset(), run.length(), values});
  }
  TOCSIN_RETURN_IF_ERROR(specific.validate_invariants());
  return specific;
}

std::string make_printable(std::string_view text) {
  std::string printable(text.substr(0, kMaxFilterTextBytes));
  std::replace_if(
      printable.begin(), printable.end(),
      [](char character) { return character < ' ' || character > '~'; }, '?');
  return printable;
}

}  // namespace

void add_alias_id(std::vector<BugId>& alias_ids, const BugId& bug_id) {
  constexpr std::size_t kMaxAliasCount = 16;
  if (alias_ids.size() < kMaxAliasCount && std::ranges::count(alias_ids, bug_id) == 0)
    alias_ids.push_back(bug_id);
}

Filter make_exact_match_filter(ViolationType type, std::string_view code_location,
                               const Session& session) {
  Filter filter{type, std::string(code_location)};
  if (!session.empty()) filter.specific = SpecificFilter::make_exact(session);
  return filter;
}

Filter demote_to_screening(Filter filter) {
  filter.specific.reset();
  filter.execution.covers_bug = false;
  return filter;
}

Bytes encode_filter(const Filter& filter) {
  proto::Filter message;
  message.set_version(kFilterVersion);
  message.set_violation_type(static_cast<std::uint32_t>(filter.type));
  message.set_code_location(make_printable(filter.code_location));
  message.set_write_location(make_printable(filter.write_location));
  message.set_execution_filter(encode_execution_filter(filter.execution));
  message.set_depends_on_end_of_input(filter.depends_on_end_of_input);
  message.set_reachability(static_cast<std::uint32_t>(filter.reachability));
  message.set_substitute(make_printable(filter.substitute));
  for (const BugId& bug_id : filter.alias_ids) message.add_alias_ids(Bytes(bug_id.as_bytes()));
  if (const auto& specific = filter.specific) {
    message.mutable_message_lengths()->Assign(specific->message_lengths.begin(),
                                              specific->message_lengths.end());
    message.set_is_screening_only(!filter.can_block);
    message.set_example(specific->example);
    for (const ByteRun& run : specific->runs) {
      proto::FilterRun& encoded = *message.add_runs();
      encoded.set_offset(run.offset);
      encoded.set_length(run.length);
      encoded.set_ranges(run.values.encode_ranges());
    }
    if (specific->residual) encode_residual(*specific->residual, message);
  }
  return message.SerializeAsString();
}

Result<Filter> decode_filter(ByteView encoding) {
  TOCSIN_ASSIGN_OR_RETURN(message, parse_versioned_message<proto::Filter>(
                                       "filter", encoding, kMaxEncodedFilterBytes, kFilterVersion));
  if (!is_known_violation_type(message.violation_type())) {
    return make_error("filter has unknown violation_type={}", message.violation_type());
  }
  Filter filter{static_cast<ViolationType>(message.violation_type()), message.code_location(),
                message.write_location()};
  filter.depends_on_end_of_input = message.depends_on_end_of_input();
  if (message.reachability() > static_cast<std::uint32_t>(Reachability::Refuted))
    return make_error("filter has unknown reachability={}", message.reachability());
  filter.reachability = static_cast<Reachability>(message.reachability());
  filter.substitute = make_printable(message.substitute());
  for (const Bytes& bytes : message.alias_ids()) {
    TOCSIN_ASSIGN_OR_RETURN(bug_id, BugId::from_bytes(bytes));
    add_alias_id(filter.alias_ids, bug_id);
  }
  for (const std::string& location : {filter.code_location, filter.write_location}) {
    if (location != make_printable(location)) {
      return make_error("filter location=\"{}\" is not at most {} bytes of printable ASCII",
                        escape_bytes(location), kMaxFilterTextBytes);
    }
  }
  TOCSIN_ASSIGN_OR_RETURN(execution, decode_execution_filter(message.execution_filter()));
  filter.execution = std::move(execution);
  if (!message.message_lengths().empty()) {
    TOCSIN_ASSIGN_OR_RETURN(specific, decode_specific_filter(message));
    filter.specific = std::move(specific);
    filter.can_block = !message.is_screening_only();
  }
  return filter;
}

}  // namespace tocsin
