#include "overlay/lease.h"

#include <algorithm>
#include <utility>

#include "overlay/log_receiver.h"

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

// Allows for one TCP retransmission, on top of the round trips.
constexpr Duration kRetransmissionAllowance = 230ms;
constexpr Duration kMinReplyTimeout = 400ms;
constexpr Duration kMaxReplyTimeout = 700ms;
constexpr Duration kEvaluationDelay = 20ms;  // Coalesces the pongs of one round.

constexpr Duration kPollInterval = 150ms;
constexpr Duration kMaxOpeningEvidenceAge = 1700ms;
// Once a quorum is caught up, other peers and pending dials may delay opening by this much.
constexpr Duration kCatchUpGracePeriod = 700ms;
constexpr Duration kDialGracePeriod = 400ms;
constexpr Duration kRevocationDelay = 400ms;
constexpr Duration kWanFloodPingInterval = 15s;
constexpr Duration kIdlePingInterval = 5min;
constexpr int kLeadPerReport = 4;
constexpr int kMaxReportCount = 8;
constexpr int kMaxIgnoredFailureCount = 5;
constexpr int kLeadWithoutNeighbours = 4;

// While the neighbours answer, the site is on this host's side of any partition. The larger it is,
// the fewer of its hosts need to notice one, and the less of its uplink each may use. Each ignored
// failure reduces those hosts by a third, and at least 16 per round remain.
int count_ignored_failures(std::size_t site_size) {
  int failure_count = 0;
  while ((site_size = site_size * 2 / 3) >= kBaseSampleSize) ++failure_count;
  return std::min(failure_count, kMaxIgnoredFailureCount);
}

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
      round_phase_(context.random.draw_duration(kRoundInterval)),
      reply_timeout_(kMaxReplyTimeout) {}

void Lease::handle_evidence_change() {
  if (!context_.is_lease_open || stage_ != Stage::Renewed) schedule_run(kEvaluationDelay);
}

void Lease::handle_peer_suspicion(const Peer& peer) {
  if (!context_.is_lease_open) return;
  revoke_if_corroborated();
  if (stage_ == Stage::Sampling || !peer.account->suspicion_budget.try_take_tokens(get_time()))
    return;
  if (get_time() - std::exchange(last_report_time_, get_time()) > kRoundInterval) report_count_ = 0;
  report_count_ = std::min(report_count_ + 1, kMaxReportCount);
  required_lead_ = std::max(required_lead_, kLeadPerReport * report_count_);
  if (stage_ == Stage::Renewed && quorum_deadline_ >= deadline_) return;
  if (stage_ == Stage::Renewed) start_probes();
  probes_.accelerate_pings(required_lead_);
  schedule_run();
}

void Lease::revoke_if_corroborated() {
  const TimePoint reduced_deadline = std::max(quorum_deadline_, get_time() + kRevocationDelay);
  if (!is_partition_corroborated() || reduced_deadline >= deadline_) return;
  set_deadline(reduced_deadline);
  if (stage_ != Stage::Sampling) start_sampling();
}

void Lease::handle_membership_change() {
  // A round refers to peers by their old indexes.
  if (context_.is_lease_open && std::exchange(stage_, Stage::Renewed) != Stage::Renewed) {
    start_sampling();
  }
  schedule_run();
}

void Lease::close_lease() {
  if (deadline_ > get_time()) set_deadline(get_time());
  context_.is_lease_open = false;
  close_time_ = next_round_time_ = next_refresh_time_ = get_time();
  pacer_.handle_lease_closed();
  if (!pacer_.is_wan_congested()) refresh_count_ = 0;
  caught_up_time_ = timeout_time_ = kNever;
  set_suspicion(true);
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
  if (get_time() >= next_round_time_) start_round();
  if (!context_.is_lease_open) {
    run_closed();
  } else {
    if (stage_ != Stage::Renewed) run_round();
    if (context_.suspects_partition ||
        (report_count_ > 2 && get_time() - last_report_time_ < kRoundInterval)) {
      revoke_if_corroborated();
      schedule_run(2 * kEvaluationDelay);  // Pings become overdue without any event.
    }
  }
  schedule_run(context_.is_lease_open ? std::min(next_round_time_, deadline_) : next_round_time_);
}

void Lease::run_closed() {
  const TimePoint oldest_time = std::max(close_time_, get_time() - kMaxOpeningEvidenceAge);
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
    sample_.widen_sample(close_time_);
    if (context_.peers.count_peers(std::mem_fn(&Peer::is_ready)) > 0) schedule_run(kPollInterval);
    return;
  }
  caught_up_time_ = std::min(caught_up_time_, get_time());
  // Under congestion a quorum can consist of the few links of a widened sample that connected. A
  // lease that opened on those alone would be revoked in its first round.
  const bool awaits_base_sample = get_time() < caught_up_time_ + pacer_.get_max_opening_delay() &&
                                  sample_.is_base_sample_sparse([&](const Peer& peer) {
                                    return peer.link.evidence_time >= oldest_time;
                                  });
  if (awaits_base_sample || checks_.has_unenforced_proof() ||
      (get_time() < caught_up_time_ + kCatchUpGracePeriod && has_catch_up_work())) {
    schedule_run(kPollInterval / 3);
    return;
  }
  context_.is_lease_open = true;
  pacer_.handle_lease_opened();
  renew_with_quorum(evidence_time);
}

// Pings only if the answers could open the lease, and backs off while they fail to: a whole site
// that pinged its samples every second would keep a thin WAN link congested.
void Lease::refresh_evidence() {
  const auto could_count = [&](const Peer& peer) {
    return peer.is_ready() && peer.link.ping_time == kNever && sample_.is_caught_up(peer);
  };
  if (get_time() < next_refresh_time_ || !sample_.has_quorum(could_count)) return;
  const Duration backoff =
      compute_backoff(500ms, refresh_count_++, pacer_.get_max_refresh_interval());
  next_refresh_time_ = get_time() + backoff / 2 + context_.random.draw_duration(backoff);
  ping_needed_peers(std::max(close_time_, get_time() - kMaxOpeningEvidenceAge / 2));
}

void Lease::ping_needed_peers(TimePoint min_evidence_time) {
  for (const auto& peer : context_.peers) {
    if (peer->is_needed() && peer->link.evidence_time < min_evidence_time) links_.send_ping(*peer);
  }
}

// A quorum contains an honest peer, but only some other peer may hold an alert for a rare build.
bool Lease::has_catch_up_work() const {
  const bool awaits_answers =
      get_time() < std::max(close_time_, pacer_.get_last_burst_time()) + kDialGracePeriod;
  const auto has_work = [&](const Peer& peer) {
    const bool has_failed =
        peer.phase == LinkPhase::Down && peer.has_failed && !peer.is_redial_deferred;
    if (peer.interest == Interest::None || has_failed) return false;
    if (peer.link.evidence_time < close_time_) return awaits_answers;
    if (peer.get_stall_duration(get_time()) >= kUnresponsiveTimeout) return false;
    return !sample_.is_caught_up(peer) ||
           (peer.interest >= Interest::Repair && !is_fully_received(peer.link.sync.relayed));
  };
  return checks_.has_runnable_alerts() || context_.peers.count_peers(has_work) > 0;
}

void Lease::start_round() {
  topology_.schedule_run();
  if (!context_.is_lease_open) {
    next_round_time_ = get_time() + kRoundInterval;
    ping_needed_peers(get_time() - kWanFloodPingInterval);
    for (Peer* peer : topology_.get_sample()) {
      if (!peer->is_remote) links_.send_ping(*peer);
    }
    return;
  }
  sample_.adapt_sample_size();
  start_probes();
  ping_neighbours();
  if (required_lead_ > 1) probes_.accelerate_pings(required_lead_);
  if (sample_.is_whole_fleet() || context_.suspects_partition || is_partition_corroborated()) {
    start_sampling();
  }
}

void Lease::start_probes() {
  stage_ = Stage::Routine;
  probes_.start_round();
  next_round_time_ = get_time() + kRoundInterval;
  timeout_time_ = kNever;
  reply_timeout_ = std::clamp(
      kRetransmissionAllowance + 2 * std::min(probes_.get_round_trip(), kMaxReplyTimeout),
      kMinReplyTimeout, kMaxReplyTimeout);
}

void Lease::ping_neighbours() {
  pinged_neighbours_.clear();
  std::size_t neighbour_position = round_count_++;
  for (const auto& peer : context_.peers) {
    if (!peer->is_ready() || peer->link.ping_time != kNever) continue;
    const bool is_neighbour = peer->interest == Interest::Flood;
    const Duration idle_duration = get_time() - peer->link.evidence_time;
    if (is_neighbour && !peer->is_remote) {
      // The two halves of the neighbours take turns.
      if (++neighbour_position % 2 == 0) continue;
      pinged_neighbours_.push_back(peer->index);
      links_.send_ping(*peer);
    } else if (idle_duration >= (is_neighbour ? kWanFloodPingInterval : kIdlePingInterval)) {
      links_.send_ping(*peer);
    }
  }
}

void Lease::start_sampling() {
  ++context_.counters.sample_round_count;
  if (stage_ == Stage::Renewed) start_probes();
  stage_ = Stage::Sampling;
  probes_.accelerate_pings(topology_.get_sample().size());
  schedule_run();
}

// Answers are evaluated first, so that a host which runs late sends no needless ping.
void Lease::run_round() {
  if (try_renewal()) return;
  if (const TimePoint ping_time = probes_.send_due_pings(); ping_time != kNever) {
    schedule_run(ping_time);
    return;
  }
  timeout_time_ = std::min({timeout_time_, get_time() + reply_timeout_, deadline_ - kPollInterval});
  if (!await_time(timeout_time_)) return;
  if (stage_ == Stage::Routine) start_sampling();
  if (!try_renewal()) set_suspicion(true);
}

bool Lease::try_renewal() {
  const TimePoint evidence_time = probes_.get_start_time();
  const auto has_answered = [&](const Peer& peer) { return probes_.has_answered(peer); };
  if (stage_ == Stage::Routine && has_routine_evidence()) {
    renew_lease(evidence_time);
  } else if (sample_.has_quorum(has_answered)) {
    renew_with_quorum(evidence_time);
  } else if (!sample_.is_whole_fleet() && sample_.has_confident_quarter(has_answered) &&
             sample_.has_remote_evidence(has_answered)) {
    const bool has_half = 2 * sample_.count_peers(has_answered) >= topology_.get_sample().size();
    // Sampling must find every unreachable peer, which would otherwise count as confident.
    const bool is_complete = timeout_time_ != kNever;
    if ((has_half && is_complete) || get_time() >= timeout_time_) {
      set_suspicion(!has_half);
      renew_lease(evidence_time);
    }
  }
  return stage_ == Stage::Renewed;
}

bool Lease::has_routine_evidence() const {
  const std::size_t answer_count =
      std::count_if(pinged_neighbours_.begin(), pinged_neighbours_.end(), [&](HostIndex index) {
        const Peer* peer = context_.peers.find_peer(index);
        return peer != nullptr && probes_.has_answered(*peer);
      });
  if (is_partition_corroborated()) return false;
  if (required_lead_ > 1 || 2 * answer_count < pinged_neighbours_.size()) {
    return probes_.has_lead(std::max(required_lead_, kLeadWithoutNeighbours));
  }
  return probes_.has_lead(
      1, count_ignored_failures(context_.membership->get_site_size(context_.self)));
}

bool Lease::is_partition_corroborated() const {
  return !sample_.has_confident_quarter(
      [&](const Peer& peer) { return !peer.is_unresponsive(get_time(), reply_timeout_); });
}

void Lease::renew_with_quorum(TimePoint evidence_time) {
  set_suspicion(false);
  renew_lease(evidence_time);
  quorum_deadline_ = deadline_;
}

void Lease::renew_lease(TimePoint evidence_time) {
  stage_ = Stage::Renewed;
  required_lead_ = 1;
  next_round_time_ = evidence_time + kRoundInterval -
                     (evidence_time.time_since_epoch() + round_phase_) % kRoundInterval;
  set_deadline(evidence_time + kLeaseDuration);
}

void Lease::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  context_.host.set_lease_deadline(deadline);
}

void Lease::set_suspicion(bool suspects_partition) {
  if (std::exchange(context_.suspects_partition, suspects_partition) == suspects_partition) return;
  context_.suspicion_time = get_time();
  links_.schedule_run();
  for (const auto& peer : context_.peers) peer->account->suspicion_budget = {};
}

}  // namespace tocsin::overlay
