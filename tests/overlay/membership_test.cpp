#include <gtest/gtest.h>

#include <set>

#include "overlay/hashing.h"
#include "overlay/topology/candidate_list.h"

namespace tocsin::overlay {
namespace {

std::vector<Member> make_members(std::size_t count) {
  std::vector<Member> members;
  for (std::size_t index = 0; index < count; ++index) {
    members.push_back({mix_bits(index), static_cast<std::uint16_t>(index % 3), index % 7 != 1});
  }
  return members;
}

std::set<HostIndex> list_candidates(const Membership& membership, HostIndex host,
                                    std::size_t count) {
  CandidateList candidates(membership, host);
  const auto prefix = candidates.get_prefix(count);
  return {prefix.begin(), prefix.end()};
}

TEST(Membership, scanning_and_indexing_agree_and_adjacency_is_mutual) {
  for (const std::size_t host_count : {1, 2, 4, 100}) {
    const Membership scanned(1, make_members(host_count));
    const Membership indexed(1, make_members(host_count), Membership::RingLookup::Index);
    for (HostIndex host = 0; host < host_count; ++host) {
      for (std::size_t ring = 0; ring < kSiteRingCount; ++ring) {
        const auto adjacent = scanned.find_adjacent_in_site(host, ring);
        ASSERT_EQ(adjacent, indexed.find_adjacent_in_site(host, ring));
        ASSERT_EQ(scanned.find_adjacent_in_site(adjacent[0], ring)[1], host);
        ASSERT_TRUE(scanned.is_same_site(host, adjacent[0]));
      }
    }
  }
}

TEST(Membership, candidates_in_a_small_site_are_all_of_its_other_hosts) {
  const Membership membership(1, make_members(150));
  std::set<HostIndex> expected;
  for (HostIndex host = 1; host < 150; ++host) {
    if (membership.is_same_site(0, host)) expected.insert(host);
  }
  EXPECT_EQ(list_candidates(membership, 0, 1000), expected);
}

TEST(Membership, adding_a_host_changes_few_candidate_lists) {
  const Membership before(1, make_members(500));
  const Membership after(2, make_members(501));
  std::size_t changed_count = 0;
  for (HostIndex host = 0; host < 500; ++host) {
    if (list_candidates(before, host, 32) != list_candidates(after, host, 32)) ++changed_count;
  }
  EXPECT_NEAR(changed_count, 32, 6);
}

}  // namespace
}  // namespace tocsin::overlay
