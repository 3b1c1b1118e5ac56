#pragma once

#include "overlay/lease/probe_sequence.h"
#include "overlay/lease/quorum_monitor.h"

namespace tocsin::overlay {

// Decides until when the guard may serve. Evidence is an answered ping, dated when it was sent.
//
// A closed lease opens when a quorum is caught up. Pinging a quorum every round would exceed the
// idle WAN budget, so an open lease also runs from the older of two cheaper kinds of evidence:
// - this host's own contact with its site and with another (ProbeSequence), which liars in a
//   cut-off site cannot supply;
// - any host's quorum (QuorumMonitor), which a cut-off third of the fleet lacks.
// Evidence only extends the lease. No message shortens it.
class Lease : public Component {
 public:
  Lease(Context& context, LinkManager& links, DialPacer& pacer, Topology& topology,
        const CheckScheduler& checks);

  // Reports a pong, a lost link or catch-up progress.
  void handle_evidence_change();
  void handle_quorum_report(const Peer& peer, const QuorumReport& report);
  void handle_membership_change();
  // Closes the lease until catch-up has been repeated with new evidence.
  void close_lease();

  void fill_status(NodeStatus& status, TimePoint current_time) const;

 private:
  void run() override;
  void run_closed();
  void refresh_evidence();
  void ping_needed_peers(TimePoint min_evidence_time);
  [[nodiscard]] bool has_catch_up_work() const;

  void start_round();
  void run_round();
  void finish_round(TimePoint evidence_time);
  void extend_lease();
  void set_deadline(TimePoint deadline);

  LinkManager& links_;
  DialPacer& pacer_;
  Topology& topology_;
  const CheckScheduler& checks_;
  PeerSample sample_;
  ProbeSequence probes_;
  QuorumMonitor quorum_;
  // Hosts that open together must not send their WAN pings together.
  Duration round_phase_;

  TimePoint deadline_;
  TimePoint contact_time_ = kDistantPast;
  bool is_round_pending_ = false;
  TimePoint next_round_time_ = kDistantPast;
  TimePoint next_refresh_time_;
  std::uint32_t refresh_count_ = 0;
  bool has_contact_ = false;           // While closed: a quorum answers.
  TimePoint caught_up_time_ = kNever;  // While closed: since when a quorum is caught up.
};

}  // namespace tocsin::overlay
