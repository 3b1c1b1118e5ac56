#include "verifier/late_violation.h"

#include <algorithm>
#include <set>

#include "common/socket_index.h"
#include "verifier/call_review.h"

namespace tocsin {
namespace {

using OptionalProof = Result<std::optional<Proof>>;

// The clock also starts the service's own jobs, whose names the input may contain by coincidence.
Result<bool> runs_new_chosen_program(Replayer& replayer, const Observation& earlier,
                                     const Observation& later) {
  constexpr std::size_t kMaxReviewCount = 8;
  std::set<std::vector<std::string>> known_calls;
  for (const ObservedExec& call : earlier.outcome.exec_calls) known_calls.insert(call.arguments);
  std::set<Bytes> signatures;
  for (const ObservedExec& call : later.outcome.exec_calls) {
    if (known_calls.contains(call.arguments) ||
        !signatures.insert(get_exec_signature(call.path, call.arguments)).second)
      continue;
    if (signatures.size() > kMaxReviewCount) return true;
    TOCSIN_ASSIGN_OR_RETURN(is_chosen, may_have_chosen_program(replayer, later.script, call));
    if (is_chosen) return true;
  }
  return false;
}

// A correct service can fill two adjoining heap slots. If it does so without the timers too, they
// have caused nothing that the watch has not examined.
bool repeats_heap_evidence(const ReplayOutcome& later, const ReplayOutcome& earlier) {
  const auto is_same_slot = [](const SlotWatch& first, const SlotWatch& second) {
    return first.region == SlotWatch::Region::Heap && first.addresses == second.addresses;
  };
  return later.end == ReplayEnd::Completed && !later.transfer &&
         std::ranges::equal(later.damaged_slots, earlier.damaged_slots, is_same_slot);
}

OptionalProof prove_with_advanced_clocks(Replayer& replayer, const ReplayScript& script,
                                         Observation& observation, ProofRequest request,
                                         const KnownBugs& known_bugs) {
  const ReplicaGap gap{ResourceKind::Limit, "the timers of a replay, which expire early"};
  TOCSIN_ASSIGN_OR_RETURN(later, replayer.observe_script(script, /*inspects_heap=*/true));
  later.has_restored_secrets = observation.has_restored_secrets;
  const ReplayOutcome& outcome = later.outcome;
  // A clock that jumps can make a watchdog abort, which is no violation.
  const bool has_damage = outcome.end == ReplayEnd::HardeningAbort ||
                          !outcome.damaged_slots.empty() || outcome.transfer;
  if (has_damage || later.candidates.size() > observation.candidates.size()) {
    request.tracing = TracingPolicy::Never;
    TOCSIN_ASSIGN_OR_RETURN(proof, prove_violation(replayer, later, request, known_bugs));
    if (proof) {
      if (!proof->gap && !request.is_confirmed_live) proof->gap = gap;
      observation = std::move(later);
      return proof;
    }
  }
  TOCSIN_ASSIGN_OR_RETURN(is_chosen, runs_new_chosen_program(replayer, observation, later));
  if ((has_damage && !repeats_heap_evidence(outcome, observation.outcome)) || is_chosen)
    observation.gap = gap;
  if (outcome.end == ReplayEnd::LimitExceeded && request.claim.type)
    observation.gap = {ResourceKind::Limit, outcome.detail};
  return std::nullopt;
}

}  // namespace

OptionalProof prove_behind_timers(Replayer& replayer, const ReplayScript& script,
                                  Observation& observation, const ProofRequest& request,
                                  const KnownBugs& known_bugs) {
  const ReplayOutcome& outcome = observation.outcome;
  TOCSIN_RETURN_IF_ERROR(replayer.check_sleep_budget());
  if (observation.gap || replayer.is_advancing_clocks() ||
      !(outcome.has_skipped_sleep || (request.follows_any_timer && outcome.has_skipped_timer)))
    return std::nullopt;
  if (!replayer.advance_clocks(true)) {
    observation.gap = {ResourceKind::Limit, outcome.detail};
    return std::nullopt;
  }
  OptionalProof proof =
      prove_with_advanced_clocks(replayer, script, observation, request, known_bugs);
  if (!proof || !*proof) replayer.advance_clocks(false);
  return proof;
}

Result<> visit_other_sockets(Replayer& replayer, const ReplayScript& script,
                             const std::function<Result<bool>(Observation&)>& visit) {
  constexpr std::size_t kMaxTriedSocketCount = 4;  // Of each address family.
  if (kReplaysKeepAddressFamily) return {};
  ReplayScript other = script;
  other.layout.routes.resize(other.messages.size());
  for (const std::size_t first_index : {std::size_t{1}, kFirstIpv6SocketIndex}) {
    for (std::size_t index = first_index; index < first_index + kMaxTriedSocketCount; ++index) {
      for (MessageRoute& route : other.layout.routes)
        route.socket_index = static_cast<std::uint8_t>(index);
      TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_script(other, /*inspects_heap=*/true));
      if (observation.outcome.lacks_socket) break;
      TOCSIN_ASSIGN_OR_RETURN(is_found, visit(observation));
      if (is_found) return {};
    }
  }
  return {};
}

OptionalProof prove_on_other_sockets(Replayer& replayer, const ReplayScript& script,
                                     Observation& observation, const KnownBugs& known_bugs) {
  std::optional<Proof> result;
  TOCSIN_RETURN_IF_ERROR(
      visit_other_sockets(replayer, script, [&](Observation& other) -> Result<bool> {
        TOCSIN_ASSIGN_OR_RETURN(
            proof, prove_violation(replayer, other, {.tracing = TracingPolicy::Never}, known_bugs));
        if (proof) observation = std::move(other);
        return (result = std::move(proof)).has_value();
      }));
  return result;
}

}  // namespace tocsin
