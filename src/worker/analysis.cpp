#include "worker/analysis.h"

#include <algorithm>
#include <set>

#include "platform/clock.h"
#include "verifier/divergence.h"
#include "verifier/encoding_models.h"
#include "verifier/late_violation.h"
#include "verifier/minimal_proof.h"
#include "verifier/minimiser.h"
#include "verifier/redaction.h"
#include "verifier/substitute_dependency.h"

namespace tocsin {
namespace {

// Each run with real helpers costs a new replica.
constexpr std::size_t kMaxHelperAttemptCount = 4;
constexpr std::size_t kMaxAuditCount = 2;
constexpr int kUserAddressBits = 47;

bool is_unanswered(const ReplayScript& script) {
  return script.recorded_replies.empty() || script.recorded_replies.back().empty();
}

class CandidateAnalysis {
 public:
  CandidateAnalysis(Replayer& replayer, const AnalysisRequest& request, const KnownBugs& known_bugs,
                    Duration minimisation_timeout)
      : replayer_(replayer),
        request_(request),
        known_bugs_(known_bugs),
        minimisation_timeout_(minimisation_timeout) {}

  Result<> analyse_candidate(std::size_t index, AnalysisResult& result) {
    replayer_.reset_assumptions();
    TOCSIN_ASSIGN_OR_RETURN(
        observation, replayer_.observe_script(request_.candidates[index], /*inspects_heap=*/true));
    const std::set<Bytes> signatures = list_unexplained_signatures(observation, result);
    // Only a trace shows that client bytes in an unknown encoding have named a program.
    const bool needs_trace = request_.traces_harmless_runs || !signatures.empty();
    MinimalProof minimal = try_minimal_proof(request_.candidates[index], observation);
    const ProofRequest proof_request{
        .tracing = needs_trace ? TracingPolicy::WhenUnproven : TracingPolicy::WhenUndecided,
        .is_confirmed_live = is_confirmed_live(request_.candidates[index], observation)};
    TOCSIN_ASSIGN_OR_RETURN(proof, minimal.reduced ? minimal.reduced->proof
                                                   : prove_violation(replayer_, observation,
                                                                     proof_request, known_bugs_));
    if (!proof) minimal = {};
    if (!proof && lacks_named_program(observation)) {
      TOCSIN_ASSIGN_OR_RETURN(
          other_proof, prove_checked_program(replayer_, request_.candidates[index], observation, {},
                                             known_bugs_));
      proof = std::move(other_proof);
    }
    const bool has_skipped_helper =
        std::ranges::any_of(observation.outcome.exec_calls, &ObservedExec::is_skipped);
    const bool may_hide_crash = has_skipped_helper && is_unanswered(request_.candidates[index]);
    if (!proof && has_skipped_helper && helper_attempt_count_ < kMaxHelperAttemptCount &&
        (request_.follows_crash ? may_hide_crash : lacks_named_program(observation))) {
      ++helper_attempt_count_;
      TOCSIN_ASSIGN_OR_RETURN(
          other_proof, prove_with_real_helpers(replayer_, request_.candidates[index], observation,
                                               {}, known_bugs_));
      proof = std::move(other_proof);
    }
    if (!proof && request_.traces_harmless_runs) {
      TOCSIN_ASSIGN_OR_RETURN(other_proof,
                              prove_late_violation(request_.candidates[index], observation));
      proof = std::move(other_proof);
    }
    const bool is_confirmed = is_confirmed_live(request_.candidates[index], observation);
    if (proof && is_confirmed) proof->gap.reset();
    const bool is_refused =
        proof && was_refused_live(request_.candidates[index], observation, *proof);
    const bool awaits_crash =
        !proof && may_hide_crash && request_.executed_programs && !request_.follows_crash;
    if (is_refused || awaits_crash) result.unconfirmed_indices.push_back(index);
    if (is_refused) return {};
    // Only an earlier request of the session may have needed the helper or the stub.
    if (observation.gap && observation.script.messages.size() > 1) {
      Observation shortened = drop_unneeded_messages(replayer_, observation,
                                                     get_current_time() + minimisation_timeout_);
      TOCSIN_ASSIGN_OR_RETURN(other_proof, prove_violation(replayer_, shortened, {}, known_bugs_));
      if (other_proof && !was_refused_live(request_.candidates[index], observation, *other_proof)) {
        proof = std::move(other_proof);
        observation = std::move(shortened);
        minimal = {};
      }
    }
    if (!proof) {
      record_unproven_candidate(index, observation, signatures, result);
      return {};
    }
    ++result.explained_event_count;
    if (known_bugs_.contains(proof->bug)) {
      result.known_bug_matches.push_back({proof->bug, index});
    } else {
      if (minimal.reduced) observation = std::move(minimal.reduced->observation);
      result.finding = adopt_proof({std::move(observation), std::move(*proof)}, is_confirmed,
                                   minimal.reduced || minimal.is_input_minimal);
      result.finding->candidate_index = index;
    }
    return {};
  }

  [[nodiscard]] std::optional<Proof> take_proof() { return std::move(proof_); }
  [[nodiscard]] ReplayScript take_proven_script() { return std::move(proven_script_); }

 private:
  // The first alert is urgent. Later ones are mostly variants, for which no trial is needed.
  MinimalProof try_minimal_proof(const ReplayScript& recorded, const Observation& observation) {
    if (!known_bugs_.empty() || !is_confirmed_live(recorded, observation) ||
        !has_evident_violation(observation))
      return {};
    MinimalProof minimal =
        prove_minimal_input(replayer_, observation, {}, known_bugs_, minimisation_timeout_);
    if (minimal.reduced && !has_same_bug(observation, minimal.reduced->proof)) return {};
    return minimal;
  }

  // A reduced input can end alike in another bug: a return to a canonical address faults at its
  // target, whichever function has returned.
  bool has_same_bug(Observation observation, const Proof& proof) {
    const bool is_named =
        observation.outcome.code_location == proof.bug.code_location ||
        std::ranges::count(observation.candidates, proof.bug, &CandidateViolation::bug) != 0;
    if (is_named) return true;
    // A watch needs one run, and a challenge two.
    const Claim claim{.type = proof.violation.write ? ViolationType::BufferOverflow
                                                    : proof.violation.type};
    const Result<std::optional<Proof>> original =
        prove_violation(replayer_, observation,
                        {claim, TracingPolicy::Never, /*is_confirmed_live=*/true}, known_bugs_);
    return original && *original && (*original)->bug == proof.bug;
  }

  // For a session in which a classification has found a violation.
  Result<std::optional<Proof>> prove_late_violation(const ReplayScript& script,
                                                    Observation& observation) {
    auto proof = prove_behind_timers(replayer_, script, observation, {.follows_any_timer = true},
                                     known_bugs_);
    if (!proof || *proof || !request_.follows_crash) return proof;
    return prove_on_other_sockets(replayer_, script, observation, known_bugs_);
  }

  void record_unproven_candidate(std::size_t index, const Observation& observation,
                                 const std::set<Bytes>& signatures, AnalysisResult& result) {
    if (hides_live_program(observation)) audit_candidate(index, observation, result);
    result.permitted_exec_signatures.insert(result.permitted_exec_signatures.end(),
                                            signatures.begin(), signatures.end());
    result.explained_event_count += signatures.size();
    result.has_reproduced_crash |= observation.outcome.signal_number != 0;
  }

  Finding adopt_proof(ProvenInput input, bool is_confirmed, bool is_minimal) {
    const bool is_contained = input.proof.gap.has_value();
    if (!is_minimal || input.proof.is_traced) input = minimise_input(std::move(input));
    Finding finding = make_finding(input.observation, proof_.emplace(std::move(input.proof)));
    if (is_contained) finding.gap = proof_->gap;
    proof_->is_confirmed_live = is_confirmed;
    return finding;
  }

  // Whether the live service has crashed without a reply or after the replica's, or has run the
  // candidate's program.
  [[nodiscard]] bool is_confirmed_live(const ReplayScript& recorded,
                                       const Observation& observation) const {
    if (observation.outcome.signal_number != 0 || !observation.outcome.damaged_slots.empty()) {
      return request_.follows_crash && !has_other_last_reply(recorded, observation.outcome);
    }
    return request_.executed_programs &&
           std::ranges::any_of(observation.candidates, [&](const CandidateViolation& candidate) {
             return candidate.is_injected &&
                    request_.executed_programs->contains(
                        mark_as_later_command(candidate.original_file_name));
           });
  }

  // Whether the input names a program that the live service has run, and the replica has not.
  [[nodiscard]] bool lacks_named_program(const Observation& observation) const {
    if (!request_.executed_programs || observation.outcome.end != ReplayEnd::Completed)
      return false;
    std::set<Bytes> names = *request_.executed_programs;
    for (const ObservedExec& call : observation.outcome.exec_calls) {
      for (const SourceText& name : find_program_names(call.path, call.arguments))
        names.erase(name.text.substr(name.text.rfind('/') + 1));
    }
    return std::ranges::any_of(names, [&](const Bytes& name) {
      return !name.empty() && !name.starts_with('/') &&
             contains_encoded_name(observation.input, name);
    });
  }

  // Whether the replay may have stopped short of a new live call whose program the input names.
  [[nodiscard]] bool hides_live_program(const Observation& observation) const {
    if (request_.exec_signatures.empty() || !lacks_named_program(observation)) return false;
    return observation.divergence ||
           std::ranges::any_of(*request_.executed_programs, [&](const Bytes& name) {
             return request_.executed_programs->contains(mark_as_later_command(name)) &&
                    contains_encoded_name(observation.input, name);
           });
  }

  void audit_candidate(std::size_t index, const Observation& observation, AnalysisResult& result) {
    if (result.audit.gap || !result.audit.unknown_paths.empty() || ++audit_count_ > kMaxAuditCount)
      return;
    result.audit =
        replayer_.get_backend().audit_replay(request_.candidates[index]).value_or(ReplayAudit());
    if (auto gap = find_used_substitute(observation.outcome)) result.audit.gap = std::move(gap);
  }

  // Whether a proof that depends on a substitute must wait for the live service. It need not if the
  // input has yet to reach the service, or if the violation could succeed there without an event.
  [[nodiscard]] bool awaits_confirmation(const Observation& observation, const Proof& proof) const {
    if (!proof.gap || proof.canary) return false;
    if (known_bugs_.contains(proof.bug) || !request_.traces_harmless_runs) return true;
    const ReplayOutcome& outcome = observation.outcome;
    const bool has_invalid_target =
        outcome.transfer && outcome.transfer->target >> kUserAddressBits != 0;
    const bool is_silent =
        !proof.program &&
        (outcome.signal_number == 0 || (!proof.challenge.messages.empty() && !has_invalid_target));
    return request_.follows_crash || (request_.executed_programs && !is_silent);
  }

  // Whether the live service has stopped the session before the violation, or has yet to reach it.
  bool was_refused_live(const ReplayScript& recorded, const Observation& observation,
                        const Proof& proof) {
    if (awaits_confirmation(observation, proof)) return true;
    if (!request_.executed_programs || recorded.recorded_replies.empty()) return false;
    const ScriptLayout& layout = observation.script.layout;
    const auto is_login = [](const auto& entry) { return entry.login_number != 0; };
    const bool has_replaced_login = std::ranges::any_of(layout.routes, is_login) ||
                                    std::ranges::any_of(layout.bindings, is_login);
    if (proof.program) {
      const Bytes& name = proof.program->original_file_name;
      return (observation.divergence || has_replaced_login || !proof.skipped_calls.empty()) &&
             !request_.executed_programs->contains(
                 proof.program->is_injected ? mark_as_later_command(name) : name);
    }
    if (!has_replaced_login || !observation.divergence || recorded.recorded_replies.back().empty())
      return false;
    // A replica refuses the client's own login. The live service has too, if it answered alike.
    const auto outcome =
        replayer_.replay_script({recorded.messages, recorded.layout}, {.inspects_heap = true});
    return outcome && outcome->damaged_slots.empty() && !describe_divergence(recorded, *outcome);
  }

  [[nodiscard]] std::set<Bytes> list_unexplained_signatures(const Observation& observation,
                                                            const AnalysisResult& result) const {
    std::set<Bytes> signatures;
    for (const ObservedExec& call : observation.outcome.exec_calls) {
      Bytes signature = get_exec_signature(call.path, call.arguments);
      if (std::ranges::count(request_.exec_signatures, signature) > 0 &&
          std::ranges::count(result.permitted_exec_signatures, signature) == 0) {
        signatures.insert(std::move(signature));
      }
    }
    return signatures;
  }

  ProvenInput minimise_input(ProvenInput input) {
    // The challenge crashes, so peers need no trace for it, and it has no working target.
    if (input.proof.is_traced && !input.proof.challenge.messages.empty()) {
      if (auto challenge = replayer_.observe_script(input.proof.challenge, false)) {
        auto proven =
            prove_changed_input(replayer_, std::move(*challenge), {}, input.proof, known_bugs_);
        if (proven && *proven) input = std::move(**proven);
      }
    }
    input = prove_minimal_input(replayer_, input.observation, input.proof, known_bugs_,
                                minimisation_timeout_)
                .reduced.value_or(std::move(input));
    if (!input.proof.is_traced) return input;
    // Such a location makes peers trace the alert too.
    InputRange& range = input.proof.range;
    range.end = std::min(range.begin + kMaxPartialTargetBytes, input.observation.input.size());
    return input;
  }

  Finding make_finding(const Observation& observation, const Proof& proof) {
    const ReplayScript& script = observation.script;
    const Alert alert{.type = proof.violation.type,
                      .messages = script.messages,
                      .location = to_input_location(script.messages, proof.range),
                      .layout = script.layout};
    const bool has_untried_values = replayer_.has_untried_values();
    auto [redacted, may_hold_credential] =
        redact_alert(replayer_, alert, proof.bug, observation.outcome.effects, known_bugs_);
    proven_script_ = to_script(alert);
    return {.alert = std::move(redacted),
            .bug = proof.bug,
            .may_hold_credential = may_hold_credential || has_untried_values};
  }

  Replayer& replayer_;
  const AnalysisRequest& request_;
  const KnownBugs& known_bugs_;
  Duration minimisation_timeout_;
  std::optional<Proof> proof_;
  ReplayScript proven_script_;
  std::size_t helper_attempt_count_ = 0;
  std::size_t audit_count_ = 0;
};

}  // namespace

ProvenAnalysis analyse_candidates(Replayer& replayer, const AnalysisRequest& request,
                                  const KnownBugs& known_bugs, Duration minimisation_timeout) {
  CandidateAnalysis analysis(replayer, request, known_bugs, minimisation_timeout);
  AnalysisResult result;
  for (std::size_t index = 0; index < request.candidates.size() && !result.finding &&
                              result.explained_event_count < request.event_count;
       ++index) {
    // An inconclusive candidate, such as one that hangs, must not hide the later ones.
    if (const Result<> status = analysis.analyse_candidate(index, result); !status) {
      result.error = status.error().message;
    } else if (result.error.empty()) {
      result.examined_count = index + 1;
    }
  }
  if (result.finding || result.explained_event_count >= request.event_count) result.error.clear();
  return {std::move(result), analysis.take_proof(), analysis.take_proven_script()};
}

}  // namespace tocsin
