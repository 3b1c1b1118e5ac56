#include "overlay/wan/partner_table.h"

#include <gtest/gtest.h>

#include <set>

namespace tocsin::overlay::wan {
namespace {

using Pairs = std::multiset<std::pair<HostIndex, HostIndex>>;

Membership make_membership(const std::vector<std::size_t>& site_sizes) {
  std::vector<Member> members;
  for (std::size_t site = 0; site < site_sizes.size(); ++site) {
    for (std::size_t count = 0; count < site_sizes[site]; ++count) {
      members.push_back({mix_bits(members.size()), static_cast<std::uint16_t>(site)});
    }
  }
  return {1, members};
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
  for (int trial = 0; trial < 50; ++trial) {
    std::vector<std::size_t> sizes(2 + random.draw_index(30));
    for (std::size_t& size : sizes) size = 1 + random.draw_index(1 + random.draw_index(80));
    const Membership membership = make_membership(sizes);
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

TEST(Partners, are_absent_in_a_fleet_of_one_site) {
  EXPECT_TRUE(list_pairs(make_membership({4000})).empty());
}

}  // namespace
}  // namespace tocsin::overlay::wan
