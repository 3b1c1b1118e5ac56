#include "overlay/topology/candidate_list.h"

#include <algorithm>

#include "overlay/hashing.h"

namespace tocsin::overlay {

CandidateList::CandidateList(const Membership& membership, HostIndex self, Scope scope)
    : membership_(&membership),
      self_(self),
      scope_(scope),
      population_(scope == Scope::Site ? membership.get_site_size(self) - 1
                                       : membership.get_counted_host_count() -
                                             (membership.get_member(self).is_counted ? 1 : 0)) {}

std::size_t CandidateList::get_max_size() const {
  return std::min(population_, 2 * get_ring_count());
}

std::span<const HostIndex> CandidateList::get_prefix(std::size_t count) {
  count = std::min(count, get_max_size());
  for (; hosts_.size() < count && next_ring_ < get_ring_count(); ++next_ring_) {
    const auto adjacent = scope_ == Scope::Site
                              ? membership_->find_adjacent_in_site(self_, next_ring_)
                              : membership_->find_adjacent_in_fleet(self_, next_ring_);
    for (const HostIndex host : adjacent) add_candidate(host);
  }
  // Rings repeat hosts, so rejection sampling supplies the last few.
  RandomGenerator random(membership_->get_member(self_).host_id);
  while (hosts_.size() < count) {
    const auto host = static_cast<HostIndex>(random.draw_index(membership_->get_host_count()));
    const bool is_in_scope = scope_ == Scope::Site ? membership_->is_same_site(self_, host)
                                                   : membership_->get_member(host).is_counted;
    if (is_in_scope) add_candidate(host);
  }
  return {hosts_.data(), count};
}

std::size_t CandidateList::get_ring_count() const {
  return scope_ == Scope::Site ? kSiteRingCount : kFleetRingCount;
}

void CandidateList::add_candidate(HostIndex host) {
  if (host != self_ && std::find(hosts_.begin(), hosts_.end(), host) == hosts_.end()) {
    hosts_.push_back(host);
  }
}

}  // namespace tocsin::overlay
