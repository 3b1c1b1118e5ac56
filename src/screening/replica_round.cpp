#include "screening/replica_round.h"

#include "call_policy/call_policy.h"

namespace tocsin {

void ReplicaRound::clear_result() {
  if (!has_ended()) round_.Clear();
}

void ReplicaRound::clear_history() {
  round_.Clear();
  ends_at_hit_ = false;
}

void ReplicaRound::record_exec(const ObservedExec& call) {
  add_signature(get_exec_signature(call.path, call.arguments));
}

// All replicas of a build have the same addresses.
void ReplicaRound::record_edge(const CodeAddress& branch, std::uint64_t target) {
  if (ends_at_hit_) add_signature(fmt::format("{:#x} from {}", target, to_string(branch)));
}

void ReplicaRound::add_signature(Bytes signature) {
  if (round_.exec_signatures_size() < kMaxExecSignatureCount &&
      std::ranges::count(round_.exec_signatures(), signature) == 0) {
    round_.add_exec_signatures(std::move(signature));
  }
}

void ReplicaRound::record_hit(const ExecutionFilterHit& hit, bool is_initial_process) {
  if (hit.action == HitAction::EndedProcess)
    record_failure(screening_wire::CRASH, is_initial_process);
  if (settings_.disabled_bug_ids.contains(hit.bug_id.as_bytes())) return;
  if (round_.outcome() != screening_wire::HIT) round_.set_bug_id(Bytes(hit.bug_id.as_bytes()));
  round_.set_outcome(screening_wire::HIT);
  if (ends_at_hit_) round_.set_has_replica_ended(true);
}

// A hit explains any failure that follows it.
void ReplicaRound::record_failure(screening_wire::Outcome outcome, bool has_replica_ended) {
  if (round_.outcome() == screening_wire::CLEAN) round_.set_outcome(outcome);
  if (has_replica_ended) round_.set_has_replica_ended(true);
}

}  // namespace tocsin
