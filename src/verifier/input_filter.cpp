#include "verifier/input_filter.h"

#include "derivation/derivation.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "verifier/call_review.h"
#include "verifier/minimiser.h"
#include "verifier/verifier.h"

namespace tocsin {
namespace {

constexpr Duration kMinimisationTimeout = std::chrono::milliseconds(100);
constexpr std::size_t kSampleCount = 2;
// With residual conditions, each change is followed by a match of the whole input.
constexpr std::size_t kMaxChangedByteCount = 512;

Bytes generate_matching_input(const SpecificFilter& filter) {
  Bytes input = filter.example;
  std::size_t changed_count = 0;
  for (const ByteRun& run : filter.runs) {
    for (std::size_t offset = run.offset; offset < run.offset + run.length; ++offset) {
      auto value = static_cast<std::uint8_t>(generate_random_uint64());
      while (!run.values.contains(value)) ++value;
      if (filter.residual && changed_count++ == kMaxChangedByteCount) return input;
      input[offset] = static_cast<char>(value);
      if (filter.residual && !filter.matches_bytes(input)) input[offset] = filter.example[offset];
    }
  }
  return input;
}

}  // namespace

Filter make_proof_filter(Replayer& replayer, const ReplayScript& script, Proof proof) {
  complete_violation(replayer, script, proof);
  Filter filter = make_script_filter(proof.bug, script);
  if (proof.violation.effect) {
    filter.execution = make_effect_filter(*proof.violation.effect);
    return filter;
  }
  // The sender chooses the values of `script`, and may choose ones that the checks must accept.
  const ReplayScript& exploit = proof.challenge.messages.empty() ? script : proof.challenge;
  filter.execution = replayer.get_backend()
                         .derive_execution_filter(proof.violation, exploit)
                         .value_or(ExecutionFilter());
  if (proof.program && filter.execution.covers_bug)
    filter.execution.call_profile = derive_call_profile(replayer, exploit, proof);
  filter.can_block = !proof.depends_on_end_of_input;
  filter.alias_ids = proof.alias_ids;
  if (const auto& write = proof.violation.write) {
    const auto caller = std::ranges::find_if_not(write->call_stack, &CallFrame::is_runtime_library);
    if (caller != write->call_stack.end()) filter.write_location = to_string(caller->address);
  }
  return filter;
}

Result<std::optional<Filter>> derive_input_filter(Replayer& replayer, Observation observation,
                                                  const Proof& proof) {
  if (proof.canary) return std::nullopt;
  // Only input that crashes can be shortened natively.
  if (observation.trace && !observation.trace->has_data_flow && !proof.challenge.messages.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(challenge, replayer.observe_script(proof.challenge, false));
    observation = std::move(challenge);
  }
  if (!observation.trace) {
    observation = drop_unneeded_messages(replayer, std::move(observation),
                                         get_current_time() + kMinimisationTimeout);
  }
  // The guard would match the filter on other sockets, where the input may be harmless.
  if (!observation.script.layout.empty()) return std::nullopt;
  if (!observation.trace) TOCSIN_RETURN_IF_ERROR(replayer.add_trace(observation));
  if (!observation.trace || !observation.trace->violation || !observation.trace->has_data_flow)
    return std::nullopt;
  Filter filter = derive_filter(*observation.trace, observation.script.messages,
                                observation.trace->violation->type, proof.bug.code_location);
  filter.type = proof.bug.type;
  if (!filter.specific) return std::nullopt;
  for (std::size_t count = 0; count < kSampleCount && filter.can_block; ++count) {
    const ReplayScript sample =
        replace_input(observation.script, generate_matching_input(*filter.specific));
    TOCSIN_ASSIGN_OR_RETURN(outcome, replayer.replay_script(sample));
    const bool shows_violation = outcome.signal_number != 0 || !outcome.exec_calls.empty();
    // Random code or a random nearby target can do anything, so such a sample contradicts nothing.
    const bool is_predictable =
        proof.violation.type != ViolationType::CodeExecution && !observation.candidates.empty() &&
        (observation.outcome.signal_number != 0 || !observation.outcome.exec_calls.empty());
    if (is_predictable && !shows_violation) return std::nullopt;
  }
  return filter;
}

}  // namespace tocsin
