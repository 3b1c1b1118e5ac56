#include "overlay/lease/catch_up_monitor.h"

namespace tocsin::overlay::lease {
namespace {

// After a closure, peers have this long to accept a link and report their log heads.
constexpr Duration kPeerAnswerTimeout = std::chrono::milliseconds(400);
// A peer has stalled if none of its alerts has got a verdict for this long.
constexpr Duration kPeerStallTimeout = std::chrono::seconds(1);
constexpr Duration kSandboxRepairTimeout = std::chrono::seconds(3);

}  // namespace

bool CatchUpMonitor::can_catch_up(const LocalService& service) const {
  return service.sandbox_failure_time > context_.current_time - kSandboxRepairTimeout;
}

bool CatchUpMonitor::has_pending_peer(const LocalService* service, TimePoint contact_time) const {
  const auto is_pending = [&](const SyncState& sync) {
    return sync.cursor < sync.head || std::ranges::any_of(sync.offers, [&](const Offer& offer) {
             return service == nullptr || offer.record.claim.service == service->build.service;
           });
  };
  const TimePoint current_time = context_.current_time;
  const auto has_work = [&](const Peer& peer) {
    if (peer.interest == Interest::None || (peer.phase == LinkPhase::Down && peer.has_failed) ||
        peer.get_stall_duration(current_time) >= kPeerAnswerTimeout) {
      return false;
    }
    if (peer.link.answered_ping_time < context_.lease_close_time) {
      return current_time < context_.lease_close_time + kPeerAnswerTimeout;
    }
    return current_time < std::max(contact_time, peer.link.verdict_time) + kPeerStallTimeout &&
           (is_pending(peer.link.sync.verified) || is_pending(peer.link.sync.relayed));
  };
  return context_.peers.count_peers(has_work) > 0;
}

}  // namespace tocsin::overlay::lease
