#include "overlay/wan/stripe_tree.h"

#include <gtest/gtest.h>

#include <map>

namespace tocsin::overlay::wan {
namespace {

TEST(StripeTree, each_site_gets_each_stripe_once_and_sends_at_most_two_copies) {
  for (const std::uint16_t site_count : {2, 3, 9, 10, 75, 600}) {
    std::vector<Member> members;
    for (std::uint16_t site = 0; site < site_count; ++site) members.push_back({site, site});
    const StripeTree tree(Membership(1, members), 0, AlertId{}, kMaxStripeCount);
    std::map<std::uint16_t, std::size_t> sent_stripe_counts;
    for (std::size_t stripe = 0; stripe < tree.get_stripe_count(); ++stripe) {
      std::vector<std::uint16_t> reached_sites{0};
      for (std::size_t index = 0; index < reached_sites.size(); ++index) {
        const std::uint16_t parent = reached_sites[index];
        for (const std::uint16_t child : tree.get_children(stripe, parent)) {
          ASSERT_EQ(std::ranges::count(reached_sites, child), 0);
          EXPECT_EQ(tree.find_source(stripe, child, 0), parent);
          for (std::size_t failure_count = 1; failure_count < 5; ++failure_count) {
            const std::uint16_t source = tree.find_source(stripe, child, failure_count);
            EXPECT_EQ(std::ranges::count(reached_sites, source), 1);
          }
          reached_sites.push_back(child);
          ++sent_stripe_counts[parent];
        }
      }
      EXPECT_EQ(reached_sites.size(), site_count);
    }
    for (const auto& [site, count] : sent_stripe_counts)
      EXPECT_LE(count, 2 * tree.get_stripe_count()) << "site_count=" << site_count;
  }
}

}  // namespace
}  // namespace tocsin::overlay::wan
