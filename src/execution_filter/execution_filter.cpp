#include "execution_filter/execution_filter.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "call_policy/call_policy.h"
#include "common/hash.h"
#include "execution_filter/execution_filter.pb.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxEncodedBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxEncodedSetBytes = std::size_t{64} << 20;

template <typename Message>
Result<Message> parse_message(ByteView encoding, std::size_t max_bytes) {
  Message message;
  if (encoding.size() > max_bytes ||
      !message.ParseFromArray(encoding.data(), static_cast<int>(encoding.size()))) {
    return make_error("execution filter data of length={} is malformed or exceeds max_bytes={}",
                      encoding.size(), max_bytes);
  }
  return message;
}

Result<> check_text(std::string_view name, std::string_view text) {
  if (text.size() <= kMaxExecutionFilterTextBytes && is_printable_ascii(text)) return {};
  return make_error("execution filter {}=\"{}\" is not at most {} bytes of printable ASCII", name,
                    escape_bytes(text), kMaxExecutionFilterTextBytes);
}

void encode_effect_profile(const EffectProfile& profile, execution_wire::EffectProfile& message) {
  message.set_type(static_cast<std::uint32_t>(profile.type));
  message.set_site(profile.site);
  message.mutable_values()->Assign(profile.values.begin(), profile.values.end());
  message.mutable_earlier_subjects()->Assign(profile.earlier_subjects.begin(),
                                             profile.earlier_subjects.end());
  message.set_first_start_unix_ns(profile.first_start_unix_ns);
  message.set_is_detector(profile.is_detector);
}

Result<EffectProfile> decode_effect_profile(const execution_wire::EffectProfile& message) {
  const auto type = static_cast<ViolationType>(message.type());
  if (!is_known_violation_type(message.type()) || !is_effect_type(type))
    return make_error("effect check has unknown type={}", message.type());
  TOCSIN_RETURN_IF_ERROR(check_text("site", message.site()));
  return EffectProfile{type,
                       message.site(),
                       {message.values().begin(), message.values().end()},
                       {message.earlier_subjects().begin(), message.earlier_subjects().end()},
                       message.first_start_unix_ns(),
                       message.is_detector()};
}

// Returns the variants that a check of this kind lets pass, or an empty string.
std::string_view describe_residual_variants(CheckKind kind) {
  switch (kind) {
    case CheckKind::Frame:
      return "an overflow that stays within the function's locals";
    case CheckKind::HeapCopies:
    case CheckKind::HeapStores:
      return "an overflow within one allocation, of a separately mapped one or by another "
             "function, "
             "and a write into another allocation through an address that the copy's caller has "
             "not computed";
    case CheckKind::Transfer:
      return "another valid target, and another function's call of a pointer that is not a global";
    case CheckKind::CriticalCall:
      return "a client's arguments for the service's own programs, and a name that is compressed "
             "or "
             "encrypted in the input";
    default:
      return {};
  }
}

}  // namespace

std::string_view to_string(CheckKind kind) {
  static constexpr std::array kNames = {
      "frame",      "stack-copies", "stack-stores",   "heap-copies",   "heap-stores", "transfer",
      "code-entry", "code-data",    "code-overwrite", "critical-call", "effect"};
  return kNames.at(static_cast<std::size_t>(kind) - 1);
}

std::string_view to_string(HitAction action) {
  static constexpr std::array kNames = {"ended_process", "failed_call", "skipped"};
  return kNames.at(static_cast<std::size_t>(action));
}

Bytes encode_execution_filter(const ExecutionFilter& filter) {
  execution_wire::Filter message;
  for (const ExecutionCheck& check : filter.checks) {
    execution_wire::Check& encoded = *message.add_checks();
    encoded.set_kind(static_cast<std::uint32_t>(check.kind));
    encoded.set_module(check.location.module);
    encoded.set_offset(check.location.offset);
    encoded.set_code_hash(check.code_hash);
    if (!filter.signatures.contains(check.code_hash)) continue;
    const FunctionSignature& signature = filter.signatures.at(check.code_hash);
    encoded.set_signature_hash(signature.hash);
    encoded.set_function_begin(signature.begin);
    encoded.set_function_length(signature.length);
  }
  message.set_covers_bug(filter.covers_bug);
  message.set_limitation(filter.limitation);
  if (filter.effect) encode_effect_profile(*filter.effect, *message.mutable_effect());
  if (has_call_check(filter)) {
    const auto& [leading, service, earlier, needs_trace, lacks_first_program] = filter.call_profile;
    execution_wire::CallProfile& profile = *message.mutable_call_profile();
    profile.mutable_leading_programs()->Assign(leading.begin(), leading.end());
    profile.mutable_service_programs()->Assign(service.begin(), service.end());
    profile.mutable_earlier_signatures()->Assign(earlier.begin(), earlier.end());
    profile.set_needs_trace(needs_trace);
    profile.set_lacks_first_program(lacks_first_program);
  }
  return message.SerializeAsString();
}

Result<ExecutionFilter> decode_execution_filter(ByteView encoding) {
  TOCSIN_ASSIGN_OR_RETURN(message,
                          parse_message<execution_wire::Filter>(encoding, kMaxEncodedBytes));
  if (static_cast<std::size_t>(message.checks_size()) > kMaxExecutionCheckCount) {
    return make_error("execution filter has check_count={}, the limit is {}", message.checks_size(),
                      kMaxExecutionCheckCount);
  }
  TOCSIN_RETURN_IF_ERROR(check_text("limitation", message.limitation()));
  ExecutionFilter filter{{}, message.covers_bug(), message.limitation()};
  for (const execution_wire::Check& check : message.checks()) {
    if (check.kind() < static_cast<std::uint32_t>(CheckKind::Frame) ||
        check.kind() > static_cast<std::uint32_t>(CheckKind::Effect)) {
      return make_error("execution check has unknown kind={}", check.kind());
    }
    TOCSIN_RETURN_IF_ERROR(check_text("module", check.module()));
    filter.checks.push_back({static_cast<CheckKind>(check.kind()),
                             {check.module(), check.offset()},
                             check.code_hash()});
    if (check.function_length() == 0) continue;
    filter.signatures[check.code_hash()] = {check.signature_hash(), check.function_begin(),
                                            check.function_length()};
  }
  if (filter.covers_bug && filter.checks.empty()) {
    return make_error("execution filter has covers_bug=true and check_count=0");
  }
  if (std::ranges::count(filter.checks, CheckKind::Effect, &ExecutionCheck::kind) > 0) {
    TOCSIN_ASSIGN_OR_RETURN(effect, decode_effect_profile(message.effect()));
    filter.effect = std::move(effect);
  }
  if (!has_call_check(filter)) return filter;
  const execution_wire::CallProfile& profile = message.call_profile();
  filter.call_profile = {{profile.leading_programs().begin(), profile.leading_programs().end()},
                         {profile.service_programs().begin(), profile.service_programs().end()},
                         {profile.earlier_signatures().begin(), profile.earlier_signatures().end()},
                         profile.needs_trace(),
                         profile.lacks_first_program()};
  // Its checks stay applied, while its alert is checked again like that of any uncovered bug.
  if (!message.has_call_profile() && std::exchange(filter.covers_bug, false))
    filter.limitation = "it was stored without the programs of its call";
  return filter;
}

Bytes encode_execution_filter_set(const ExecutionFilterSet& set) {
  execution_wire::FilterSet message;
  for (const auto& [bug_id, filter] : set.filters) {
    execution_wire::FilterSet::Entry& entry = *message.add_entries();
    entry.set_bug_id(Bytes(bug_id.as_bytes()));
    entry.set_filter(encode_execution_filter(filter));
  }
  for (const std::string& program : set.allowed_programs) message.add_allowed_programs(program);
  return message.SerializeAsString();
}

Result<ExecutionFilterSet> decode_execution_filter_set(ByteView encoding) {
  TOCSIN_ASSIGN_OR_RETURN(message,
                          parse_message<execution_wire::FilterSet>(encoding, kMaxEncodedSetBytes));
  ExecutionFilterSet set{{},
                         {message.allowed_programs().begin(), message.allowed_programs().end()}};
  for (const execution_wire::FilterSet::Entry& entry : message.entries()) {
    TOCSIN_ASSIGN_OR_RETURN(bug_id, BugId::from_bytes(entry.bug_id()));
    TOCSIN_ASSIGN_OR_RETURN(filter, decode_execution_filter(entry.filter()));
    set.filters.emplace(bug_id, std::move(filter));
  }
  return set;
}

std::string describe_execution_filter(const ExecutionFilter& filter) {
  std::string text = filter.covers_bug ? "its execution filter covers the bug\n"
                                       : fmt::format("no execution filter covers the bug: {}\n",
                                                     filter.limitation);
  std::set<std::string_view> residuals;
  for (const ExecutionCheck& check : filter.checks) {
    if (check.kind == CheckKind::Effect) continue;  // Its class describes it.
    text += fmt::format("  {} check at {}\n", to_string(check.kind),
                        check.location.is_known() ? to_string(check.location) : "every execve");
    if (filter.covers_bug) residuals.insert(describe_residual_variants(check.kind));
  }
  residuals.erase("");
  for (const std::string_view residual : residuals)
    text += fmt::format("  not checked: {}\n", residual);
  return text;
}

// The check's hash tells its profile from those of other filters.
ExecutionFilter make_effect_filter(EffectProfile profile) {
  std::uint64_t hash = hash_values(hash_bytes(profile.site), profile.type);
  for (const Bytes& value : profile.values) hash = hash_values(hash, hash_bytes(value));
  return {
      .checks = {{CheckKind::Effect, {}, hash}}, .covers_bug = true, .effect = std::move(profile)};
}

bool has_heap_check(const ExecutionFilterSet& set) {
  return std::ranges::any_of(set.filters, [](const auto& entry) {
    return std::ranges::any_of(entry.second.checks, [](const ExecutionCheck& check) {
      return check.kind == CheckKind::HeapCopies || check.kind == CheckKind::HeapStores;
    });
  });
}

bool has_call_check(const ExecutionFilter& filter) {
  return std::ranges::count(filter.checks, CheckKind::CriticalCall, &ExecutionCheck::kind) > 0;
}

CallFilters list_call_filters(const ExecutionFilterSet& set) {
  CallFilters filters;
  for (const auto& [bug_id, filter] : set.filters) {
    if (has_call_check(filter)) filters[bug_id] = filter.call_profile;
  }
  return filters;
}

std::optional<CallAssessment> assess_call(const CallFilters& filters, const ExecCall& call,
                                          bool extends_cleared_call,
                                          const BugPredicate& fits_process,
                                          const BugPredicate& is_in_proven_function) {
  const std::uint64_t signature_hash = hash_exec_signature(call);
  const bool is_familiar = std::ranges::any_of(filters, [&](const auto& entry) {
    return std::ranges::count(entry.second.earlier_signatures, signature_hash) > 0 ||
           (entry.second.lacks_first_program &&
            find_program_names(call.path, call.arguments).size() <= 2);
  });
  std::optional<CallAssessment> assessment;
  for (const auto& [bug_id, profile] : filters) {
    if (!fits_process(bug_id)) continue;
    const bool is_extension =
        extends_cleared_call && list_program_file_names(call) != profile.service_programs;
    if ((is_extension || matches_profile(call, profile)) && is_in_proven_function(bug_id))
      return CallAssessment{is_familiar ? CallRisk::Familiar : CallRisk::High, bug_id};
    if (!assessment) assessment = {CallRisk::Low, bug_id};
  }
  return assessment;
}

}  // namespace tocsin
