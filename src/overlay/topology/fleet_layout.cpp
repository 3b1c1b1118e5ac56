#include "overlay/topology/fleet_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <tuple>

#include "overlay/hashing.h"
#include "overlay/topology/membership.h"

namespace tocsin::overlay {
namespace {

// Bounds the hosts that one relay serves.
constexpr std::size_t kMaxMeanCellSize = 1536;
// 1% of this many hosts is 25, and a committee that is 30% hostile can spare 34 more witnesses.
constexpr std::size_t kHostsPerStandbyCommittee = 2500;
constexpr std::size_t kMaxCommitteeCount = 16;
// Between the 43 witnesses of a third of the fleet and the 90 of its honest 70%.
constexpr std::size_t kLargeFleetQuorum = 56;
constexpr std::size_t kMaxExactSiteCount = 2 * kMaxWitnessCount;
// Witnesses serve cells of this size directly. However many there are, that costs the witnesses
// among 700 hosts at most 0.32 Mbit/s. Every cell of a split site is larger.
constexpr std::size_t kMinDirectCellSize = 512;
// With fewer, a stripe could lack an honest carrier, and direct heartbeats still fit the budgets.
constexpr std::size_t kMinCarrierCount = 8 * kStripeCount;
// A carrier sends at most this many times the bundles that its cell receives.
constexpr std::size_t kMaxCarrierLoad = 2;

using SiteCandidates = std::vector<std::vector<HostIndex>>;

// The largest remainder method. Ties go by hash, because neighbouring sites are cut off together.
// Among hundreds of sites, that would give every witness to the larger ones. Each is then rounded
// up with a probability of its remainder (Pareto sampling), so that any group gets about its share.
std::vector<std::size_t> apportion_witnesses(const std::vector<Member>& members,
                                             const SiteCandidates& sites, std::size_t host_count,
                                             std::size_t witness_count) {
  std::vector<std::size_t> counts;
  for (const auto& hosts : sites) counts.push_back(hosts.size() * witness_count / host_count);
  std::vector<std::size_t> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<std::pair<double, std::uint64_t>> priorities;
  for (const auto& hosts : sites) {
    auto priority = static_cast<double>(hosts.size() * witness_count % host_count);
    if (sites.size() > kMaxExactSiteCount) {
      const auto get_id = [&](HostIndex host) { return members[host].host_id; };
      const double fraction =
          RandomGenerator(get_id(std::ranges::min(hosts, {}, get_id))).draw_fraction();
      priority *= fraction / ((1 - fraction) * (static_cast<double>(host_count) - priority));
    }
    priorities.emplace_back(priority, mix_bits(priorities.size() + 1));
  }
  std::ranges::stable_sort(order, std::greater{},
                           [&](std::size_t site) { return priorities[site]; });
  order.resize(witness_count - std::reduce(counts.begin(), counts.end()));
  for (const std::size_t site : order) ++counts[site];
  return counts;
}

// The most witnesses in any group of sites with up to a third of the hosts: a knapsack problem.
std::size_t count_max_witnesses_in_third(const SiteCandidates& sites, std::size_t host_count,
                                         const std::vector<std::size_t>& witness_counts) {
  std::vector<std::size_t> min_host_counts(kMaxWitnessCount + 1, host_count);
  min_host_counts[0] = 0;
  std::size_t max_count = 0;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    const std::size_t count = witness_counts[site];
    for (std::size_t total = kMaxWitnessCount; count > 0 && total >= count; --total) {
      min_host_counts[total] =
          std::min(min_host_counts[total], min_host_counts[total - count] + sites[site].size());
      if (3 * min_host_counts[total] <= host_count) max_count = std::max(max_count, total);
    }
  }
  return max_count;
}

std::size_t compute_quorum(std::size_t witness_count, std::size_t max_count_in_third) {
  const std::size_t half = (witness_count + 1) / 2;
  // A quorum includes this host, and its other members must not all be hostile.
  const std::size_t min_quorum = std::min(witness_count, witness_count * 3 / 10 + 2);
  return std::max(min_quorum, std::min(half, std::max(kLargeFleetQuorum, max_count_in_third + 1)));
}

// The most hosts of a sample that a set of `member_count` hosts contains, except with probability
// 1e-6. It is exact if the sample is the whole fleet.
std::size_t count_max_sampled_hosts(std::size_t member_count, std::size_t host_count,
                                    std::size_t sample_count) {
  if (host_count <= sample_count) return member_count;
  constexpr double kDeviationCount = 4.75;
  const double share = static_cast<double>(member_count) / static_cast<double>(host_count);
  const double mean = static_cast<double>(sample_count) * share;
  const double variance = mean * (1 - share) * static_cast<double>(host_count - sample_count) /
                          static_cast<double>(host_count - 1);
  return static_cast<std::size_t>(mean + kDeviationCount * std::sqrt(variance));
}

}  // namespace

Stripe compute_stripe(std::uint64_t host_id) { return mix_bits(~host_id) % kStripeCount; }

std::size_t count_max_uninformed_hosts(std::size_t host_count, std::size_t sample_count) {
  return count_max_sampled_hosts(host_count / 3 + host_count * 3 / 10, host_count, sample_count);
}

FleetLayout::FleetLayout(const std::vector<Member>& members) : positions_(members.size()) {
  SiteCandidates hosts_by_site;
  for (HostIndex host = 0; host < members.size(); ++host) {
    const std::size_t site_index = members[host].site_index;
    if (site_index >= hosts_by_site.size()) hosts_by_site.resize(site_index + 1);
    hosts_by_site[site_index].push_back(host);
  }
  SiteCandidates sites;
  std::size_t host_count = 0;
  for (std::vector<HostIndex>& hosts : hosts_by_site) {
    if (hosts.empty()) continue;
    add_cells(members, hosts);
    std::erase_if(hosts, [&](HostIndex host) { return !members[host].is_counted; });
    host_count += hosts.size();
    if (!hosts.empty()) sites.push_back(std::move(hosts));
  }

  const std::size_t witness_count = std::min(host_count, kMaxWitnessCount);
  const auto counts = apportion_witnesses(members, sites, host_count, witness_count);
  const std::size_t max_uninformed_count = count_max_uninformed_hosts(host_count, witness_count);
  committees_.assign(
      std::min(kMaxCommitteeCount, 1 + host_count / kHostsPerStandbyCommittee),
      {.quorum =
           compute_quorum(witness_count, count_max_witnesses_in_third(sites, host_count, counts)),
       .max_hostile_count = count_max_sampled_hosts(host_count * 3 / 10, host_count, witness_count),
       .min_informed_count = witness_count - max_uninformed_count,
       .witness_counts = std::vector<std::uint8_t>(cells_.size())});
  for (std::size_t index = 0; index < committees_.size(); ++index) {
    const std::uint64_t salt = mix_bits(~index);
    for (std::size_t site = 0; site < sites.size(); ++site) {
      std::vector<HostIndex> selected(counts[site]);
      const auto get_hash = [&](HostIndex host) {
        return std::pair(mix_bits(members[host].host_id ^ salt), host);
      };
      std::ranges::partial_sort_copy(sites[site], selected, {}, get_hash, get_hash);
      for (const HostIndex host : selected) {
        committees_[index].witnesses.push_back(host);
        ++committees_[index].witness_counts[get_cell(host)];
        committee_key_ = mix_bits(committee_key_ ^ members[host].host_id) + committees_[0].quorum;
      }
    }
  }
  assign_carriers(members);
}

// A small cell is a whole site, so it has as many witnesses in every committee.
void FleetLayout::assign_carriers(const std::vector<Member>& members) {
  const auto is_small = [&](CellIndex cell) {
    return cells_[cell].hosts.size() < kMinDirectCellSize;
  };
  const auto can_carry = [&](CellIndex cell) {
    return is_small(cell) && committees_.front().witness_counts[cell] == 0;
  };
  std::vector<CellIndex> cells(cells_.size());
  std::iota(cells.begin(), cells.end(), 0);
  if (std::ranges::count_if(cells, can_carry) < static_cast<std::ptrdiff_t>(kMinCarrierCount))
    return;
  std::ranges::copy_if(cells, std::back_inserter(carried_cells_), is_small);
  for (const CellIndex index : carried_cells_) {
    Cell& cell = cells_[index];
    cell.is_carried = true;
    if (!can_carry(index)) continue;
    cell.stripe = compute_stripe(members[cell.hosts.front()].host_id);
    ++carrier_counts_[*cell.stripe];
  }
  for (std::size_t& count : carrier_counts_)
    count = std::max(count, carried_cells_.size() / (kMaxCarrierLoad * kStripeCount));
}

void FleetLayout::add_cells(const std::vector<Member>& members,
                            const std::vector<HostIndex>& site_hosts) {
  // With a power of two, a growing site splits each cell and keeps its relays.
  std::vector<Cell> cells(std::bit_ceil((site_hosts.size() - 1) / kMaxMeanCellSize + 1));
  for (const HostIndex host : site_hosts) {
    Cell& cell = cells[mix_bits(members[host].host_id) % cells.size()];
    cell.hosts.push_back(host);
    cell.counted_count += members[host].is_counted ? 1 : 0;
  }
  for (Cell& cell : cells) {
    if (cell.hosts.empty()) continue;
    std::vector<std::tuple<bool, std::uint64_t, HostIndex>> order;
    order.reserve(cell.hosts.size());
    for (const HostIndex host : cell.hosts)
      order.emplace_back(!members[host].is_counted, mix_bits(members[host].host_id), host);
    std::ranges::sort(order);
    for (std::uint32_t rank = 0; rank < cell.hosts.size(); ++rank) {
      cell.hosts[rank] = std::get<2>(order[rank]);
      positions_[cell.hosts[rank]] = {static_cast<CellIndex>(cells_.size()), rank};
    }
    if (cell.hosts.size() <= kMaxTinyCellSize) ++tiny_cell_count_;
    cells_.push_back(std::move(cell));
  }
}

}  // namespace tocsin::overlay
