#pragma once

#include "overlay/peer_sample.h"

namespace tocsin::overlay {

// Decides until when the guard may serve. Evidence is an answered ping, dated when it was sent.
//
// A closed lease opens when a quorum is caught up. Pinging a quorum every round would exceed the
// idle WAN budget, so an open lease is renewed by the cheapest evidence that suffices:
// 1. Routine: two thirds of 8 site neighbours and one remote peer answer. Liars in a cut-off
//    site cannot supply the remote answer.
// 2. If they are late, or two peers suspect a partition, the sample is pinged. If under half of it
//    answers, the host tells its peers that it suspects one too. Answers from a quarter of the
//    sample that do not suspect one, and from a remote peer, renew the lease. The peers' samples
//    thus add up to a large one, without any new connection.
// 3. Otherwise only a quorum renews the lease, and what remains of it is cut to 600 ms.
class Lease : public Component {
 public:
  Lease(Context& context, LinkManager& links, DialPacer& pacer, Topology& topology,
        const CheckScheduler& checks);

  // Reports a pong, a lost link or catch-up progress.
  void handle_evidence_change();
  void handle_peer_suspicion();
  void handle_membership_change();
  // Closes the lease until catch-up has been repeated with new evidence.
  void close_lease();

  void fill_status(NodeStatus& status, TimePoint current_time) const;

 private:
  enum class Stage : std::uint8_t { Renewed, Routine, Sampling };

  void run() override;
  void run_closed();
  void refresh_evidence();
  void ping_needed_peers(TimePoint min_evidence_time);
  [[nodiscard]] bool has_catch_up_work() const;

  void revoke_if_corroborated();
  void start_round();
  void start_routine_round();
  void evaluate_routine_round();
  void start_sampling();
  void evaluate_sampling();
  void renew_with_quorum(TimePoint evidence_time);
  void renew_lease(TimePoint evidence_time);
  void set_deadline(TimePoint deadline);
  void set_suspicion(bool suspects_partition);

  [[nodiscard]] bool is_partition_corroborated() const;

  LinkManager& links_;
  DialPacer& pacer_;
  Topology& topology_;
  const CheckScheduler& checks_;
  PeerSample sample_;

  TimePoint deadline_;
  TimePoint quorum_deadline_ = kDistantPast;  // The part of the lease that a quorum justifies.
  TimePoint close_time_ = kDistantPast;
  TimePoint next_round_time_ = kDistantPast;
  TimePoint next_refresh_time_;
  std::uint32_t refresh_count_ = 0;
  bool has_contact_ = false;           // While closed: a quorum answers.
  TimePoint caught_up_time_ = kNever;  // While closed: since when a quorum is caught up.

  Stage stage_ = Stage::Renewed;

  TimePoint review_time_ = kNever;  // When the pings of a sampling stage are overdue.
  TimePoint stage_start_time_;
  Duration reply_timeout_;
  std::vector<HostIndex> pinged_neighbours_;
  HostIndex probed_peer_ = 0;
  std::size_t probe_position_ = 0;
  std::size_t round_count_ = 0;
  TokenBucket<3, 20'000> suspicion_round_budget_;
};

}  // namespace tocsin::overlay
