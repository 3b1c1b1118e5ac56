#include "overlay/wan/partner_table.h"

#include <gtest/gtest.h>

#include <set>

namespace tocsin::overlay::wan {
namespace {

using Pairs = std::multiset<std::pair<HostIndex, HostIndex>>;

std::vector<Member> make_members(const std::vector<std::size_t>& site_sizes) {
  std::vector<Member> members;
  for (std::size_t site = 0; site < site_sizes.size(); ++site) {
    for (std::size_t count = 0; count < site_sizes[site]; ++count) {
      members.push_back({mix_bits(members.size()), static_cast<std::uint16_t>(site)});
    }
  }
  return members;
}

Membership make_membership(const std::vector<std::size_t>& site_sizes, std::uint64_t revision = 0) {
  return {1, make_members(site_sizes), Membership::RingLookup::Scan, revision};
}

Pairs list_pairs(const Membership& membership) {
  Pairs pairs;
  for (HostIndex host = 0; host < membership.get_host_count(); ++host) {
    for (const Partner& partner : list_partners(membership, host))
      pairs.emplace(host, partner.host);
  }
  return pairs;
}

TEST(Partners, are_mutual_distinct_and_in_other_sites) {
  RandomGenerator random(1);
  for (int trial = 0; trial < 75; ++trial) {
    std::vector<std::size_t> sizes(2 + random.draw_index(30));
    for (std::size_t& size : sizes) size = 1 + random.draw_index(1 + random.draw_index(80));
    const Membership membership = make_membership(sizes, trial < 50 ? 0 : 2);
    const Pairs pairs = list_pairs(membership);
    std::set<std::uint16_t> paired_sites;
    for (const auto& [host, partner] : pairs) {
      ASSERT_EQ(pairs.count({partner, host}), 1) << "trial=" << trial;
      ASSERT_FALSE(membership.is_same_site(host, partner));
      paired_sites.insert(membership.get_member(host).site_index);
    }
    EXPECT_EQ(paired_sites.size(), sizes.size());
  }
}

TEST(Partners, number_about_512_for_a_large_site_and_16_for_a_single_host) {
  const Pairs pairs = list_pairs(make_membership({1, 700, 700, 300, 1200}));
  const auto count_pairs = [&](HostIndex first_host, HostIndex end_host) {
    return static_cast<double>(
        std::distance(pairs.lower_bound({first_host, 0}), pairs.lower_bound({end_host, 0})));
  };
  EXPECT_NEAR(count_pairs(0, 1), 16, 4);
  EXPECT_NEAR(count_pairs(1, 701), 512, 8);
}

// A site that lags computes its pairs from an older revision than its partners do.
TEST(Partners, stay_when_revisions_remove_and_add_hosts_and_sites) {
  const auto list_id_pairs = [](const std::vector<Member>& members) {
    std::set<std::pair<HostId, HostId>> id_pairs;
    for (const auto& [host, partner] :
         list_pairs(Membership(1, members, Membership::RingLookup::Scan, 2)))
      id_pairs.emplace(members[host].host_id, members[partner].host_id);
    return id_pairs;
  };
  std::vector<std::size_t> sizes(30, 20);
  sizes.front() = 1;
  std::vector<Member> members = make_members(sizes);
  const auto old_pairs = list_id_pairs(members);
  // The first site and a twentieth of the other hosts leave, and as many join.
  for (std::size_t index = 0; index < members.size(); index += 20)
    members[index] = {mix_bits(~index), index == 0 ? std::uint16_t{30} : members[index].site_index};
  const auto new_pairs = list_id_pairs(members);
  const auto kept_count = static_cast<std::size_t>(
      std::ranges::count_if(old_pairs, [&](const auto& pair) { return new_pairs.contains(pair); }));
  EXPECT_GT(old_pairs.size(), 15 * members.size());
  EXPECT_GT(kept_count, old_pairs.size() * 3 / 4);
}

TEST(Partners, are_absent_in_a_fleet_of_one_site) {
  EXPECT_TRUE(list_pairs(make_membership({4000})).empty());
}

}  // namespace
}  // namespace tocsin::overlay::wan
