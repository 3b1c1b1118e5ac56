#include "verifier/verifier.h"

#include <algorithm>

#include "derivation/derivation.h"
#include "verifier/prover.h"

namespace tocsin {
namespace {

CheckResult make_verified_result(const Bug& bug) {
  return {Verdict::Verified, bug, fmt::format("{} at {}", to_string(bug.type), bug.site)};
}

CheckResult make_refuted_result(const Observation& observation) {
  CheckResult result{.verdict = Verdict::Refuted};
  if (!observation.suspects.empty()) {
    const Bug& bug = observation.suspects.front().bug;
    result.description =
        fmt::format("no challenge for the given type and location proves the suspected {} at {}",
                    to_string(bug.type), bug.site);
  } else if (observation.native_outcome) {
    result.description = fmt::format("the input commits no violation (replay outcome: {})",
                                     to_string(observation.native_outcome->end));
  } else {
    result.description = "the input commits no violation";
  }
  return result;
}

bool has_crashed(const ReplayOutcome& outcome) { return outcome.signal_number != 0; }

// Covers the inputs that no challenge can: those that control too few bits of the target or code,
// and those that crash between the overwrite and the control transfer.
Result<std::optional<Bug>> find_overwritten_target(Replayer& replayer,
                                                   const Observation& observation) {
  if (!observation.trace) return std::nullopt;
  const Trace& trace = *observation.trace;
  Bug bug;
  if (trace.violation && !trace.violation->sink_bytes.empty()) {
    bug = {trace.violation->type, trace.violation->site};
    if (bug.type == ViolationType::ExecutionControl &&
        trace.violation->transfer_kind == BranchKind::Return) {
      return bug;
    }
  } else if (trace.end == TraceEnd::Crash && trace.corrupting_write) {
    bug.site = describe_location(trace, trace.corrupting_write->caller);
  } else {
    return std::nullopt;
  }
  if (observation.native_outcome) {
    return has_crashed(*observation.native_outcome) ? std::optional(bug) : std::nullopt;
  }
  TOCSIN_ASSIGN_OR_RETURN(outcome, replayer.replay_session(observation.session));
  return has_crashed(outcome) ? std::optional(bug) : std::nullopt;
}

// A crash or a suspect may stem from the history, so the history is then traced too.
Result<Observation> observe_new_input(Replayer& replayer, const Session& session,
                                      std::size_t history_bytes) {
  const TraceWindow window = choose_first_window(history_bytes);
  TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_session(session, window));
  const bool is_suspicious =
      !observation.suspects.empty() ||
      (observation.native_outcome && has_crashed(*observation.native_outcome));
  if (window.begin_offset > 0 && is_suspicious && observation.trace &&
      !observation.trace->violation) {
    return replayer.observe_session(session);
  }
  return observation;
}

}  // namespace

Result<Verification> verify_alert(Replayer& replayer, const Alert& alert, ClaimMatching matching) {
  TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_session(alert.messages));
  const Claim claim{alert.type, to_input_range(alert.messages, alert.location), matching};
  TOCSIN_ASSIGN_OR_RETURN(proof, prove_violation(replayer, observation, claim));
  CheckResult result = proof ? make_verified_result(proof->bug) : make_refuted_result(observation);
  return Verification{std::move(result), std::move(observation)};
}

Result<Judgement> judge_session(Replayer& replayer, const Session& session,
                                std::span<const Bug> known_bugs, std::size_t history_bytes) {
  TOCSIN_ASSIGN_OR_RETURN(observation, observe_new_input(replayer, session, history_bytes));
  if (reaches_known_bug(observation, known_bugs)) {
    return Judgement{.result = make_verified_result(observation.suspects.front().bug)};
  }
  TOCSIN_ASSIGN_OR_RETURN(proof, prove_violation(replayer, observation));
  if (proof) {
    return Judgement{.result = make_verified_result(proof->bug), .has_challenge_proof = true};
  }
  TOCSIN_ASSIGN_OR_RETURN(bug, find_overwritten_target(replayer, observation));
  if (bug) return Judgement{.result = make_verified_result(*bug)};
  return Judgement{.result = make_refuted_result(observation),
                   .has_ended_early = observation.count_consumed_messages() < session.size()};
}

bool reaches_known_bug(const Observation& observation, std::span<const Bug> known_bugs) {
  return !observation.suspects.empty() && observation.suspects.front().condition_count &&
         std::ranges::find(known_bugs, observation.suspects.front().bug) != known_bugs.end();
}

Filter derive_observed_filter(const Observation& observation, const Bug& bug) {
  return observation.is_traced_from_start()
             ? derive_filter(*observation.trace, observation.session, bug.type, bug.site)
             : make_exact_match_filter(bug.type, bug.site, observation.session);
}

}  // namespace tocsin
