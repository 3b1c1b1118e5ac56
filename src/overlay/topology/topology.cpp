#include "overlay/topology/topology.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kNeighbourTimeout = 3s;
// Replacement is gradual, so that a mass failure does not add handshakes to an outbreak's peak.
constexpr Duration kReplacementInterval = 1400ms;
constexpr Duration kReplacementJitter = 10s;  // While half of the neighbours are usable.
constexpr std::size_t kReplacementBatchSize = 2;
constexpr std::size_t kRepairLinkCount = 8;

}  // namespace

Topology::Topology(Context& context, LinkManager& links, CohortDirectory& cohorts)
    : Component(context),
      links_(links),
      cohorts_(cohorts),
      site_candidates_(*context.membership, context.self) {}

void Topology::reset_candidates() {
  site_candidates_ = {*context_.membership, context_.self};
  site_candidate_count_ = context_.settings.neighbour_count;
  next_replacement_time_ = kNever;
  cohorts_.clear_referrals();
  run();
}

void Topology::run() {
  for (const auto& peer : context_.peers) peer->interest = Interest::None;
  select_neighbours();
  select_repair_links();
  select_counted_links();
  for (const LocalService& service : context_.services) select_cohort_links(service);
  links_.schedule_run();
  schedule_run(kRoundInterval);
}

void Topology::select_neighbours() {
  if (get_time() >= next_replacement_time_) {
    next_replacement_time_ = kNever;
    site_candidate_count_ += kReplacementBatchSize;
  }
  const auto candidates = site_candidates_.get_prefix(site_candidate_count_);
  std::size_t missing_count = context_.settings.neighbour_count;
  for (site_candidate_count_ = 0; site_candidate_count_ < candidates.size() && missing_count > 0;
       ++site_candidate_count_) {
    Peer& peer = context_.get_peer(candidates[site_candidate_count_]);
    peer.interest = Interest::Flood;
    if (is_usable(peer)) --missing_count;
  }
  if (missing_count == 0) {
    next_replacement_time_ = kNever;
  } else if (2 * missing_count > context_.settings.neighbour_count) {
    next_replacement_time_ = std::min(next_replacement_time_, get_time() + kReplacementInterval);
  } else if (next_replacement_time_ == kNever) {
    next_replacement_time_ =
        get_time() + kReplacementInterval + context_.random.draw_duration(kReplacementJitter);
  }
}

void Topology::select_repair_links() {
  const auto candidates = site_candidates_.get_prefix(site_candidate_count_ + kRepairLinkCount);
  for (const HostIndex index : candidates.subspan(site_candidate_count_)) {
    context_.get_peer(index).interest = Interest::Repair;
  }
}

void Topology::select_counted_links() {
  const Membership& membership = *context_.membership;
  const FleetLayout& layout = membership.get_layout();
  const auto hosts = layout.get_counted_hosts(layout.get_cell(context_.self));
  std::size_t link_count = context_.peers.count_peers([&](const Peer& peer) {
    return peer.interest == Interest::Flood && membership.get_member(peer.index).is_counted;
  });
  for (std::size_t offset = 0;
       offset < hosts.size() && 2 * link_count < context_.settings.neighbour_count; ++offset) {
    const HostIndex host = hosts[(context_.get_host_id(context_.self) + offset) % hosts.size()];
    if (host != context_.self &&
        std::exchange(context_.get_peer(host).interest, Interest::Flood) != Interest::Flood) {
      ++link_count;
    }
  }
}

void Topology::select_cohort_links(const LocalService& service) {
  const std::uint64_t build_key = service.keys.build_key;
  std::size_t missing_count = context_.settings.cohort_link_count;
  for (const Interest interest : {Interest::Flood, Interest::Repair}) {
    for (const auto& peer : context_.peers) {
      // A neighbour whose Hello has not arrived yet is assumed to match, which keeps start-up
      // stable.
      const bool is_match =
          peer->is_ready() ? peer->runs_build(build_key) : interest == Interest::Flood;
      if (missing_count == 0 || peer->interest != interest || !is_match || !is_usable(*peer))
        continue;
      peer->interest = Interest::Flood;
      --missing_count;
    }
  }
  if (missing_count == 0) return;
  for (const HostIndex index : cohorts_.refresh_referrals(build_key)) {
    Peer& peer = context_.get_peer(index);
    if (peer.interest == Interest::Flood) continue;
    peer.interest = Interest::Flood;
    if (--missing_count == 0) return;
  }
  if (site_candidate_count_ + kRepairLinkCount < site_candidates_.get_population()) {
    cohorts_.request_referrals(build_key, missing_count);
  }
}

bool Topology::is_usable(const Peer& peer) const {
  return !peer.is_unresponsive(get_time(), kNeighbourTimeout) && !context_.is_throttled(peer);
}

}  // namespace tocsin::overlay
