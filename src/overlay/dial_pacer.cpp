#include "overlay/dial_pacer.h"

#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOverloadDuration = 2s;
// One lost SYN delays a handshake by 1 s, which is ordinary packet loss.
constexpr Duration kCongestedHandshakeDuration = 1400ms;
constexpr std::size_t kMinSlowPeerCount = 3;
constexpr std::size_t kMinSlowHandshakeCount = 6;
constexpr Duration kSiteProbeInterval = 10ms;
constexpr Duration kSiteRefreshInterval = 50ms;
constexpr Duration kSiteCongestionDuration = 20ms;
constexpr Duration kMinCongestionDuration = 500ms;
constexpr Duration kMaxCongestionDuration = 1min;
constexpr Duration kMinBurstInterval = 500ms;
constexpr std::size_t kSmallBurstDialCount = 4;
constexpr Duration kFailedBurstInterval = 3s;

}  // namespace

void DialPacer::handle_handshake(Peer& peer) {
  if (!peer.is_remote || peer.is_queried) return;
  const Duration duration = context_.current_time - peer.attempt_time;
  if (duration < kSlowReplyDuration && peer.is_probe_dial) overload_end_time_ = kDistantPast;
  if (duration < kCongestedHandshakeDuration) return;
  peer.slow_reply_time = context_.current_time;
  if (count_slow_peers(true) >= kMinSlowHandshakeCount) start_congestion_period();
}

void DialPacer::handle_slow_pong(Peer& peer) {
  peer.slow_reply_time = context_.current_time;
  const std::size_t slow_count = count_slow_peers(peer.is_remote);
  const std::size_t comparable_count = context_.peers.count_peers([&](const Peer& other) {
    return other.is_needed() && other.is_ready() && other.is_remote == peer.is_remote;
  });
  if (slow_count >= kMinSlowPeerCount && 2 * slow_count > comparable_count) handle_overload();
  if (peer.is_remote && slow_count >= kMinSlowHandshakeCount && congestion_period_count_ > 0)
    start_congestion_period();
}

void DialPacer::handle_overload() {
  overload_end_time_ = context_.current_time + kOverloadDuration;
}

void DialPacer::handle_lease_opened() {
  last_wan_burst_time_ = congestion_end_time_ = kDistantPast;
  congestion_period_count_ = 0;
}

void DialPacer::handle_lease_closed() {
  if (count_slow_peers(true) >= kMinSlowPeerCount) start_congestion_period();
}

bool DialPacer::try_start_wan_burst(const Peer& probed_peer) {
  const TimePoint current_time = context_.current_time;
  const bool is_slow = current_time - probed_peer.attempt_time >= kSlowReplyDuration;
  if (is_wan_congested() || current_time < last_wan_burst_time_ + kMinBurstInterval ||
      (is_slow && is_overloaded())) {
    return false;
  }
  const Duration interval = current_time - std::exchange(last_wan_burst_time_, current_time);
  if (interval > kFailedBurstInterval + 2 * get_wan_probe_interval() ||
      count_remote_peers().unresponsive_count <= kSmallBurstDialCount)
    return true;
  // The WAN works, yet the last burst did not open the lease.
  last_wan_burst_time_ = kDistantPast;
  start_congestion_period();
  return false;
}

bool DialPacer::are_most_remote_peers_unresponsive() const {
  const auto [responsive_count, unresponsive_count] = count_remote_peers();
  return unresponsive_count > 4 + 3 * responsive_count;
}

DialPacer::PeerCounts DialPacer::count_remote_peers() const {
  PeerCounts counts;
  for (const auto& peer : context_.peers) {
    if (!peer->is_remote || !peer->is_needed()) continue;
    if (peer->is_unresponsive(context_.current_time, kSlowReplyDuration / 2)) {
      ++counts.unresponsive_count;
    } else if (peer->is_ready()) {
      ++counts.responsive_count;
    }
  }
  return counts;
}

bool DialPacer::are_neighbours_open() const {
  int lead = 0;
  for (const auto& peer : context_.peers) {
    if (peer->interest != Interest::Flood) continue;
    const bool is_open =
        peer->is_confident() && !peer->is_unresponsive(context_.current_time, kSlowReplyDuration);
    lead += is_open ? 1 : -1;
  }
  return lead > 0;
}

Duration DialPacer::get_probe_interval() const {
  return context_.is_lease_open || is_overloaded() || is_wan_congested() ? 1s : 100ms;
}

Duration DialPacer::get_wan_probe_interval() const {
  return context_.is_lease_open || is_wan_congested() || !are_neighbours_open()
             ? scale_by_site_size(kSiteProbeInterval)
             : 0ns;
}

Duration DialPacer::get_max_refresh_interval() const {
  if (has_met_congestion()) return 1s + scale_by_site_size(kSiteRefreshInterval);
  return is_overloaded() ? 8s : 1s;
}

void DialPacer::start_congestion_period() {
  if (context_.is_lease_open || is_wan_congested()) return;
  const Duration backoff =
      compute_backoff(kMinCongestionDuration + scale_by_site_size(kSiteCongestionDuration),
                      congestion_period_count_++, kMaxCongestionDuration);
  congestion_end_time_ =
      context_.current_time + backoff / 2 + context_.random.draw_duration(backoff);
}

std::size_t DialPacer::count_slow_peers(bool is_remote) const {
  return context_.peers.count_peers([&](const Peer& peer) {
    return peer.is_needed() && peer.is_remote == is_remote &&
           context_.current_time - peer.slow_reply_time < kOverloadDuration;
  });
}

Duration DialPacer::scale_by_site_size(Duration duration) const {
  return duration * static_cast<std::int64_t>(context_.membership->get_site_size(context_.self));
}

}  // namespace tocsin::overlay
