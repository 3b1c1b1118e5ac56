#include "verifier/candidate_violation.h"

#include <algorithm>
#include <bitset>
#include <filesystem>
#include <numeric>
#include <set>

#include "verifier/encoding_models.h"
#include "verifier/traced_model.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxChallengedCodeBytes = 16;  // The size of ReplayOutcome::trap_code.
constexpr std::size_t kMaxChallengedNameBytes = kMaxMatchedSinkBytes;
// A case-insensitive comparison leaves 2 values for a byte.
constexpr std::size_t kMinFreeValueCount = 3;
constexpr std::size_t kMaxSearchedNameCount = 64;
constexpr std::uint64_t kMaxDispatchDistance = std::uint64_t{16} << 20;

TracedBytes make_constant_bytes(ByteView values) {
  TracedBytes bytes;
  for (const char value : values) bytes.push_back({.value = static_cast<std::uint8_t>(value)});
  return bytes;
}

// Has the layout of flatten_exec_call.
TracedBytes flatten_traced_call(const TracedExec& call) {
  TracedBytes flat_call = call.path;
  flat_call.emplace_back();
  for (const TracedBytes& argument : call.arguments) {
    flat_call.insert(flat_call.end(), argument.begin(), argument.end());
    flat_call.emplace_back();
  }
  return flat_call;
}

bool is_sink_byte_free(SinkModel& model, std::size_t sink_index) {
  std::bitset<256> values;
  for (const std::size_t offset : model.get_dependencies()[sink_index]) {
    const auto original = static_cast<std::uint8_t>(model.get_input()[offset]);
    for (unsigned step = 0; step <= UINT8_MAX && values.count() < kMinFreeValueCount; ++step) {
      if (model.set_input_byte(offset, original ^ step))
        values.set(model.get_sink_byte(sink_index));
    }
    model.set_input_byte(offset, original);
  }
  return values.count() >= kMinFreeValueCount;
}

struct DistanceRange {
  std::uint64_t minimum = UINT64_MAX;
  std::uint64_t maximum = 0;
};

// Covers the other targets that an admissible change to one input byte yields.
DistanceRange measure_target_distances(const Trace& trace, std::size_t condition_count,
                                       const TracedBytes& target, const Bytes& input) {
  const auto model =
      make_traced_model(trace, condition_count, target, input, ChecksumHandling::Enforce);
  const auto get_target = [&] {
    std::uint64_t address = 0;
    for (std::size_t index = target.size(); index-- > 0;) {
      address = address << 8 | model->get_sink_byte(index);
    }
    return address;
  };
  std::set<std::size_t> offsets;
  for (const auto& sources : model->get_dependencies()) {
    offsets.insert(sources.begin(), sources.end());
  }
  const std::uint64_t original = get_target();
  DistanceRange range;
  for (const std::size_t offset : offsets) {
    // Once the minimum is 1, the caller does not use the maximum.
    for (unsigned step = 1; step <= UINT8_MAX && range.minimum > 1; ++step) {
      if (!model->set_input_byte(offset, input[offset] ^ step) || get_target() == original)
        continue;
      const std::uint64_t distance = std::min(get_target() - original, original - get_target());
      range = {std::min(range.minimum, distance), std::max(range.maximum, distance)};
    }
    model->set_input_byte(offset, input[offset]);
  }
  return range;
}

bool is_injected_name(const Bytes& flat_call, const std::vector<SourceText>& names,
                      const SourceText& name, const Bytes& input) {
  constexpr ByteView kOperators(";&|\n(`\0", 7);
  const std::size_t offset = flat_call.find_last_of(kOperators, name.offsets.front());
  const auto holds_operator_and_name = [&](ByteView text) {
    return !find_encoded_bytes(text, flat_call, offset, name.offsets.back() + 1 - offset).empty();
  };
  Bytes form_input = input;  // An HTML form writes a space as '+'.
  std::ranges::replace(form_input, '+', ' ');
  return offset != Bytes::npos && flat_call[offset] != '\0' &&
         std::any_of(names.begin() + 1, names.end(),
                     [&](const SourceText& other) { return other.offsets.front() < offset; }) &&
         (holds_operator_and_name(input) || holds_operator_and_name(form_input));
}

// Returns the directory that precedes the name, with a final slash, if execve supplies one.
std::string get_implied_prefix(const ObservedExec& call, const SourceText& name) {
  if (name.offsets.front() != 0 || call.base_directory.empty() || name.text.starts_with('/'))
    return {};
  return call.base_directory + (call.base_directory.ends_with('/') ? "" : "/");
}

// A client that supplies the start of a relative path may also be able to make it absolute.
bool may_choose_program(const ObservedExec& call, const SourceText& name,
                        std::size_t first_client_index, const CallPolicy& policy) {
  if (std::ranges::count(policy.allowed_programs, name.text) > 0) return false;
  const std::string prefix = first_client_index == 0 ? "" : get_implied_prefix(call, name);
  const std::size_t dot_bytes =
      !prefix.empty() && first_client_index >= 2 && name.text.starts_with("./") ? 2 : 0;
  return is_program_chosen_by_client(prefix + name.text.substr(dot_bytes),
                                     prefix.size() + first_client_index - dot_bytes, policy);
}

// The part of a program's name that a client supplies.
struct ClientRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

// A suffix such as "-report" leaves a client only the service's own programs, unless it can name
// another directory. On Windows every program has an extension, so that alone confines nothing.
bool has_confining_suffix(const std::string& name, ClientRange range) {
  constexpr bool kHasExtensions = std::filesystem::path::preferred_separator == '\\';
  return range.end != name.size() && !(kHasExtensions && range.end == name.rfind('.')) &&
         find_parent_reference(name, range.begin) == std::string::npos;
}

// Whether the service supplies the start of the name. "/" confines nothing if the client adds a
// directory.
bool has_confining_prefix(const TracedBytes& flat_call, const SourceText& name, ClientRange range) {
  std::size_t prefix_bytes = 0;
  while (!flat_call[name.offsets[prefix_bytes]].expression) ++prefix_bytes;
  return prefix_bytes > 0 && (name.text.find_first_not_of('/') < prefix_bytes ||
                              name.text.find('/', prefix_bytes) >= range.end);
}

CandidateViolation make_exec_candidate(const ObservedExec& call, TracedBytes flat_call,
                                       const std::vector<SourceText>& names, const SourceText& name,
                                       ClientRange range, const Bytes& input,
                                       const CallPolicy& policy) {
  const auto offsets = std::span(name.offsets).subspan(range.begin, range.end - range.begin);
  const auto challenged = offsets.first(std::min(offsets.size(), kMaxChallengedNameBytes));
  const std::string prefix = get_implied_prefix(call, name);
  const bool is_injected = is_injected_name(get_values(flat_call), names, name, input);
  const bool is_confined =
      (!is_injected && has_confining_suffix(name.text, range)) ||
      (!prefix.empty() &&
       (prefix == "/" || !is_program_chosen_by_client(prefix + name.text, prefix.size(), policy)));
  return {.bug = {ViolationType::FunctionArgument, call.code_location},
          .sink = std::move(flat_call),
          .challenged_indices = {challenged.begin(), challenged.end()},
          .is_injected = is_injected,
          .needs_absolute_path = range.begin == 0 && is_confined,
          .original_file_name = std::string(get_program_file_name(name.text))};
}

// Without expressions, the client's part of a name is taken to be the whole name, the part from a
// "../" on, or the base name, provided that the input contains that part.
std::optional<ClientRange> guess_client_range(const ObservedExec& call, const SourceText& source,
                                              bool is_interpreter, const Bytes& input,
                                              const CallPolicy& policy) {
  const std::string& name = source.text;
  const std::size_t base_name_index =
      is_interpreter ? 0 : name.size() - get_program_file_name(name).size();
  for (const std::size_t end : list_client_end_indices(name)) {
    for (const std::size_t begin :
         std::set{std::size_t{0}, find_parent_reference(name), base_name_index}) {
      if (begin > 0 && has_confining_suffix(name, {begin, end})) continue;
      if (begin < end && may_choose_program(call, source, begin, policy) &&
          !find_encoded_bytes(input, name, begin, end - begin).empty()) {
        return ClientRange{begin, end};
      }
    }
  }
  return std::nullopt;
}

std::vector<CandidateViolation> guess_exec_candidates(const std::vector<ObservedExec>& calls,
                                                      const Bytes& input,
                                                      const CallPolicy& policy) {
  std::vector<CandidateViolation> candidates;
  // A client may name the program that the service itself runs earlier in the same script.
  std::set<std::tuple<std::string, std::string, bool>> searched_names;
  for (const ObservedExec& call : calls) {
    const std::vector<SourceText> names = find_program_names(call.path, call.arguments);
    for (const SourceText& name : names) {
      if (searched_names.size() == kMaxSearchedNameCount) return candidates;
      const bool is_repeated = &*std::ranges::find(names, name.text, &SourceText::text) != &name;
      if (!searched_names.emplace(call.code_location, name.text, is_repeated).second) continue;
      const bool is_interpreter = names.size() > 1 && &name == &names.front();
      if (const auto range = guess_client_range(call, name, is_interpreter, input, policy)) {
        candidates.push_back(make_exec_candidate(
            call, make_constant_bytes(flatten_exec_call(call.path, call.arguments)), names, name,
            *range, input, policy));
      }
    }
  }
  return candidates;
}

CandidateViolation make_candidate(ViolationType type, const std::string& code_location,
                                  TracedBytes sink) {
  if (type == ViolationType::CodeExecution) {
    sink.resize(std::min(sink.size(), kMaxChallengedCodeBytes));
  }
  std::vector<std::size_t> indices(sink.size());
  std::iota(indices.begin(), indices.end(), 0);
  return {.bug = {type, code_location.empty() ? std::string(kUnknownCodeLocation) : code_location},
          .sink = std::move(sink),
          .challenged_indices = std::move(indices)};
}

// Returns the control transfers of a trace without data flow whose target occurs in the input.
std::vector<CandidateViolation> guess_transfer_candidates(const Trace& trace, ByteView input) {
  std::set<std::uint64_t> targets;
  for (const auto& [target, transfer] : trace.concrete_transfers) targets.insert(target);
  if (targets.empty()) return {};
  targets = select_encoded_addresses(input, targets);
  std::vector<CandidateViolation> candidates;
  for (const auto& [target, transfer] : trace.concrete_transfers) {
    if (!targets.contains(target)) continue;
    CandidateViolation& candidate = candidates.emplace_back(
        make_candidate(ViolationType::ExecutionControl, describe_location(trace, transfer.location),
                       make_constant_bytes(encode_address(target))));
    candidate.transfer_kind = transfer.kind;
    candidate.context_address = transfer.stack_pointer;
  }
  return candidates;
}

}  // namespace

Bytes get_values(const TracedBytes& bytes) {
  Bytes values;
  for (const TracedByte& byte : bytes) values.push_back(static_cast<char>(byte.value));
  return values;
}

ObservedExec to_observed_exec(const TracedExec& call) {
  ObservedExec observed{.path = get_values(call.path),
                        .code_location = call.code_location,
                        .base_directory = call.base_directory};
  for (const TracedBytes& argument : call.arguments) {
    observed.arguments.push_back(get_values(argument));
  }
  return observed;
}

std::optional<CandidateViolation> find_chosen_program(const Trace& trace, const TracedExec& call,
                                                      const Bytes& input,
                                                      const CallPolicy& policy) {
  const ObservedExec observed = to_observed_exec(call);
  const TracedBytes flat_call = flatten_traced_call(call);
  std::unique_ptr<SinkModel> model;
  const auto is_free = [&](std::size_t sink_index) {
    if (!flat_call[sink_index].expression) return false;
    if (!model) {
      model = make_traced_model(trace, call.condition_count, flat_call, input,
                                ChecksumHandling::Repair);
    }
    return is_sink_byte_free(*model, sink_index);
  };
  const std::vector<SourceText> names = find_program_names(observed.path, observed.arguments);
  for (const SourceText& name : names) {
    const std::size_t first_client_index =
        std::ranges::find_if(name.offsets, is_free) - name.offsets.begin();
    if (!may_choose_program(observed, name, first_client_index, policy)) continue;
    ClientRange range{first_client_index, name.text.size()};
    while (!flat_call[name.offsets[range.end - 1]].expression) --range.end;
    CandidateViolation candidate =
        make_exec_candidate(observed, flat_call, names, name, range, input, policy);
    if (has_confining_prefix(flat_call, name, range) && !candidate.is_injected &&
        has_confining_suffix(name.text, range))
      continue;
    candidate.condition_count = call.condition_count;
    return candidate;
  }
  return std::nullopt;
}

bool is_computed_dispatch(const Trace& trace, const TracedViolation& transfer, const Bytes& input) {
  if (transfer.transfer_kind == BranchKind::Return) return false;
  // The stride is measured without the conditions, which may pin the bytes of a real overwrite.
  return measure_target_distances(trace, 0, transfer.sink_bytes, input).minimum > 1 &&
         measure_target_distances(trace, trace.conditions.size(), transfer.sink_bytes, input)
                 .maximum < kMaxDispatchDistance;
}

std::vector<CandidateViolation> find_traced_candidates(const Trace& trace, const Bytes& input,
                                                       const CallPolicy& policy) {
  if (!trace.violation) {
    // A decoder that branches on each character leaves no expression on its output.
    std::vector<ObservedExec> calls;
    std::ranges::transform(trace.exec_calls, std::back_inserter(calls), to_observed_exec);
    std::vector<CandidateViolation> candidates = guess_exec_candidates(calls, input, policy);
    std::ranges::move(guess_transfer_candidates(trace, input), std::back_inserter(candidates));
    return candidates;
  }
  const TracedViolation& violation = *trace.violation;
  if (violation.type == ViolationType::FunctionArgument) {
    const auto candidate = find_chosen_program(trace, trace.exec_calls.back(), input, policy);
    return candidate ? std::vector{*candidate} : std::vector<CandidateViolation>();
  }
  CandidateViolation candidate =
      make_candidate(violation.type, violation.code_location, violation.sink_bytes);
  candidate.condition_count = trace.conditions.size();
  candidate.transfer_kind = violation.transfer_kind;
  candidate.context_address = violation.stack_pointer;
  return {candidate};
}

std::vector<CandidateViolation> find_native_candidates(const ReplayOutcome& outcome,
                                                       const Bytes& input,
                                                       const CallPolicy& policy) {
  std::vector<CandidateViolation> candidates =
      guess_exec_candidates(outcome.exec_calls, input, policy);
  if (outcome.end == ReplayEnd::HardeningAbort) {
    candidates.insert(candidates.begin(),
                      make_candidate(ViolationType::BufferOverflow, outcome.code_location, {}));
  } else if (outcome.end == ReplayEnd::Trap && !outcome.trap_code.empty()) {
    candidates.insert(candidates.begin(),
                      make_candidate(ViolationType::CodeExecution, outcome.code_location,
                                     make_constant_bytes(outcome.trap_code)));
    candidates.front().context_address = outcome.trap_address;
  } else if (outcome.transfer) {
    CandidateViolation candidate =
        make_candidate(ViolationType::ExecutionControl, outcome.transfer->code_location,
                       make_constant_bytes(encode_address(outcome.transfer->target)));
    candidate.transfer_kind = outcome.transfer->kind;
    candidate.context_address = outcome.transfer->stack_pointer;
    candidates.insert(candidates.begin(), std::move(candidate));
  }
  return candidates;
}

}  // namespace tocsin
