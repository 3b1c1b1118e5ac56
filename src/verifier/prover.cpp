#include "verifier/prover.h"

#include <algorithm>
#include <span>

#include "verifier/challenger.h"
#include "verifier/effect_proof.h"
#include "verifier/encoding_models.h"
#include "verifier/substitute_dependency.h"

namespace tocsin {
namespace {

// Where the buffer overflow proof is likely to succeed, further guesses would only delay the alert.
constexpr std::size_t kMaxChallengeRunCountBeforeWatch = 4;
constexpr std::size_t kMaxPerturbedBytes = 64;

using OptionalProof = Result<std::optional<Proof>>;

bool is_final(const OptionalProof& proof) { return !proof || *proof; }

bool has_visible_damage(const ReplayOutcome& outcome) {
  return !outcome.damaged_slots.empty() && !outcome.damaged_slots.front().is_guess;
}

void make_thorough(SlotWatch& watch) {
  watch.includes_system_calls = true;
  if (!watch.is_relative_to_entry) watch.owner_entries.clear();
}

bool is_hijack(const ReplayOutcome& outcome) {
  return outcome.end == ReplayEnd::BadControlTransfer || outcome.end == ReplayEnd::Trap;
}

class Prover {
 public:
  Prover(Replayer& replayer, Observation& observation, const ProofRequest& request,
         const KnownBugs& known_bugs)
      : replayer_(replayer),
        observation_(observation),
        claim_(request.claim),
        tracing_(request.tracing),
        known_bugs_(known_bugs) {}

  OptionalProof find_proof() {
    const ReplayOutcome& outcome = observation_.outcome;
    if (outcome.end == ReplayEnd::HardeningAbort &&
        claim_.accepts_type(ViolationType::BufferOverflow)) {
      return make_proof({ViolationType::BufferOverflow, outcome.code_location}, outcome);
    }
    // An effect is the cause of the programs that its payload runs.
    if (OptionalProof proof = prove_effect(replayer_, observation_, claim_); is_final(proof))
      return proof;
    // The claimed proof is tried first.
    std::array steps = {&Prover::prove_by_challenge, &Prover::prove_damage_by_watch,
                        &Prover::prove_silent_hijack, &Prover::prove_with_trace};
    if (claim_.type == ViolationType::BufferOverflow) std::swap(steps[0], steps[1]);
    for (const auto step : steps) {
      if (OptionalProof proof = (this->*step)(); is_final(proof)) return proof;
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] Proof make_proof(const Bug& use, const ReplayOutcome& outcome,
                                 const std::optional<ChosenProgram>& program = {}) const {
    Violation violation{.type = use.type};
    if (program) {
      violation.call_stack = program->call.call_stack;
    } else if (outcome.end == ReplayEnd::HardeningAbort || is_hijack(outcome)) {
      violation.branch = outcome.branch;
      violation.call_stack = outcome.call_stack;
      if (outcome.transfer || outcome.branch.is_known()) {
        violation.branch_kind = outcome.transfer ? outcome.transfer->kind : BranchKind::Call;
      }
    }
    if (outcome.write) {
      violation.write = outcome.write->write;
      // After a tail call, the return that faults belongs to another function.
      const std::vector<CodeAddress>& returns = outcome.write->owner_returns;
      if (violation.branch_kind == BranchKind::Return &&
          std::ranges::count(returns, violation.branch) == 0) {
        violation.branch = returns.size() == 1 ? returns.front() : CodeAddress();
      }
    }
    BugIdentity identity =
        identify_bug(use, violation, outcome.write, known_bugs_, replayer_.get_backend());
    const bool has_ended_at_violation =
        outcome.signal_number != 0 && use.type != ViolationType::FunctionArgument;
    std::vector<ObservedExec> skipped_calls;
    std::ranges::copy_if(std::span(outcome.exec_calls)
                             .first(program ? program->call_index : outcome.exec_calls.size()),
                         std::back_inserter(skipped_calls), &ObservedExec::is_skipped);
    return {.bug = std::move(identity.bug),
            .violation = std::move(violation),
            .depends_on_end_of_input = has_ended_at_violation && outcome.has_sent_end_of_input,
            .filter_slot = outcome.filter_slot,
            .program = program,
            .skipped_calls = std::move(skipped_calls),
            .alias_ids = std::move(identity.alias_ids)};
  }

  // Returns the outcome of the first watch that finds a write.
  Result<std::optional<ReplayOutcome>> watch_slots(const ReplayScript& script,
                                                   std::span<const SlotWatch> watches,
                                                   bool requires_contiguous_write) {
    for (SlotWatch watch : watches) {
      if (watch.is_guess && !requires_contiguous_write) break;
      for (const bool is_thorough : {false, true}) {
        if (watch.is_guess && !is_thorough) continue;
        if (is_thorough) make_thorough(watch);
        TOCSIN_ASSIGN_OR_RETURN(outcome, replayer_.replay_script(script, {.watch = watch}));
        if (outcome.write && (outcome.write->is_contiguous || !requires_contiguous_write)) {
          successful_watch_ = watch;
          return outcome;
        }
      }
    }
    return std::nullopt;
  }

  // The unmodified input must make the write.
  OptionalProof prove_by_watch(std::span<const SlotWatch> watches, ViolationType type) {
    if (!claim_.accepts_type(type)) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(
        outcome, watch_slots(observation_.script, watches, type == ViolationType::BufferOverflow));
    if (!outcome) return std::nullopt;
    Proof proof = make_proof({type, std::string(kUnknownCodeLocation)}, *outcome);
    proof.watch = successful_watch_;
    return proof;
  }

  OptionalProof prove_damage_by_watch() {
    return prove_by_watch(observation_.outcome.damaged_slots, ViolationType::BufferOverflow);
  }

  OptionalProof prove_by_challenge() {
    const bool can_watch = !observation_.trace && has_visible_damage(observation_.outcome) &&
                           claim_.accepts_type(ViolationType::BufferOverflow);
    TOCSIN_ASSIGN_OR_RETURN(
        challenge,
        challenge_candidates(replayer_, observation_, claim_,
                             can_watch ? kMaxChallengeRunCountBeforeWatch : kMaxChallengeRunCount));
    if (!challenge) return std::nullopt;
    ReplayOutcome outcome =
        challenge->outcome ? std::move(*challenge->outcome) : describe_traced_branch();
    if (!outcome.write && challenge->bug.type != ViolationType::FunctionArgument) {
      TOCSIN_ASSIGN_OR_RETURN(watched,
                              watch_slots(challenge->script, outcome.damaged_slots, false));
      if (watched) outcome.write = std::move(watched->write);
    }
    // Without call frame information, only a trace tells a return to a canonical address from
    // another.
    if (!outcome.write && challenge->bug.code_location == kUnknownCodeLocation &&
        tracing_ != TracingPolicy::Never) {
      TOCSIN_ASSIGN_OR_RETURN(is_traced, replayer_.add_trace(observation_));
      if (is_traced && observation_.trace->violation)
        challenge->bug.code_location = observation_.trace->violation->code_location;
    }
    Proof proof = make_proof(challenge->bug, outcome, challenge->program);
    proof.range = challenge->range;
    proof.challenge = std::move(challenge->script);
    return proof;
  }

  // Stands in for a native outcome where the input controls too few bits to cause a fault.
  [[nodiscard]] ReplayOutcome describe_traced_branch() const {
    const Trace& trace = *observation_.trace;
    const CodeLocation& branch = trace.violation->branch;
    return {.end = ReplayEnd::BadControlTransfer,
            .transfer = BadControlTransfer{trace.violation->transfer_kind},
            .branch = {trace.module_names.at(branch.module_index), branch.offset}};
  }

  // A hijack with a valid target does not crash, but does once the claimed bytes are changed. That
  // run shows which return address to watch in a run of the unmodified input.
  OptionalProof prove_silent_hijack() {
    if (is_hijack(observation_.outcome) || observation_.outcome.end == ReplayEnd::LimitExceeded ||
        !claims_hijack() || claims_invalid_target()) {
      return std::nullopt;
    }
    Bytes input = observation_.input;
    const std::size_t length = std::min(claim_.range.end - claim_.range.begin, kMaxPerturbedBytes);
    for (std::size_t offset = claim_.range.begin;
         offset < std::min(claim_.range.begin + length, input.size()); ++offset) {
      input[offset] = claim_.type == ViolationType::CodeExecution
                          ? kTrapOpcode
                          : generate_similar_character(input[offset]);
    }
    TOCSIN_ASSIGN_OR_RETURN(
        perturbed, replayer_.observe_script(replace_input(observation_.script, input), false));
    has_hijacked_perturbation_ = is_hijack(perturbed.outcome);
    if (!has_hijacked_perturbation_) return std::nullopt;
    const std::vector<SlotWatch>& watches = perturbed.outcome.damaged_slots;
    if (watches.empty()) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(challenge, challenge_candidates(replayer_, perturbed, claim_,
                                                            kMaxChallengeRunCountBeforeWatch));
    TOCSIN_ASSIGN_OR_RETURN(
        proof,
        prove_by_watch(watches, challenge ? challenge->bug.type : ViolationType::BufferOverflow));
    if (proof && challenge) proof->range = challenge->range;
    return proof;
  }

  [[nodiscard]] bool claims_hijack() const {
    return claim_.range.end > claim_.range.begin &&
           (claim_.type == ViolationType::ExecutionControl ||
            claim_.type == ViolationType::CodeExecution);
  }

  // A hijack with such a target would have crashed.
  [[nodiscard]] bool claims_invalid_target() const {
    const auto& code_ranges = replayer_.get_backend().get_profile().code_ranges;
    const ByteView input = observation_.input;
    const ByteView target = input.substr(std::min(claim_.range.begin, input.size()),
                                         claim_.range.end - claim_.range.begin);
    return claim_.type == ViolationType::ExecutionControl && !code_ranges.empty() &&
           std::ranges::none_of(code_ranges, [&](const auto& range) {
             return may_encode_address_in(target, range.first, range.second);
           });
  }

  [[nodiscard]] bool is_undecided() const {
    const ReplayOutcome& outcome = observation_.outcome;
    if (is_hijack(outcome) || has_hijacked_perturbation_) return true;
    const std::size_t claimed_bytes = claim_.range.end - claim_.range.begin;
    if (claim_.type != ViolationType::FunctionArgument)
      return claimed_bytes > 0 && claimed_bytes <= kMaxPartialTargetBytes;
    return !outcome.exec_calls.empty();
  }

  OptionalProof prove_with_trace() {
    const bool claims_effect =
        claim_.type && is_effect_type(*claim_.type) && !is_hijack(observation_.outcome);
    if (tracing_ == TracingPolicy::Never || claims_effect ||
        (tracing_ == TracingPolicy::WhenUndecided && !is_undecided())) {
      return std::nullopt;
    }
    TOCSIN_ASSIGN_OR_RETURN(is_traced, replayer_.add_trace(observation_));
    if (!is_traced) return std::nullopt;
    // An input that overwrites a part of a return address would take many challenges.
    const bool has_partial_target =
        std::ranges::any_of(observation_.candidates, [](const auto& candidate) {
          return candidate.condition_count &&
                 candidate.bug.type == ViolationType::ExecutionControl &&
                 !candidate.sink.at(kSlotBytes / 2).expression;
        });
    OptionalProof proof = std::nullopt;
    if (!has_partial_target) proof = prove_by_challenge();
    if (!is_final(proof))
      proof = prove_by_watch(observation_.trace->diverted_returns, ViolationType::BufferOverflow);
    if (!is_final(proof) && has_partial_target) proof = prove_by_challenge();
    if (proof && *proof) (*proof)->is_traced = true;
    return proof;
  }

  Replayer& replayer_;
  Observation& observation_;
  const Claim& claim_;
  TracingPolicy tracing_;
  const KnownBugs& known_bugs_;
  bool has_hijacked_perturbation_ = false;
  std::optional<SlotWatch> successful_watch_;  // The last one of watch_slots.
};

}  // namespace

Result<std::optional<Proof>> prove_violation(Replayer& replayer, Observation& observation,
                                             const ProofRequest& request,
                                             const KnownBugs& known_bugs) {
  if (request.needs_only_verdict) {
    std::stable_partition(observation.candidates.begin(), observation.candidates.end(),
                          std::mem_fn(&CandidateViolation::is_injected));
  }
  TOCSIN_ASSIGN_OR_RETURN(proof, Prover(replayer, observation, request, known_bugs).find_proof());
  if (!proof || (request.trusts_known_bugs && known_bugs.contains(proof->bug))) return proof;
  return test_substitutes(replayer, observation, std::move(*proof), request.is_confirmed_live);
}

bool has_claimed_argument(const Observation& observation, InputRange range) {
  const ByteView input = observation.input;
  const ByteView claimed =
      input.substr(std::min(range.begin, input.size()), range.end - range.begin);
  return std::ranges::any_of(observation.outcome.exec_calls, [&](const ObservedExec& call) {
    return flatten_exec_call(call.path, call.arguments).find(claimed) != Bytes::npos;
  });
}

Result<std::optional<Proof>> prove_checked_program(Replayer& replayer, const ReplayScript& script,
                                                   Observation& observation, const Claim& claim,
                                                   const KnownBugs& known_bugs) {
  const auto find_proof = [&]() -> OptionalProof {
    TOCSIN_ASSIGN_OR_RETURN(other, replayer.observe_script(script, /*inspects_heap=*/false));
    if (other.candidates.empty()) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(
        proof, prove_violation(replayer, other, {claim, TracingPolicy::Never}, known_bugs));
    // Any other violation may need a file that no host has.
    if (!proof || !proof->program) return std::nullopt;
    observation = std::move(other);
    return proof;
  };
  // realpath and open come last, because they may be for another path of the input, such as an
  // output file.
  for (const auto assumption : {ProgramAssumption::Metadata, ProgramAssumption::MetadataAndLinks,
                                ProgramAssumption::Content}) {
    if (!replayer.get_backend().set_program_assumption(assumption)) break;
    OptionalProof proof = find_proof();
    if (proof && *proof) return proof;
    replayer.get_backend().set_program_assumption(ProgramAssumption::None);
    if (!proof) return proof;
  }
  return std::nullopt;
}

Result<std::optional<Proof>> prove_with_real_helpers(Replayer& replayer, const ReplayScript& script,
                                                     Observation& observation,
                                                     const ProofRequest& request,
                                                     const KnownBugs& known_bugs) {
  if (std::ranges::none_of(observation.outcome.exec_calls, &ObservedExec::is_skipped) ||
      !replayer.select_helpers(make_service_call_selector(replayer.get_call_policy())))
    return std::nullopt;
  bool is_faithful = false;
  const auto find_proof = [&]() -> OptionalProof {
    TOCSIN_ASSIGN_OR_RETURN(other, replayer.observe_script(script, /*inspects_heap=*/true));
    other.has_restored_secrets = observation.has_restored_secrets;
    TOCSIN_ASSIGN_OR_RETURN(
        proof, prove_violation(replayer, other,
                               {request.claim, TracingPolicy::Never, request.is_confirmed_live},
                               known_bugs));
    is_faithful = proof || !other.outcome.has_unknown_helper_result;
    if (is_faithful) observation = std::move(other);
    return proof;
  };
  OptionalProof proof = find_proof();
  if (!is_faithful) replayer.select_helpers({});
  return proof;
}

void complete_violation(Replayer& replayer, const ReplayScript& script, Proof& proof) {
  for (const bool is_thorough : {false, true}) {
    if (proof.violation.write || !proof.filter_slot ||
        proof.violation.type == ViolationType::FunctionArgument)
      return;
    if (is_thorough) make_thorough(*proof.filter_slot);
    const auto outcome = replayer.replay_script(
        proof.challenge.messages.empty() ? script : proof.challenge, {.watch = proof.filter_slot});
    if (outcome && outcome->write) proof.violation.write = outcome->write->write;
  }
}

}  // namespace tocsin
