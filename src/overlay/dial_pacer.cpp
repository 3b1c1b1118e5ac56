#include "overlay/dial_pacer.h"

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOverloadDuration = 2s;
// One lost SYN delays a handshake by 1 s, which is ordinary packet loss.
constexpr Duration kCongestedHandshakeDuration = 1400ms;
constexpr Duration kSiteSlowHandshakeInterval = 100ms;
constexpr std::int64_t kSlowHandshakeBurstCount = 10;
constexpr Duration kSiteProbeInterval = 5ms;
constexpr Duration kSiteBurstInterval = 160ms;
constexpr Duration kMinBurstInterval = 500ms;
constexpr Duration kSuccessfulBurstDuration = 3s;

}  // namespace

void DialPacer::handle_handshake(const Peer& peer) {
  const TimePoint current_time = context_.current_time;
  const Duration duration = current_time - peer.attempt_time;
  if (!peer.is_remote || peer.is_queried) return;
  if (duration < kSlowReplyDuration) {
    slow_handshake_full_time_ -= scale_by_site_size(kSiteSlowHandshakeInterval);
    slow_handshake_full_time_ = std::max(slow_handshake_full_time_, kDistantPast);
    if (peer.is_probe_dial) overload_end_time_ = kDistantPast;
  } else if (duration >= kCongestedHandshakeDuration && get_next_wan_dial_time() <= current_time) {
    slow_handshake_full_time_ = std::max(slow_handshake_full_time_, current_time) +
                                scale_by_site_size(kSiteSlowHandshakeInterval);
  }
}

void DialPacer::handle_slow_pong(Peer& peer) {
  peer.link.slow_pong_time = context_.current_time;
  std::size_t slow_count = 0;
  const std::size_t comparable_count = context_.peers.count_peers([&](const Peer& other) {
    if (!other.is_needed() || !other.is_ready() || other.is_remote != peer.is_remote) return false;
    if (context_.current_time - other.link.slow_pong_time < kOverloadDuration) ++slow_count;
    return true;
  });
  if (slow_count >= 3 && 2 * slow_count > comparable_count) handle_overload();
}

void DialPacer::handle_overload() {
  overload_end_time_ = context_.current_time + kOverloadDuration;
}

void DialPacer::handle_lease_opened() {
  if (context_.current_time - last_burst_time_ > kSuccessfulBurstDuration &&
      has_recent_slow_handshake())
    return;
  wan_burst_count_ = 0;
  next_wan_burst_time_ = kDistantPast;
}

bool DialPacer::try_start_wan_burst(const Peer& probed_peer) {
  const TimePoint current_time = context_.current_time;
  const bool is_slow = current_time - probed_peer.attempt_time >= kSlowReplyDuration;
  if (current_time < next_wan_burst_time_ || (is_slow && (is_overloaded() || is_wan_congested())))
    return false;
  // A burst that fails to open the lease may have congested the uplink.
  next_wan_burst_time_ = current_time + kMinBurstInterval +
                         context_.random.draw_duration(compute_backoff(
                             scale_by_site_size(kSiteBurstInterval), wan_burst_count_++, 10min));
  return true;
}

bool DialPacer::is_wan_congested() const {
  return slow_handshake_full_time_ - context_.current_time >
         scale_by_site_size(kSiteSlowHandshakeInterval) * kSlowHandshakeBurstCount / 2;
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

TimePoint DialPacer::get_next_wan_dial_time() const {
  return slow_handshake_full_time_ -
         scale_by_site_size(kSiteSlowHandshakeInterval) * kSlowHandshakeBurstCount;
}

Duration DialPacer::get_probe_interval() const {
  const Duration interval = context_.is_lease_open || is_overloaded() ? 1s : 100ms;
  return has_recent_slow_handshake() ? std::max(interval, scale_by_site_size(kSiteProbeInterval))
                                     : interval;
}

Duration DialPacer::scale_by_site_size(Duration duration) const {
  return duration * static_cast<std::int64_t>(context_.membership->get_site_size(context_.self));
}

bool DialPacer::has_recent_slow_handshake() const {
  return slow_handshake_full_time_ > context_.current_time;
}

}  // namespace tocsin::overlay
