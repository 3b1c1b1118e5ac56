#include "overlay/topology/candidate_list.h"

#include <algorithm>

#include "overlay/hashing.h"

namespace tocsin::overlay {

CandidateList::CandidateList(const Membership& membership, HostIndex self)
    : membership_(&membership), self_(self), population_(membership.get_site_size(self) - 1) {}

std::size_t CandidateList::get_max_size() const {
  return std::min(population_, 2 * kSiteRingCount);
}

std::span<const HostIndex> CandidateList::get_prefix(std::size_t count) {
  count = std::min(count, get_max_size());
  for (; hosts_.size() < count && next_ring_ < kSiteRingCount; ++next_ring_) {
    for (const HostIndex host : membership_->find_adjacent_in_site(self_, next_ring_))
      add_candidate(host);
  }
  // Rings repeat hosts, so rejection sampling supplies the last few.
  RandomGenerator random(membership_->get_member(self_).host_id);
  const auto& site_hosts = membership_->get_site_hosts(membership_->get_member(self_).site_index);
  while (hosts_.size() < count) add_candidate(site_hosts[random.draw_index(site_hosts.size())]);
  return {hosts_.data(), count};
}

void CandidateList::add_candidate(HostIndex host) {
  if (host != self_ && std::find(hosts_.begin(), hosts_.end(), host) == hosts_.end()) {
    hosts_.push_back(host);
  }
}

}  // namespace tocsin::overlay
