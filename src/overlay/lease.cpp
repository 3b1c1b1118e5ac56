#include "overlay/lease.h"

#include <algorithm>

#include "overlay/log_receiver.h"

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

// Allows for one TCP retransmission, on top of the round trips.
constexpr Duration kRetransmissionAllowance = 290ms;
constexpr Duration kMaxReplyTimeout = 700ms;
constexpr Duration kEvaluationDelay = 20ms;  // Coalesces the pongs of one round.

constexpr Duration kPollInterval = 150ms;
constexpr Duration kMaxOpeningEvidenceAge = 1700ms;
// Once a quorum is caught up, other peers and pending dials may delay opening by this much.
constexpr Duration kCatchUpGracePeriod = 700ms;
constexpr Duration kDialGracePeriod = 400ms;
constexpr Duration kRevocationDelay = 600ms;
constexpr Duration kWanFloodPingInterval = 15s;
constexpr Duration kIdlePingInterval = 5min;
constexpr std::size_t kSamplingSuspicionCount = 2;

}  // namespace

Lease::Lease(Context& context, LinkManager& links, DialPacer& pacer, Topology& topology,
             const CheckScheduler& checks)
    : Component(context),
      links_(links),
      pacer_(pacer),
      topology_(topology),
      checks_(checks),
      sample_(context, topology, pacer, checks),
      reply_timeout_(kMaxReplyTimeout) {}

void Lease::handle_evidence_change() {
  if (!context_.is_lease_open || stage_ != Stage::Renewed) schedule_run(kEvaluationDelay);
}

void Lease::handle_peer_suspicion() {
  if (!context_.is_lease_open) return;
  revoke_if_corroborated();
  if (stage_ == Stage::Sampling || quorum_deadline_ >= deadline_) return;
  const auto is_suspecting = [](const Peer& peer) {
    return peer.is_needed() && peer.link.remote_state.suspects_partition;
  };
  if (context_.peers.count_peers(is_suspecting) >= kSamplingSuspicionCount &&
      suspicion_round_budget_.try_take_tokens(get_time())) {
    start_sampling();
  }
}

void Lease::revoke_if_corroborated() {
  const TimePoint reduced_deadline = std::max(quorum_deadline_, get_time() + kRevocationDelay);
  if (!is_partition_corroborated() || reduced_deadline >= deadline_) return;
  set_deadline(reduced_deadline);
  if (stage_ != Stage::Sampling) start_sampling();
}

void Lease::handle_membership_change() {
  // A routine round refers to peers by their old indexes.
  if (context_.is_lease_open && stage_ != Stage::Renewed) start_sampling();
  schedule_run();
}

void Lease::close_lease() {
  if (deadline_ > get_time()) set_deadline(get_time());
  context_.is_lease_open = false;
  close_time_ = next_round_time_ = next_refresh_time_ = get_time();
  if (!pacer_.is_wan_congested()) refresh_count_ = 0;
  caught_up_time_ = review_time_ = kNever;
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
    if (await_time(review_time_)) {
      review_time_ = kNever;
      revoke_if_corroborated();
    }
    if (stage_ == Stage::Routine) evaluate_routine_round();
    if (stage_ == Stage::Sampling) evaluate_sampling();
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
    schedule_run(kPollInterval);
    return;
  }
  caught_up_time_ = std::min(caught_up_time_, get_time());
  if (checks_.has_unenforced_proof() ||
      (get_time() < caught_up_time_ + kCatchUpGracePeriod && has_catch_up_work())) {
    schedule_run(kPollInterval / 3);
    return;
  }
  context_.is_lease_open = true;
  pacer_.handle_lease_opened();
  renew_with_quorum(evidence_time);
  // Hosts that open together must not keep running their rounds together.
  next_round_time_ =
      get_time() + context_.random.draw_duration(std::max(next_round_time_ - get_time(), 0ns));
}

// Pings only if the answers could open the lease, and backs off while they fail to: a whole site
// that pinged its samples every second would keep a thin WAN link congested.
void Lease::refresh_evidence() {
  const auto could_count = [&](const Peer& peer) {
    return peer.is_ready() && peer.link.ping_time == kNever && sample_.is_caught_up(peer);
  };
  if (get_time() < next_refresh_time_ || !sample_.has_quorum(could_count)) return;
  const Duration backoff = compute_backoff(
      500ms, refresh_count_++, pacer_.is_overloaded() || pacer_.is_wan_congested() ? 8s : 1s);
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
    if (peer.interest == Interest::None || peer.phase == LinkPhase::Down) return false;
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
  next_round_time_ = kNever;
  sample_.adapt_sample_size();
  start_routine_round();
  const bool is_small_fleet = topology_.get_sample_candidates().get_population() <= kBaseSampleSize;
  if (is_small_fleet || stage_ != Stage::Routine || context_.suspects_partition ||
      is_partition_corroborated()) {
    start_sampling();
  }
}

// Enters Stage::Routine, unless there is no peer to probe.
void Lease::start_routine_round() {
  stage_ = Stage::Renewed;
  stage_start_time_ = get_time();
  reply_timeout_ = kMaxReplyTimeout;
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
  const auto sample = topology_.get_sample();
  const bool needs_remote =
      std::any_of(sample.begin(), sample.end(), [](const Peer* peer) { return peer->is_remote; });
  for (std::size_t count = 0; count < sample.size(); ++count) {
    Peer& peer = *sample[++probe_position_ % sample.size()];
    if (!peer.is_ready() || peer.link.evidence_time == kDistantPast ||
        peer.get_stall_duration(get_time()) > 0ns || peer.is_remote != needs_remote) {
      continue;
    }
    links_.send_ping(peer);
    probed_peer_ = peer.index;
    reply_timeout_ =
        std::min(kRetransmissionAllowance + 2 * peer.link.min_round_trip, kMaxReplyTimeout);
    stage_ = Stage::Routine;
    return;
  }
}

void Lease::evaluate_routine_round() {
  const auto has_answered = [&](HostIndex index) {
    const Peer* peer = context_.peers.find_peer(index);
    return peer != nullptr && peer->link.evidence_time >= stage_start_time_;
  };
  const std::size_t answer_count =
      std::count_if(pinged_neighbours_.begin(), pinged_neighbours_.end(), has_answered);
  if (has_answered(probed_peer_) && 3 * answer_count >= 2 * pinged_neighbours_.size() &&
      !is_partition_corroborated()) {
    renew_lease(stage_start_time_);
  } else if (await_time(stage_start_time_ + reply_timeout_)) {
    start_sampling();
  }
}

void Lease::start_sampling() {
  ++context_.counters.sample_round_count;
  stage_ = Stage::Sampling;
  stage_start_time_ = get_time();
  next_round_time_ = kNever;
  review_time_ = get_time() + reply_timeout_;
  ping_needed_peers(kNever);
  schedule_run();
}

void Lease::evaluate_sampling() {
  // A ping that was already unanswered when the stage began is evidence too, with its own date.
  TimePoint evidence_time = stage_start_time_;
  const auto has_answered = [&](const Peer& peer) {
    if (peer.link.ping_time != kNever ||
        peer.link.evidence_time < stage_start_time_ - kMaxReplyTimeout) {
      return false;
    }
    evidence_time = std::min(evidence_time, peer.link.evidence_time);
    return true;
  };
  if (sample_.has_quorum(has_answered)) {
    renew_with_quorum(evidence_time);
    return;
  }
  std::size_t answer_count = 0;
  bool lacks_remote_answer = false;
  bool has_remote_answer = false;
  for (const Peer* peer : topology_.get_sample()) {
    const bool is_answered = has_answered(*peer);
    answer_count += is_answered ? 1 : 0;
    (is_answered ? has_remote_answer : lacks_remote_answer) |= peer->is_remote;
  }
  const std::size_t sample_size = topology_.get_sample().size();
  const bool is_timed_out =
      await_time(stage_start_time_ + reply_timeout_) || await_time(deadline_ - kPollInterval);
  const bool has_half = 2 * answer_count >= sample_size;
  const bool needs_quorum = topology_.get_sample_candidates().get_population() <= kBaseSampleSize ||
                            (lacks_remote_answer && !has_remote_answer) ||
                            !sample_.has_confident_quarter(has_answered);
  if (!needs_quorum && (has_half || is_timed_out)) {
    set_suspicion(!has_half);
    renew_lease(evidence_time);
  } else if (is_timed_out) {
    set_suspicion(true);
    sample_.widen_sample(close_time_);
    schedule_run(kPollInterval);
  }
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
  next_round_time_ = evidence_time + kRoundInterval;
  set_deadline(evidence_time + kLeaseDuration);
}

void Lease::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  context_.host.set_lease_deadline(deadline);
}

void Lease::set_suspicion(bool suspects_partition) {
  if (context_.suspects_partition != suspects_partition) links_.schedule_run();
  context_.suspects_partition = suspects_partition;
}

}  // namespace tocsin::overlay
