#include "verifier/verifier.h"

#include <algorithm>

#include "alert/listener_assignments.h"
#include "common/socket_index.h"
#include "sandbox/opaque_replica_spec.h"
#include "verifier/effect_proof.h"
#include "verifier/late_violation.h"
#include "verifier/redaction.h"
#include "verifier/substitute_dependency.h"

namespace tocsin {
namespace {

std::string describe_refutation(const Observation& observation) {
  if (observation.is_refused_by_helper) return "a helper program prevents the violation";
  if (!observation.candidates.empty()) {
    const Bug& bug = observation.candidates.front().bug;
    return fmt::format("no challenge for the given type and location proves the candidate {} at {}",
                       to_string(bug.type), bug.code_location);
  }
  if (observation.outcome.end == ReplayEnd::Completed) return "the input commits no violation";
  return fmt::format("the input commits no violation (replay outcome: {})",
                     to_string(observation.outcome.end));
}

std::string describe_proof(const Proof& proof) {
  return fmt::format("{} at {}{}", to_string(proof.bug.type), proof.bug.code_location,
                     proof.gap ? ", contained: " + describe_gap(*proof.gap) : "");
}

// Turns a refutation into Unverifiable unless its replays had all that they asked for.
Result<> audit_refutation(Replayer& replayer, const ReplayScript& script,
                          Verification& verification) {
  const ReplayOutcome& outcome = verification.observation.outcome;
  const ReplayStatistics& statistics = replayer.get_statistics();
  std::optional<ReplicaGap> gap = verification.result.gap;
  // The violation may lie just beyond the limit, or behind a sleep that only a challenge starts.
  if (statistics.has_reached_replica_limit ||
      (replayer.is_check() && statistics.has_skipped_sleep && !outcome.has_skipped_sleep)) {
    gap = {ResourceKind::Limit, outcome.detail};
  } else {
    // The day that passes for an older timer runs the service's own jobs, whose files do not count.
    const bool was_advancing_clocks = replayer.is_advancing_clocks();
    if (outcome.has_skipped_sleep) replayer.advance_clocks(true);
    Result<ReplayAudit> audit = replayer.get_backend().audit_replay(script);
    replayer.advance_clocks(was_advancing_clocks);
    TOCSIN_RETURN_IF_ERROR(audit);
    verification.audit = std::move(*audit);
  }
  if (!gap && outcome.lacks_socket) gap = {ResourceKind::File, "the socket that the alert names"};
  if (!gap) gap = find_used_substitute(outcome);
  if (!gap) gap = verification.audit.gap;
  if (gap) verification.result = make_unverifiable_result(std::move(*gap));
  return {};
}

Result<Verification> verify_script(Replayer& replayer, const ReplayScript& script,
                                   const ProofRequest& request, const KnownBugs& known_bugs,
                                   bool has_restored_secrets, bool tries_other_sockets = false) {
  const bool inspects_heap = request.claim.accepts_type(ViolationType::BufferOverflow);
  TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_script(script, inspects_heap));
  observation.has_restored_secrets = has_restored_secrets;
  TOCSIN_ASSIGN_OR_RETURN(proof, prove_violation(replayer, observation, request, known_bugs));
  if (!proof && !has_restored_secrets && request.claim.type == ViolationType::FunctionArgument &&
      observation.candidates.empty() && !has_claimed_argument(observation, request.claim.range) &&
      observation.outcome.end == ReplayEnd::Completed) {
    TOCSIN_ASSIGN_OR_RETURN(other_proof, prove_checked_program(replayer, script, observation,
                                                               request.claim, known_bugs));
    proof = std::move(other_proof);
  }
  if (!proof && request.claim.type) {
    TOCSIN_ASSIGN_OR_RETURN(
        other_proof, prove_with_real_helpers(replayer, script, observation, request, known_bugs));
    proof = std::move(other_proof);
  }
  if (!proof) {
    TOCSIN_ASSIGN_OR_RETURN(
        other_proof, prove_behind_timers(replayer, script, observation, request, known_bugs));
    proof = std::move(other_proof);
  }
  if (!proof && tries_other_sockets) {
    TOCSIN_ASSIGN_OR_RETURN(other_proof,
                            prove_on_other_sockets(replayer, script, observation, known_bugs));
    proof = std::move(other_proof);
  }
  CheckResult result{.verdict = Verdict::Refuted, .description = describe_refutation(observation)};
  if (proof) {
    result = {Verdict::Verified, proof->bug, describe_proof(*proof), proof->gap};
  } else if (observation.gap) {
    result = make_unverifiable_result(*observation.gap);
  } else if (observation.outcome.end == ReplayEnd::LimitExceeded) {
    result = make_unverifiable_result({ResourceKind::Limit, observation.outcome.detail});
  }
  result.is_hardening_abort = proof && observation.outcome.end == ReplayEnd::HardeningAbort;
  return Verification{std::move(result), std::move(proof), std::move(observation)};
}

// A first socket that is IPv6-only raises the socket_index of each IPv4 socket by one, and an alert
// does not say whether its origin has one. Converts `script` from an origin that differs in that.
ReplayScript shift_socket_indices(ReplayScript script, bool has_leading_ipv6_socket) {
  script.layout.routes.resize(script.messages.size());
  for (MessageRoute& route : script.layout.routes) {
    if (route.socket_index >= kFirstIpv6SocketIndex) continue;
    if (has_leading_ipv6_socket) {
      ++route.socket_index;
    } else if (route.socket_index > 0) {
      --route.socket_index;
    }
  }
  normalise_routes(script.layout.routes);
  return script;
}

Result<Verification> verify_on_listeners(Replayer& replayer, const ReplayScript& script,
                                         const ProofRequest& request, const KnownBugs& known_bugs,
                                         bool has_restored_secrets) {
  Result<Verification> verification =
      verify_script(replayer, script, request, known_bugs, has_restored_secrets);
  if (!verification || verification->proof) return verification;
  const bool has_leading_ipv6_socket = verification->observation.outcome.has_leading_ipv6_socket;
  if (has_leading_ipv6_socket ||
      std::ranges::any_of(script.layout.routes, &MessageRoute::socket_index)) {
    Result<Verification> shifted =
        verify_script(replayer, shift_socket_indices(script, has_leading_ipv6_socket), request,
                      known_bugs, has_restored_secrets);
    if (!shifted || shifted->proof) return shifted;
  }
  TOCSIN_RETURN_IF_ERROR(audit_refutation(replayer, script, *verification));
  return verification;
}

// A refutation holds only if it does on every listener. Neither argument has a proof.
void merge_verification(Verification& merged, const Verification& other) {
  if (!merged.result.gap && other.result.gap) merged.result = other.result;
  for (const auto member : {&ReplayAudit::unknown_paths, &ReplayAudit::library_paths}) {
    std::vector<std::string>& paths = merged.audit.*member;
    for (const std::string& path : other.audit.*member) {
      if (std::ranges::count(paths, path) != 0) continue;
      if (paths.size() < kMaxReportedPathCount) {
        paths.push_back(path);
      } else if (!merged.result.gap) {
        merged.result = make_unverifiable_result({ResourceKind::File, path});
      }
    }
  }
}

Result<Verification> verify_filled_alert(Replayer& replayer, const Alert& alert,
                                         ClaimMatching matching, TracingPolicy tracing,
                                         const KnownBugs& known_bugs, bool has_restored_secrets) {
  const ProofRequest request{
      .claim = {alert.type, to_input_range(alert.messages, alert.location), matching},
      .tracing = tracing,
      .follows_any_timer = true};
  const ListenerAssignments assignments = list_listener_assignments(
      alert.layout, replayer.get_backend().get_settings().count_listeners());
  std::optional<Verification> merged;
  Result<> status;  // A port that hangs must not hide the proof on another.
  for (const ListenerIndices& indices : assignments.entries) {
    if (merged || !status) {
      replayer.reset_assumptions();
      replayer.get_backend().audit_next_replay();
    }
    Result<Verification> verification =
        verify_on_listeners(replayer, assign_listeners(to_script(alert), indices), request,
                            known_bugs, has_restored_secrets);
    if (!verification) {
      status = forward_error(verification);
    } else if (verification->proof) {
      verification->result.listener_indices = indices;
      return verification;
    } else if (merged) {
      merge_verification(*merged, *verification);
    } else {
      merged = std::move(*verification);
    }
  }
  TOCSIN_RETURN_IF_ERROR(status);
  if (!assignments.is_complete && !merged.value().result.gap) {
    merged.value().result = make_unverifiable_result(
        {ResourceKind::Limit,
         fmt::format("max_listener_assignment_count={}", kMaxListenerAssignmentCount)});
  }
  return std::move(merged.value());
}

}  // namespace

Result<Verification> verify_alert(Replayer& replayer, const Alert& alert, ClaimMatching matching,
                                  TracingPolicy tracing, const KnownBugs& known_bugs) {
  if (auto gap = find_unobserved_effect(replayer.get_backend(), alert.type))
    return Verification{make_unverifiable_result(std::move(*gap))};
  const FilledAlert filled = fill_alert(replayer.get_backend(), alert);
  Result<Verification> verification = verify_filled_alert(replayer, filled.alert, matching, tracing,
                                                          known_bugs, filled.has_placeholders);
  if (!verification || !filled.has_placeholders) return verification;
  // Status and the event log show a gap, and a forger could make a password its name.
  CheckResult& result = verification->result;
  if (result.gap) result.gap->name = kWithheldGapName;
  if (verification->proof) {
    verification->proof->gap = result.gap;
    verification->proof->has_placeholders = true;
    result.description = describe_proof(*verification->proof);
  }
  if (result.verdict == Verdict::Verified) return verification;
  if (!filled.is_certain) result.gap = {ResourceKind::Login, "the password of a placeholder"};
  if (result.gap) result = make_unverifiable_result(*result.gap);
  return verification;
}

Result<Verification> classify_script(Replayer& replayer, const ReplayScript& script,
                                     const ProofRequest& request, const KnownBugs& known_bugs,
                                     bool tries_other_sockets) {
  TOCSIN_ASSIGN_OR_RETURN(verification,
                          verify_script(replayer, script, request, known_bugs,
                                        /*has_restored_secrets=*/false, tries_other_sockets));
  // A violation may follow a sleep, so screening must not pass the request.
  const std::optional<ReplicaGap>& gap = verification.observation.gap;
  if (!verification.proof && gap && gap->kind == ResourceKind::Limit)
    return make_error("{}", describe_gap(*gap));
  return verification;
}

}  // namespace tocsin
