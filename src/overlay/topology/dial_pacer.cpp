#include "overlay/topology/dial_pacer.h"

#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOverloadDuration = 2s;
constexpr std::size_t kMinSlowPeerCount = 3;
constexpr std::size_t kMinStalledRequestCount = 8;
constexpr Duration kMinOutageDuration = 2500ms;
constexpr std::int64_t kMinNeighbourCount = 8;
constexpr Duration kSiteProbeInterval = 10ms;
constexpr int kFailedProbeFactor = 10;
constexpr Duration kSiteRefreshInterval = 50ms;
constexpr Duration kSiteCongestionDuration = 200ms;
constexpr Duration kMinCongestionDuration = 500ms;
constexpr Duration kMaxCongestionDuration = 2min;

}  // namespace

void DialPacer::handle_handshake(const Peer& peer) {
  if (!peer.is_remote || peer.is_queried) return;
  record_wan_reply();
  // On a long path, a handshake is slow without any congestion.
  const Duration allowance =
      std::max(2 * min_wan_round_trip_ - kSlowReplyDuration / 3, Duration::zero());
  detect_congestion(is_delayed(peer.attempt_time + allowance));
  if (peer.is_probe_dial && context_.current_time - peer.attempt_time < kSlowReplyDuration) {
    overload_end_time_ = kDistantPast;
    probe_success_time_ = context_.current_time;
  }
}

void DialPacer::handle_pong(Peer& peer) {
  if (peer.is_remote) {
    min_wan_round_trip_ = std::min(min_wan_round_trip_, peer.link.min_round_trip);
    record_wan_reply();
    // A ping from before the burst may have waited for the end of a partition of several sites.
    detect_congestion(is_delayed(peer.link.evidence_time) &&
                      (has_met_congestion() || peer.link.evidence_time >= last_wan_burst_time_));
    if (!is_delayed(peer.link.evidence_time)) return;
  }
  if (context_.current_time - peer.link.evidence_time < kSlowReplyDuration) return;
  peer.link.slow_pong_time = context_.current_time;
  const std::size_t slow_count = count_slow_peers(peer.is_remote);
  const std::size_t comparable_count = context_.peers.count_peers([&](const Peer& other) {
    return other.is_needed() && other.is_ready() && other.is_remote == peer.is_remote;
  });
  if (slow_count >= kMinSlowPeerCount && 2 * slow_count > comparable_count) handle_overload();
}

void DialPacer::handle_dial_burst(bool includes_wan) {
  last_burst_time_ = context_.current_time;
  if (includes_wan) last_wan_burst_time_ = context_.current_time;
}

void DialPacer::record_wan_reply() {
  const TimePoint current_time = context_.current_time;
  if (current_time - std::exchange(wan_reply_time_, current_time) >= kMinOutageDuration) {
    wan_contact_start_time_ = current_time - kSlowReplyDuration / 2;
  }
}

void DialPacer::detect_congestion(bool is_reply_delayed) {
  if (context_.is_lease_open || is_wan_congested()) return;
  if ((is_reply_delayed && !wan_delay_budget_.try_take_tokens(context_.current_time)) ||
      is_wan_burst_stalled()) {
    start_congestion_period();
  }
}

// A request from before the contact began may have waited for the end of a partition.
bool DialPacer::is_delayed(TimePoint request_time) const {
  return request_time >= wan_contact_start_time_ &&
         context_.current_time - request_time >= kSlowReplyDuration;
}

// Under heavy congestion a slow request rarely completes. Unreachable hosts stall requests too, but
// not most of them while the peers that answer have a quorum.
bool DialPacer::is_wan_burst_stalled() const {
  std::size_t stalled_count = 0;
  std::size_t answer_count = 0;
  std::size_t open_count = 0;
  for (const auto& peer : context_.peers) {
    if (!peer->is_remote) continue;
    const TimePoint request_time =
        context_.current_time - peer->get_stall_duration(context_.current_time);
    if (request_time >= last_wan_burst_time_ && is_delayed(request_time)) {
      if (context_.network.is_delivery_stalled(peer->index)) ++stalled_count;
    } else if (peer->link.evidence_time >= wan_contact_start_time_) {
      ++answer_count;
      if (peer->is_open()) ++open_count;
    }
  }
  return stalled_count >= kMinStalledRequestCount && stalled_count > answer_count &&
         2 * open_count > answer_count;
}

void DialPacer::handle_overload() {
  overload_end_time_ = context_.current_time + kOverloadDuration;
}

void DialPacer::handle_lease_opened() {
  last_wan_burst_time_ = kNever;
  wan_delay_budget_ = {};
  congestion_period_count_ = 0;
}

void DialPacer::handle_lease_closed() {
  if (count_slow_peers(true) >= kMinSlowPeerCount) start_congestion_period();
}

bool DialPacer::try_start_wan_burst(const Peer& probed_peer) {
  const TimePoint current_time = context_.current_time;
  const bool is_slow = current_time - probed_peer.attempt_time >= kSlowReplyDuration;
  return !is_wan_congested() && !(is_slow && is_overloaded()) &&
         wan_burst_budget_.try_take_tokens(current_time);
}

bool DialPacer::are_most_remote_peers_unresponsive() const {
  std::size_t responsive_count = 0;
  std::size_t unresponsive_count = 0;
  for (const auto& peer : context_.peers) {
    if (!peer->is_remote || !peer->is_needed()) continue;
    if (peer->is_unresponsive(context_.current_time, kSlowReplyDuration / 2)) {
      ++unresponsive_count;
    } else if (peer->is_ready()) {
      ++responsive_count;
    }
  }
  return unresponsive_count > 4 + 3 * responsive_count;
}

Duration DialPacer::get_probe_interval() const {
  return context_.is_lease_open || is_overloaded() || is_wan_congested() ? 1s : 100ms;
}

Duration DialPacer::get_wan_probe_interval() const {
  return scale_by_host_count(kSiteProbeInterval);
}

// A returning peer dials for itself, and needs its link's capacity for that. So an open host slows
// down after a probe that failed.
bool DialPacer::allows_wan_probe(TimePoint last_probe_time) const {
  const bool is_slowed = context_.is_lease_open && probe_success_time_ < last_probe_time;
  return !is_wan_congested() &&
         context_.current_time >=
             last_probe_time + get_wan_probe_interval() * (is_slowed ? kFailedProbeFactor : 1);
}

Duration DialPacer::get_max_refresh_interval() const {
  if (has_met_congestion()) return 1s + scale_by_host_count(kSiteRefreshInterval);
  return is_overloaded() ? 8s : 1s;
}

void DialPacer::start_congestion_period() {
  if (is_wan_congested()) return;
  const Duration backoff = compute_backoff(kSiteCongestionDuration, congestion_period_count_++, 1s);
  congestion_start_time_ = context_.current_time;
  congestion_duration_ = backoff / 2 + context_.random.draw_duration(backoff);
}

bool DialPacer::was_wan_congested_within(Duration interval) const {
  return has_met_congestion() && context_.current_time - interval - congestion_start_time_ <
                                     std::clamp(scale_by_host_count(congestion_duration_),
                                                kMinCongestionDuration, kMaxCongestionDuration);
}

std::size_t DialPacer::count_slow_peers(bool is_remote) const {
  return context_.peers.count_peers([&](const Peer& peer) {
    return peer.is_needed() && peer.is_remote == is_remote &&
           context_.current_time - peer.link.slow_pong_time < kOverloadDuration;
  });
}

// The share of closed hosts in the site is estimated from the responsive neighbours.
Duration DialPacer::scale_by_host_count(Duration duration) const {
  duration *= static_cast<std::int64_t>(context_.membership->get_site_size(context_.self));
  if (context_.is_lease_open) return duration;
  std::int64_t closed_count = 0;
  std::int64_t neighbour_count = 0;
  for (const auto& peer : context_.peers) {
    if (peer->is_remote || !peer->is_ready() ||
        peer->is_unresponsive(context_.current_time, kSlowReplyDuration))
      continue;
    ++neighbour_count;
    closed_count += peer->is_open() ? 0 : 1;
  }
  return duration * closed_count / std::max(neighbour_count, kMinNeighbourCount);
}

}  // namespace tocsin::overlay
