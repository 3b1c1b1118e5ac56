#include <gtest/gtest.h>

#include <set>

#include "overlay/hashing.h"
#include "overlay/topology/membership.h"

namespace tocsin::overlay {
namespace {

std::vector<Member> make_members(const std::vector<std::size_t>& site_sizes) {
  std::vector<Member> members;
  for (std::size_t site = 0; site < site_sizes.size(); ++site) {
    for (std::size_t index = 0; index < site_sizes[site]; ++index) {
      members.push_back({mix_bits(site << 32 | index), static_cast<std::uint16_t>(site)});
    }
  }
  return members;
}

TEST(FleetLayout, quorum_is_half_of_a_small_fleet_and_56_of_a_large_one) {
  for (const auto& [host_count, quorum] : std::vector<std::pair<std::size_t, std::size_t>>{
           {1, 1}, {2, 2}, {3, 2}, {4, 3}, {5, 3}, {10, 5}, {100, 50}, {128, 56}, {40'000, 56}}) {
    EXPECT_EQ(FleetLayout(make_members({host_count})).get_committee(0).quorum, quorum);
  }
}

TEST(FleetLayout, third_of_the_hosts_has_no_quorum_when_rounding_favours_its_sites) {
  // A witness stands for 1,000 hosts. Each of the first 30 sites is rounded up by almost half.
  std::vector<std::size_t> site_sizes(3, 501);
  site_sizes.resize(30, 1501);
  site_sizes.resize(49, 2499);
  site_sizes.resize(60, 3499);
  const std::vector<Member> members = make_members(site_sizes);
  const FleetLayout layout(members);
  const Committee& committee = layout.get_committee(0);
  const std::size_t count = std::ranges::count_if(
      committee.witnesses, [&](HostIndex host) { return members[host].site_index < 30; });
  EXPECT_EQ(count, 57);
  EXPECT_GT(committee.quorum, count);
}

TEST(FleetLayout, sites_of_similar_size_get_their_share_of_witnesses_among_hundreds) {
  // The largest remainders would give all witnesses to the first 150 sites, a third of the hosts.
  std::vector<std::size_t> site_sizes(150, 30);
  site_sizes.resize(600, 20);
  const std::vector<Member> members = make_members(site_sizes);
  const FleetLayout layout(members);
  const Committee& committee = layout.get_committee(0);
  const std::size_t count = std::ranges::count_if(
      committee.witnesses, [&](HostIndex host) { return members[host].site_index < 150; });
  EXPECT_EQ(committee.witnesses.size(), kMaxWitnessCount);
  EXPECT_GT(count, 28);
  EXPECT_LT(count, committee.quorum);
}

TEST(FleetLayout, small_cells_without_witnesses_carry_once_each_stripe_can_have_eight) {
  EXPECT_FALSE(FleetLayout(make_members(std::vector<std::size_t>(255, 4))).has_carriers());
  std::vector<std::size_t> site_sizes(600, 10);
  site_sizes[0] = 700;
  const FleetLayout layout(make_members(site_sizes));
  EXPECT_EQ(layout.get_carried_cells().size(), 599);
  for (CellIndex cell = 0; cell < layout.get_cell_count(); ++cell) {
    EXPECT_EQ(layout.is_carried(cell), cell > 0);
    EXPECT_EQ(layout.get_stripe(cell).has_value(),
              layout.get_committee(0).witness_counts[cell] == 0);
  }
}

TEST(FleetLayout, adding_a_hundredth_of_the_hosts_replaces_few_witnesses) {
  std::set<HostId> witness_ids;
  for (const std::size_t site_size : {700, 707}) {
    const std::vector<Member> members = make_members(std::vector<std::size_t>(10, site_size));
    const FleetLayout layout(members);
    for (const HostIndex host : layout.get_committee(0).witnesses) {
      witness_ids.insert(members[host].host_id);
    }
  }
  EXPECT_LE(witness_ids.size(), kMaxWitnessCount + 5);
}

TEST(FleetLayout, large_site_is_split_into_cells_and_counted_hosts_rank_first) {
  std::vector<Member> members = make_members({40'000});
  for (std::size_t index = 0; index < members.size(); index += 2) members[index].is_counted = false;
  const FleetLayout layout(members);
  ASSERT_EQ(layout.get_cell_count(), 32);
  for (HostIndex host = 0; host < members.size(); ++host) {
    const CellIndex cell = layout.get_cell(host);
    ASSERT_EQ(layout.get_cell_hosts(cell)[layout.get_rank(host)], host);
    ASSERT_EQ(layout.get_rank(host) < layout.get_counted_hosts(cell).size(), host % 2 == 1);
  }
}

}  // namespace
}  // namespace tocsin::overlay
