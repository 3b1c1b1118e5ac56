#include "overlay/lease/lease.h"

#include <algorithm>
#include <utility>

#include "overlay/flood/log_receiver.h"

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEvaluationDelay = 20ms;  // Coalesces the pongs of one poll.

constexpr Duration kPollInterval = 150ms;
constexpr Duration kMaxOpeningEvidenceAge = 1700ms;
// Once a quorum is caught up, other peers and pending dials may delay opening by this much.
constexpr Duration kCatchUpGracePeriod = 700ms;
constexpr Duration kDialGracePeriod = 400ms;
constexpr Duration kClosedPingInterval = 15s;
constexpr Duration kIdlePingInterval = 5min;
constexpr Duration kMinExtension = 50ms;  // Each one is a message to the guard.

}  // namespace

Lease::Lease(Context& context, LinkManager& links, DialPacer& pacer, Topology& topology,
             const CheckScheduler& checks)
    : Component(context),
      links_(links),
      pacer_(pacer),
      topology_(topology),
      checks_(checks),
      sample_(context, topology, pacer, checks),
      probes_(context, links, topology),
      quorum_(context, links, topology, sample_),
      round_phase_(context.random.draw_duration(kRoundInterval)) {}

void Lease::handle_evidence_change() {
  if (is_round_pending_) {
    schedule_run();  // On an overloaded host, a timer would add a wait for the CPU.
  } else if (!context_.is_lease_open || quorum_.is_polling()) {
    schedule_run(kEvaluationDelay);
  }
}

void Lease::handle_quorum_report(const Peer& peer, const QuorumReport& report) {
  quorum_.handle_report(peer, report);
  if (quorum_.has_unforwarded_quorum()) schedule_run();
  // After a pause the lease may have ended, although run() has not closed it yet.
  if (get_time() < deadline_) extend_lease();
}

void Lease::handle_membership_change() {
  // A round refers to peers by their old indexes, and a smaller fleet may no longer share polls.
  if (context_.is_lease_open) next_round_time_ = get_time();
  schedule_run();
}

void Lease::close_lease() {
  if (deadline_ > get_time()) set_deadline(get_time());
  context_.is_lease_open = is_round_pending_ = false;
  context_.lease_close_time = next_round_time_ = next_refresh_time_ = get_time();
  pacer_.handle_lease_closed();
  if (!pacer_.is_wan_congested()) refresh_count_ = 0;
  caught_up_time_ = kNever;
  links_.schedule_run();
  schedule_run();
}

void Lease::fill_status(NodeStatus& status, TimePoint current_time) const {
  if (context_.is_lease_open) {
    status.lease_state = current_time < deadline_ ? LeaseState::Open : LeaseState::NoQuorum;
  } else {
    status.lease_state = has_contact_ ? LeaseState::CatchingUp : LeaseState::NoQuorum;
  }
  status.lease_deadline = deadline_;
  status.sampled_peer_count = topology_.get_sample().size();
  for (const Peer* peer : topology_.get_sample()) {
    if (peer->is_ready() && !peer->is_unresponsive(current_time, kUnresponsiveTimeout)) {
      ++status.responsive_sampled_peer_count;
    }
  }
}

void Lease::run() {
  if (context_.is_lease_open && get_time() >= deadline_) {
    ++context_.counters.lease_lapse_count;
    close_lease();
  }
  // A host whose events run late needs more of its lease for a round.
  if (context_.is_lease_open && !is_round_pending_ && pacer_.is_overloaded()) {
    next_round_time_ = std::min(next_round_time_, contact_time_ + kRoundInterval / 2);
  }
  if (get_time() >= next_round_time_) start_round();
  if (!context_.is_lease_open) run_closed();
  if (is_round_pending_) run_round();
  schedule_run(quorum_.run());
  if (context_.is_lease_open) extend_lease();
  schedule_run(context_.is_lease_open ? std::min(next_round_time_, deadline_) : next_round_time_);
}

void Lease::run_closed() {
  // Opening would wait for a peer that has not answered since the closure.
  if (!pacer_.is_wan_congested()) ping_needed_peers(context_.lease_close_time);
  const TimePoint oldest_time =
      std::max(context_.lease_close_time, get_time() - kMaxOpeningEvidenceAge);
  has_contact_ = sample_.has_quorum([&](const Peer& peer) {
    return peer.is_ready() && !peer.is_unresponsive(get_time(), kUnresponsiveTimeout);
  });
  TimePoint evidence_time = get_time();
  const bool is_quorum_caught_up = has_contact_ && sample_.has_quorum([&](const Peer& peer) {
    if (peer.link.evidence_time < oldest_time || !sample_.is_caught_up(peer)) return false;
    evidence_time = std::min(evidence_time, peer.link.evidence_time);
    return true;
  });
  if (!is_quorum_caught_up) {
    if (!has_contact_) caught_up_time_ = kNever;
    refresh_evidence();
    sample_.widen_sample();
    if (context_.peers.count_peers(std::mem_fn(&Peer::is_ready)) > 0) schedule_run(kPollInterval);
    return;
  }
  caught_up_time_ = std::min(caught_up_time_, get_time());
  // The honest peers of a quorum may lack an alert, if they are patched or have just returned too.
  const TimePoint grace_end_time = caught_up_time_ + kCatchUpGracePeriod;
  if (checks_.has_unenforced_proof() || checks_.has_credible_alert(grace_end_time) ||
      (get_time() < grace_end_time && has_catch_up_work())) {
    schedule_run(kPollInterval / 3);
    return;
  }
  context_.is_lease_open = true;
  pacer_.handle_lease_opened();
  quorum_.add_own_quorum(evidence_time);
  finish_round(evidence_time);
  links_.schedule_run();
}

// Pings only if the answers could open the lease, and backs off while they fail to: a whole site
// that pinged its samples every second would keep a thin WAN link congested.
void Lease::refresh_evidence() {
  const auto could_count = [&](const Peer& peer) {
    return peer.is_ready() && peer.link.ping_time == kNever && sample_.is_caught_up(peer);
  };
  if (pacer_.is_wan_congested() || get_time() < next_refresh_time_ ||
      !sample_.has_quorum(could_count))
    return;
  const Duration backoff =
      compute_backoff(500ms, refresh_count_++, pacer_.get_max_refresh_interval());
  next_refresh_time_ = get_time() + backoff / 2 + context_.random.draw_duration(backoff);
  ping_needed_peers(std::max(context_.lease_close_time, get_time() - kMaxOpeningEvidenceAge / 2));
}

void Lease::ping_needed_peers(TimePoint min_evidence_time) {
  for (const auto& peer : context_.peers) {
    if (peer->is_needed() && peer->link.evidence_time < min_evidence_time) links_.send_ping(*peer);
  }
}

// A quorum contains an honest peer, but only some other peer may hold an alert for a rare build.
bool Lease::has_catch_up_work() const {
  const bool awaits_answers =
      get_time() <
      std::max(context_.lease_close_time, pacer_.get_last_burst_time()) + kDialGracePeriod;
  const auto has_work = [&](const Peer& peer) {
    const bool has_failed =
        peer.phase == LinkPhase::Down && peer.has_failed && !peer.is_redial_deferred;
    if (peer.interest == Interest::None || has_failed) return false;
    if (peer.get_stall_duration(get_time()) >= kUnresponsiveTimeout) return false;
    if (peer.link.evidence_time < context_.lease_close_time) return awaits_answers;
    return !sample_.is_caught_up(peer) ||
           (peer.interest >= Interest::Repair && !is_fully_received(peer.link.sync.relayed));
  };
  return checks_.has_runnable_alerts() || context_.peers.count_peers(has_work) > 0;
}

void Lease::start_round() {
  topology_.schedule_run();
  next_round_time_ = get_time() + kRoundInterval;
  if (!context_.is_lease_open) {
    ping_needed_peers(get_time() - kClosedPingInterval);
    for (Peer* peer : topology_.get_sample()) {
      if (!peer->is_remote) links_.send_ping(*peer);
    }
    return;
  }
  sample_.adapt_sample_size();
  // If the sample is the whole fleet, every host polls it in every round.
  ping_needed_peers(sample_.is_whole_fleet() ? get_time() : get_time() - kIdlePingInterval);
  probes_.start_round();
  is_round_pending_ = true;
}

// Answers are evaluated first, so that a host which runs late sends no needless ping.
void Lease::run_round() {
  if (sample_.has_quorum([&](const Peer& peer) { return probes_.has_answered(peer); })) {
    ++context_.counters.sample_round_count;
    quorum_.add_own_quorum(probes_.get_start_time());
  } else if (sample_.is_whole_fleet() || !probes_.has_contact() || sample_.suggests_small_side()) {
    schedule_run(probes_.send_due_pings());
    return;
  }
  finish_round(probes_.get_start_time());
}

void Lease::finish_round(TimePoint evidence_time) {
  is_round_pending_ = false;
  contact_time_ = evidence_time;
  next_round_time_ = evidence_time + kRoundInterval -
                     (evidence_time.time_since_epoch() + round_phase_) % kRoundInterval;
  if (pacer_.is_overloaded()) schedule_run();
}

void Lease::extend_lease() {
  const TimePoint deadline = std::min(contact_time_, quorum_.get_quorum_time()) + kLeaseDuration;
  if (deadline >= deadline_ + kMinExtension) set_deadline(deadline);
}

void Lease::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  context_.host.set_lease_deadline(deadline);
}

}  // namespace tocsin::overlay
