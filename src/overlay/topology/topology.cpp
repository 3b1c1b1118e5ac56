#include "overlay/topology/topology.h"

#include <algorithm>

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
      site_candidates_(*context.membership, context.self, CandidateList::Scope::Site),
      fleet_candidates_(*context.membership, context.self, CandidateList::Scope::CountedFleet) {}

void Topology::reset_candidates() {
  site_candidates_ = {*context_.membership, context_.self, CandidateList::Scope::Site};
  fleet_candidates_ = {*context_.membership, context_.self, CandidateList::Scope::CountedFleet};
  site_candidate_count_ = context_.settings.neighbour_count;
  next_replacement_time_ = kNever;
  cohorts_.clear_referrals();
  run();
}

std::size_t Topology::count_base_peers(const PeerPredicate& predicate) const {
  return std::ranges::count_if(get_base_sample(),
                               [&](const Peer* peer) { return predicate(*peer); });
}

void Topology::set_sample_size(std::size_t size) {
  sample_size_ = std::max(size, kBaseSampleSize);
  if (std::min(sample_size_, fleet_candidates_.get_max_size()) != sample_.size()) run();
}

void Topology::run() {
  for (const auto& peer : context_.peers) peer->interest = Interest::None;
  select_sample();
  select_site_neighbours();
  select_wan_links();
  // Sampled peers make up the degree of a small site, and of one that is mostly unreachable.
  const std::size_t degree = context_.settings.neighbour_count;
  add_flood_links(site_candidates_.get_population() < degree ? degree : degree / 2,
                  [](const Peer& /*peer*/) { return true; });
  for (const LocalService& service : context_.services) select_cohort_links(service);
  select_repair_links();
  links_.schedule_run();
}

void Topology::select_sample() {
  sample_.clear();
  for (const HostIndex index : fleet_candidates_.get_prefix(sample_size_)) {
    sample_.push_back(&context_.get_peer(index));
    sample_.back()->interest = Interest::Link;
  }
}

void Topology::select_site_neighbours() {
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

void Topology::select_wan_links() {
  std::size_t link_count = 0;
  for (Peer* peer : get_base_sample()) {
    if (!is_wan_flood_link(*peer)) continue;
    peer->interest = Interest::Flood;
    ++link_count;
  }
  add_flood_links(link_count, [](const Peer& peer) { return peer.is_remote; });
}

void Topology::select_cohort_links(const LocalService& service) {
  const std::uint64_t build_key = service.keys.build_key;
  // A peer whose Hello has not arrived yet is assumed to match, which keeps start-up stable.
  std::size_t missing_count =
      add_flood_links(context_.settings.cohort_link_count, [&](const Peer& peer) {
        return peer.is_ready() ? peer.runs_build(build_key) : peer.interest == Interest::Flood;
      });
  if (missing_count == 0) return;
  for (const HostIndex index : cohorts_.refresh_referrals(build_key)) {
    Peer& peer = context_.get_peer(index);
    if (peer.interest == Interest::Flood) continue;
    peer.interest = Interest::Flood;
    if (--missing_count == 0) return;
  }
  if (context_.is_lease_open && sample_.size() + 1 < context_.membership->get_host_count()) {
    cohorts_.request_referrals(build_key, missing_count);
  }
}

void Topology::select_repair_links() {
  std::size_t link_count = 0;
  for (Peer* peer : sample_) {
    if (peer->interest != Interest::Link || !is_usable(*peer)) continue;
    peer->interest = Interest::Repair;
    if (++link_count == kRepairLinkCount) return;
  }
}

template <typename Predicate>
std::size_t Topology::add_flood_links(std::size_t target_count, const Predicate& predicate) {
  if (target_count == 0) return 0;
  std::size_t link_count = context_.peers.count_peers([&](const Peer& peer) {
    return peer.interest == Interest::Flood && predicate(peer) && is_usable(peer);
  });
  for (Peer* peer : sample_) {
    if (link_count >= target_count) break;
    if (peer->interest == Interest::Flood || !predicate(*peer) || !is_usable(*peer)) continue;
    peer->interest = Interest::Flood;
    ++link_count;
  }
  return target_count - std::min(link_count, target_count);
}

// Both ends compute the same answer: the link floods if it does for the smaller site.
bool Topology::is_wan_flood_link(const Peer& peer) const {
  if (!peer.is_remote) return false;
  const Membership& membership = *context_.membership;
  const std::size_t host_count = membership.get_host_count();
  const std::size_t site_size =
      std::min(membership.get_site_size(context_.self), membership.get_site_size(peer.index));
  const std::size_t sampled_wan_link_count =
      1 + site_size * kBaseSampleSize * (host_count - site_size) / host_count;
  const std::size_t target_count = std::min(context_.settings.site_wan_link_count,
                                            site_size * context_.settings.neighbour_count);
  const std::uint64_t hash =
      mix_bits(context_.get_host_id(context_.self) + context_.get_host_id(peer.index));
  return hash % sampled_wan_link_count < target_count;
}

bool Topology::is_usable(const Peer& peer) const {
  return !peer.is_unresponsive(get_time(), kNeighbourTimeout) && !context_.is_muted(peer);
}

}  // namespace tocsin::overlay
