#pragma once

#include "sandbox/replay_outcome.h"
#include "screening/screener_setup.h"
#include "screening/screening.pb.h"

namespace tocsin {

// The part of a LongLivedReplica that collects the result of the current round.
class ReplicaRound {
 public:
  static constexpr int kMaxExecSignatureCount = 64;

  // Returns what the replica has done since clear_round.
  [[nodiscard]] const screening_wire::Result& get_round() const { return round_; }
  [[nodiscard]] bool has_ended() const { return round_.has_replica_ended(); }
  // In any round.
  [[nodiscard]] bool has_skipped_program() const { return has_skipped_program_; }

 protected:
  // Two fields, the first of which is also a number. It is too short to overflow a buffer.
  static constexpr ByteView kHelperOutput = "1 line\n";

  // `settings` must outlive this object.
  explicit ReplicaRound(const ScreenerSettings& settings) : settings_(settings) {}

  // Does nothing once the replica has ended.
  void clear_result();
  void record_pending_sleep() { round_.set_has_pending_sleep(true); }
  void record_exec(const ObservedExec& call);
  // The replica does not survive the end of an initial process.
  void record_hit(const ExecutionFilterHit& hit, bool is_initial_process);
  void record_failure(screening_wire::Outcome outcome, bool has_replica_ended);

 private:
  const ScreenerSettings& settings_;
  screening_wire::Result round_;
  bool has_skipped_program_ = false;
};

}  // namespace tocsin
