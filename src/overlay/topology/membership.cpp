#include "overlay/topology/membership.h"

#include <algorithm>
#include <cassert>
#include <limits>
#include <utility>

#include "overlay/hashing.h"

namespace tocsin::overlay {

HostId compute_host_id(ByteView public_key) { return load_big_endian<HostId>(public_key); }

Membership::Membership(std::uint64_t version, std::vector<Member> members, RingLookup lookup,
                       std::uint64_t revision, std::shared_ptr<const Membership> base)
    : version_(version),
      revision_(revision),
      base_(std::move(base)),
      members_(std::move(members)),
      layout_(members_) {
  assert(!members_.empty());
  for (HostIndex host = 0; host < members_.size(); ++host) {
    const Member& member = members_[host];
    if (member.site_index >= hosts_by_site_.size()) hosts_by_site_.resize(member.site_index + 1);
    hosts_by_site_[member.site_index].push_back(host);
    counted_hosts_by_site_.resize(hosts_by_site_.size());
    if (member.is_counted) counted_hosts_by_site_[member.site_index].push_back(host);
    hosts_by_id_.push_back(host);
  }
  std::sort(hosts_by_id_.begin(), hosts_by_id_.end(), [&](HostIndex first, HostIndex second) {
    return members_[first].host_id < members_[second].host_id;
  });
  if (lookup == RingLookup::Scan) return;
  ring_index_.resize(members_.size() * kSiteRingCount);
  for (std::size_t ring = 0; ring < kSiteRingCount; ++ring) {
    for (const auto& site_hosts : hosts_by_site_) index_ring(site_hosts, ring);
  }
}

std::size_t Membership::get_site_size(HostIndex host) const {
  return hosts_by_site_[members_[host].site_index].size();
}

std::optional<HostIndex> Membership::find_host(HostId host_id) const {
  const auto found =
      std::partition_point(hosts_by_id_.begin(), hosts_by_id_.end(),
                           [&](HostIndex host) { return members_[host].host_id < host_id; });
  if (found == hosts_by_id_.end() || members_[*found].host_id != host_id) return std::nullopt;
  return *found;
}

Membership::AdjacentHosts Membership::find_adjacent_in_site(HostIndex host,
                                                            std::size_t ring) const {
  if (!ring_index_.empty()) return ring_index_[host * kSiteRingCount + ring];
  return scan_ring(hosts_by_site_[members_[host].site_index], host, ring);
}

std::uint64_t Membership::get_ring_position(HostIndex host, std::size_t ring) const {
  return mix_bits(members_[host].host_id ^ mix_bits(ring + 1));
}

Membership::AdjacentHosts Membership::scan_ring(const std::vector<HostIndex>& hosts, HostIndex host,
                                                std::size_t ring) const {
  const std::uint64_t position = get_ring_position(host, ring);
  AdjacentHosts adjacent{host, host};
  std::uint64_t min_distance = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t max_distance = 0;
  for (const HostIndex other : hosts) {
    if (other == host) continue;
    const std::uint64_t distance = get_ring_position(other, ring) - position;
    if (distance <= min_distance) {
      min_distance = distance;
      adjacent[0] = other;
    }
    if (distance >= max_distance) {
      max_distance = distance;
      adjacent[1] = other;
    }
  }
  return adjacent;
}

void Membership::index_ring(const std::vector<HostIndex>& hosts, std::size_t ring) {
  std::vector<std::pair<std::uint64_t, HostIndex>> order;
  order.reserve(hosts.size());
  for (const HostIndex host : hosts) order.emplace_back(get_ring_position(host, ring), host);
  std::sort(order.begin(), order.end());
  for (std::size_t index = 0; index < order.size(); ++index) {
    ring_index_[order[index].second * kSiteRingCount + ring] = {
        order[(index + 1) % order.size()].second,
        order[(index + order.size() - 1) % order.size()].second};
  }
}

}  // namespace tocsin::overlay
