#pragma once

#include "sandbox/replay_outcome.h"
#include "screening/screener_setup.h"
#include "screening/screening.pb.h"

namespace tocsin {

// The part of a LongLivedReplica that collects the result of the current round.
class ReplicaRound {
 public:
  static constexpr int kMaxExecSignatureCount = 1024;

  // Returns what the replica has done since clear_round.
  [[nodiscard]] const screening_wire::Result& get_round() const { return round_; }
  [[nodiscard]] bool has_ended() const { return round_.has_replica_ended(); }
  // If set, a hit ends the replica, because nothing after it matters.
  void set_ends_at_hit(bool ends_at_hit) { ends_at_hit_ = ends_at_hit; }
  [[nodiscard]] bool has_edge_filter() const { return settings_.edge_filter.has_value(); }

 protected:
  // Two fields, the first of which is also a number. It is too short to overflow a buffer.
  static constexpr ByteView kHelperOutput = "1 line\n";

  // `settings` must outlive this object.
  explicit ReplicaRound(const ScreenerSettings& settings) : settings_(settings) {}

  // Does nothing once the replica has ended.
  void clear_result();
  // For a replica that has returned to its state before any input.
  void clear_history();
  void record_pending_sleep() { round_.set_has_pending_sleep(true); }
  void record_exec(const ObservedExec& call);
  // Only in a round that ends at a hit.
  void record_edge(const CodeAddress& branch, std::uint64_t target);
  // The replica does not survive the end of an initial process.
  void record_hit(const ExecutionFilterHit& hit, bool is_initial_process);
  void record_failure(screening_wire::Outcome outcome, bool has_replica_ended);

 private:
  void add_signature(Bytes signature);

  const ScreenerSettings& settings_;
  screening_wire::Result round_;
  bool ends_at_hit_ = false;
};

}  // namespace tocsin
