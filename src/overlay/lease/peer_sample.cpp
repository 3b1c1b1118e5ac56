#include "overlay/lease/peer_sample.h"

#include <algorithm>
#include <cmath>

#include "overlay/flood/log_receiver.h"

namespace tocsin::overlay {
namespace {

constexpr int kQuorumLead = 16;
// Even a congested link delivers most pings within this time.
constexpr Duration kFailureTimeout = std::chrono::seconds(4);
constexpr Duration kFleetStartTimeout = std::chrono::seconds(1);

}  // namespace

bool PeerSample::has_quorum(const PeerPredicate& has_evidence) const {
  if (find_leading_prefix(has_evidence) > 0) return true;
  const std::size_t max_size = topology_.get_sample_candidates().get_max_size();
  if (max_size == 0) return true;
  const std::size_t self_count = context_.membership->get_member(context_.self).is_counted ? 1 : 0;
  const std::size_t peer_count = count_peers(has_evidence);
  // The second condition ensures an honest peer when 30% of the hosts are hostile.
  return 2 * (peer_count + self_count) >= max_size + self_count &&
         10 * peer_count > 3 * (max_size + self_count);
}

bool PeerSample::exceeds_third_of_fleet(const PeerPredicate& has_evidence) const {
  // The number of sampled peers that a third of the fleet contains is hypergeometric.
  constexpr double kStandardDeviationCount = 4.9;
  const auto size = static_cast<double>(topology_.get_sample().size());
  const auto population = static_cast<double>(topology_.get_sample_candidates().get_population());
  const double variance = size * 2 / 9 * (1 - size / population);
  const double min_count =
      std::max(size / 2, size / 3 + kStandardDeviationCount * std::sqrt(variance));
  return static_cast<double>(count_peers(has_evidence)) >= min_count || has_quorum(has_evidence);
}

bool PeerSample::suggests_small_side() const {
  const auto is_responsive = [&](const Peer& peer) {
    return !peer.is_unresponsive(get_time(), kFailureTimeout);
  };
  const std::size_t open_count = topology_.count_base_peers(
      [&](const Peer& peer) { return peer.is_open() && is_responsive(peer); });
  return 4 * open_count < topology_.get_base_sample().size() && !has_quorum(is_responsive);
}

std::size_t PeerSample::count_peers(const PeerPredicate& predicate) const {
  const auto sample = topology_.get_sample();
  return std::count_if(sample.begin(), sample.end(),
                       [&](const Peer* peer) { return predicate(*peer); });
}

// Each peer can prolong this only once, and only while most reachable peers are closed too.
bool PeerSample::detect_fleet_start() {
  const std::size_t ready_count = topology_.count_base_peers(&Peer::is_ready);
  if (ready_count > max_ready_count_) {
    max_ready_count_ = ready_count;
    growth_time_ = get_time();
  }
  return get_time() - growth_time_ < kFleetStartTimeout && are_most_responsive_peers_closed();
}

bool PeerSample::are_most_responsive_peers_closed() const {
  int lead = 0;
  for (const Peer* peer : topology_.get_sample()) {
    if (peer->is_ready() && !peer->is_unresponsive(get_time(), kUnresponsiveTimeout / 2)) {
      lead += peer->is_open() ? -1 : 1;
    }
  }
  return lead > 0;
}

bool PeerSample::is_caught_up(const Peer& peer) const {
  return is_fully_received(peer.link.sync.verified) &&
         !checks_.has_direct_alerts(context_.get_host_id(peer.index));
}

PeerSample::Progress PeerSample::measure_progress() const {
  Progress progress;
  for (const Peer* peer : topology_.get_sample()) {
    if (peer->is_redial_deferred || peer->attempt_time == kDistantPast) {
      ++progress.undialled_count;
    } else if (peer->is_unresponsive(get_time(), kUnresponsiveTimeout / 2)) {
      // A dial that is in progress decides nothing yet, unless it is one of the endless probes.
      const TimePoint start_time = peer->has_failed
                                       ? std::min(peer->attempt_time, pacer_.get_last_burst_time())
                                       : peer->attempt_time;
      if (peer->phase == LinkPhase::Down ||
          (get_time() - start_time >= kUnresponsiveTimeout && !pacer_.is_overloaded())) {
        ++progress.unresponsive_count;
      }
    } else if (peer->is_ready()) {
      ++progress.responsive_count;
      const TimePoint start_time = std::max(peer->attempt_time, context_.lease_close_time);
      if (get_time() - start_time >= kUnresponsiveTimeout && !is_caught_up(*peer))
        ++progress.stalled_count;
    }
  }
  // When nearly every peer is behind, the cause is this host's own backlog.
  if (4 * progress.stalled_count > 3 * progress.responsive_count || pacer_.is_overloaded())
    progress.stalled_count = 0;
  return progress;
}

bool PeerSample::is_quorum_likely(const Progress& progress) const {
  // The site is probably cut off, unless many local peers still serve when their leases would have
  // ended.
  if (pacer_.are_most_remote_peers_unresponsive() &&
      !context_.membership->is_in_majority_site(context_.self)) {
    return get_time() - context_.lease_close_time >= kLeaseDuration &&
           !are_most_responsive_peers_closed() &&
           2 * progress.responsive_count >= progress.unresponsive_count;
  }
  // Closed peers have found no quorum either, so it then takes a clear majority.
  return are_most_responsive_peers_closed()
             ? 4 * progress.responsive_count >= 5 * progress.unresponsive_count
             : 3 * progress.responsive_count >= progress.unresponsive_count;
}

void PeerSample::widen_sample() {
  // After congestion, the peers that are already sampled get time to answer first.
  if (detect_fleet_start() || pacer_.was_wan_congested_within(kFailureTimeout)) return;
  const Progress progress = measure_progress();
  const std::size_t size = topology_.get_sample().size();
  const std::size_t failed_count = progress.unresponsive_count + progress.stalled_count;
  if (size >= kQuorumLead + 2 * failed_count || !is_quorum_likely(progress)) return;
  if (!pacer_.has_met_congestion()) {
    topology_.set_sample_size(kQuorumLead + 4 * failed_count);
  } else if (progress.undialled_count == 0) {
    topology_.set_sample_size(size + 2);
  }
}

void PeerSample::adapt_sample_size() {
  constexpr std::size_t kSpareCount = 8;
  const std::size_t size = topology_.get_sample().size();
  const std::size_t length = find_leading_prefix(
      [&](const Peer& peer) { return !peer.is_unresponsive(get_time(), kFailureTimeout); });
  if (length > 0) {
    topology_.set_sample_size(std::min(size, length + kSpareCount));
  } else if (get_time() >= addition_time_ + pacer_.get_wan_probe_interval()) {
    addition_time_ = get_time();
    topology_.set_sample_size(size + 1);
  }
}

std::size_t PeerSample::find_leading_prefix(const PeerPredicate& has_evidence) const {
  int lead = 0;
  std::size_t length = 0;
  for (const Peer* peer : topology_.get_sample()) {
    ++length;
    lead += has_evidence(*peer) ? 1 : -1;
    if (lead == kQuorumLead) return length;
  }
  return 0;
}

}  // namespace tocsin::overlay
