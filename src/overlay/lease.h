#pragma once

#include "overlay/peer_sample.h"
#include "overlay/probe_sequence.h"

namespace tocsin::overlay {

// Decides until when the guard may serve. Evidence is an answered ping, dated when it was sent.
//
// A closed lease opens when a quorum is caught up. Pinging a quorum every round would exceed the
// idle WAN budget, so an open lease is renewed by the cheapest evidence that suffices:
// 1. Routine: half of 8 site neighbours answer, and answers lead by one in the ProbeSequence,
//    which normally takes one remote ping. Without the neighbours they must lead by four. Liars in
//    a cut-off site cannot supply a remote answer.
// 2. Without that lead the sequence reaches the whole sample, and it does so at once if two peers
//    suspect a partition. If under half of the sample answers, the host tells its peers that it
//    suspects one too. Answers from a quarter of the sample that do not suspect one, and from a
//    remote peer, renew the lease. The peers' samples thus add up to a large one, without any new
//    connection.
// 3. Otherwise only a quorum renews the lease, and what remains of it is cut to 400 ms.
class Lease : public Component {
 public:
  Lease(Context& context, LinkManager& links, DialPacer& pacer, Topology& topology,
        const CheckScheduler& checks);

  // Reports a pong, a lost link or catch-up progress.
  void handle_evidence_change();
  // Reports that a peer has begun to suspect a partition.
  void handle_peer_suspicion(const Peer& peer);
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
  void start_probes();
  void ping_neighbours();
  void start_sampling();
  void run_round();
  [[nodiscard]] bool try_renewal();
  [[nodiscard]] bool has_routine_evidence() const;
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
  ProbeSequence probes_;
  // Hosts that open together must not run their rounds together: between them, nobody would notice
  // a partition.
  Duration round_phase_;

  TimePoint deadline_;
  TimePoint quorum_deadline_ = kDistantPast;  // The part of the lease that a quorum justifies.
  TimePoint close_time_ = kDistantPast;
  TimePoint next_round_time_ = kDistantPast;
  TimePoint next_refresh_time_;
  std::uint32_t refresh_count_ = 0;
  bool has_contact_ = false;           // While closed: a quorum answers.
  TimePoint caught_up_time_ = kNever;  // While closed: since when a quorum is caught up.

  Stage stage_ = Stage::Renewed;
  int required_lead_ = 1;  // For the next renewal.
  int report_count_ = 0;   // Recent reports of suspicion.
  TimePoint last_report_time_ = kDistantPast;
  TimePoint timeout_time_ = kNever;  // When the last ping of the round is overdue.
  Duration reply_timeout_;
  std::vector<HostIndex> pinged_neighbours_;
  std::size_t round_count_ = 0;
};

}  // namespace tocsin::overlay
