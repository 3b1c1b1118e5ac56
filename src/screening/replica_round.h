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
  // Call it if input that the verifier has not seen may have reached a bug. It may then control the
  // replica, whose breakpoints show nothing afterwards. Returns true once that has sent so much
  // input to the verifier that another replica would cost less.
  [[nodiscard]] bool distrust_breakpoints() {
    return !settings_.filters.breakpoints.empty() &&
           ++distrusted_round_count_ >= kMaxDistrustedRoundCount;
  }

 protected:
  // Two fields, the first of which is also a number. It is too short to overflow a buffer.
  static constexpr ByteView kHelperOutput = "1 line\n";

  // `settings` must outlive this object.
  explicit ReplicaRound(const ScreenerSettings& settings) : settings_(settings) {}

  // Does nothing once the replica has ended.
  void clear_result();
  void record_pending_sleep() { round_.set_has_pending_sleep(true); }
  void set_missed_breakpoints(bool has_missed) {
    round_.set_has_missed_breakpoints(has_missed && distrusted_round_count_ == 0);
  }
  void record_exec(const ObservedExec& call);
  // The replica does not survive the end of an initial process.
  void record_hit(const ExecutionFilterHit& hit, bool is_initial_process);
  void record_failure(screening_wire::Outcome outcome, bool has_replica_ended);

 private:
  static constexpr int kMaxDistrustedRoundCount = 16;

  const ScreenerSettings& settings_;
  screening_wire::Result round_;
  bool has_skipped_program_ = false;
  int distrusted_round_count_ = 0;
};

}  // namespace tocsin
