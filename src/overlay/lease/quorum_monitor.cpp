#include "overlay/lease/quorum_monitor.h"

#include <algorithm>
#include <cmath>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

// The number of hosts that poll grows with the cube of the time since kFirstPollAge, up to
// kMaxSharingRank at kLastPollAge. All other hosts poll then, for themselves only: each shared poll
// is a chance of a false quorum for a whole side.
constexpr Duration kFirstPollAge = 750ms;
constexpr Duration kLastPollAge = 2350ms;
constexpr double kMaxSharingRank = 256;

constexpr std::size_t kFanout = 4;
constexpr Duration kMinForwardedAdvance = 400ms;
// The lease rounds of a large site exchange reports with other sites over 40 times per second, so
// its WAN flood links are pinged only to find failures.
constexpr std::size_t kMinLargeSiteSize = 32;
constexpr Duration kWanPingInterval = 15s;
// A host that the flood has missed asks for the quorum time.
constexpr Duration kPullAge = 1400ms;
constexpr Duration kPullInterval = 300ms;

}  // namespace

QuorumMonitor::QuorumMonitor(Context& context, LinkManager& links, const Topology& topology,
                             const PeerSample& sample)
    : context_(context), links_(links), topology_(topology), sample_(sample) {
  draw_rank();
}

void QuorumMonitor::handle_report(const Peer& peer, const QuorumReport& report) {
  // The peer's last pong left after the ping that it answered. The minimum bounds clock drift.
  const TimePoint send_time =
      std::min(context_.current_time, peer.link.evidence_time + report.pong_age);
  context_.shared_quorum_time =
      std::max(context_.shared_quorum_time, send_time - report.quorum_age);
}

void QuorumMonitor::add_own_quorum(TimePoint evidence_time) {
  own_quorum_time_ = std::max(own_quorum_time_, evidence_time);
}

TimePoint QuorumMonitor::run() {
  if (sample_.is_whole_fleet()) return kNever;
  const auto has_answered = [&](const Peer& peer) { return peer.link.evidence_time >= poll_time_; };
  if (is_polling() && sample_.exceeds_third_of_fleet(has_answered)) {
    add_own_quorum(poll_time_);
    if (is_poll_shared_) context_.shared_quorum_time = poll_time_;
  }
  if (has_unforwarded_quorum()) {
    forwarded_quorum_time_ = context_.shared_quorum_time;
    draw_rank();
    // If few samples have a quorum, the host that found one must poll again.
    if (context_.shared_quorum_time == poll_time_) rank_ = 0;
    ping_flood_peers();
  }
  if (!context_.is_lease_open) return kNever;
  if (context_.current_time >= get_next_poll_time()) start_poll();
  if (context_.current_time >= get_next_pull_time()) ping_flood_peers();
  return std::min(get_next_poll_time(), get_next_pull_time());
}

bool QuorumMonitor::has_unforwarded_quorum() const {
  return !sample_.is_whole_fleet() &&
         context_.shared_quorum_time >= forwarded_quorum_time_ + kMinForwardedAdvance;
}

TimePoint QuorumMonitor::get_next_poll_time() const {
  const auto host_count = static_cast<double>(context_.membership->get_counted_host_count());
  const double fraction = std::cbrt(std::min(1.0, rank_ / std::min(host_count, kMaxSharingRank)));
  const Duration poll_age =
      kFirstPollAge + std::chrono::floor<Duration>(fraction * (kLastPollAge - kFirstPollAge));
  return std::max(context_.shared_quorum_time + poll_age,
                  std::max(poll_time_, own_quorum_time_) + kRoundInterval);
}

TimePoint QuorumMonitor::get_next_pull_time() const {
  return std::max(get_quorum_time() + kPullAge, flood_ping_time_ + kPullInterval);
}

void QuorumMonitor::start_poll() {
  ++context_.counters.sample_round_count;
  poll_time_ = context_.current_time;
  is_poll_shared_ = rank_ < kMaxSharingRank;
  draw_rank();
  for (Peer* peer : topology_.get_sample()) links_.send_ping(*peer);
}

// The peers take turns, so these pings also find the neighbours that have failed.
void QuorumMonitor::ping_flood_peers() {
  flood_ping_time_ = context_.current_time;
  links_.ping_peers(kFanout, [&](const Peer& peer) {
    return peer.is_flooding() &&
           (!joins_large_sites(peer) ||
            peer.link.evidence_time + kWanPingInterval <= context_.current_time);
  });
}

bool QuorumMonitor::joins_large_sites(const Peer& peer) const {
  return peer.is_remote && context_.membership->get_site_size(context_.self) >= kMinLargeSiteSize &&
         context_.membership->get_site_size(peer.index) >= kMinLargeSiteSize;
}

void QuorumMonitor::draw_rank() {
  rank_ = context_.random.draw_fraction() *
          static_cast<double>(context_.membership->get_counted_host_count());
}

}  // namespace tocsin::overlay
