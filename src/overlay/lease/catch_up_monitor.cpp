#include "overlay/lease/catch_up_monitor.h"

#include "overlay/flood/log_receiver.h"

namespace tocsin::overlay::lease {
namespace {

// After a closure, peers have this long to accept a link and report their log heads.
constexpr Duration kPeerAnswerTimeout = std::chrono::milliseconds(400);

}  // namespace

bool CatchUpMonitor::has_optional_work() const {
  const TimePoint current_time = context_.current_time;
  const auto has_work = [&](const Peer& peer) {
    if (peer.interest == Interest::None || (peer.phase == LinkPhase::Down && peer.has_failed) ||
        peer.get_stall_duration(current_time) >= kPeerAnswerTimeout) {
      return false;
    }
    if (peer.link.answered_ping_time < context_.lease_close_time) {
      return current_time < context_.lease_close_time + kPeerAnswerTimeout;
    }
    return !is_fully_received(peer.link.sync.verified) ||
           !is_fully_received(peer.link.sync.relayed);
  };
  return checks_.has_runnable_alerts() || context_.peers.count_peers(has_work) > 0;
}

bool CatchUpMonitor::has_required_work(TimePoint max_arrival_time) const {
  return checks_.has_unenforced_proof() || checks_.has_unchecked_priority_alert(max_arrival_time);
}

}  // namespace tocsin::overlay::lease
