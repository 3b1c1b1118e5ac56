#include "agent/bug_lineage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tocsin {
namespace {

using testing::ElementsAre;

// Each proof is an alert, a build and a bug.
BugLineage make_lineage(const std::vector<std::array<std::uint8_t, 3>>& proofs) {
  BugLineage lineage;
  for (const auto& [alert, build, bug] : proofs) lineage.add_proof({{alert}}, {{build}}, {{bug}});
  return lineage;
}

TEST(BugLineageTest, follows_a_bug_through_several_alerts_and_builds) {
  const BugLineage lineage = make_lineage({{1, 1, 1}, {1, 2, 2}, {2, 2, 2}, {2, 3, 3}, {3, 3, 4}});
  EXPECT_THAT(lineage.list_equivalent_ids({{3}}), ElementsAre(BugId{{1}}, BugId{{2}}, BugId{{3}}));
  EXPECT_THAT(lineage.list_equivalent_ids({{4}}), ElementsAre(BugId{{4}}));
  EXPECT_THAT(lineage.list_equivalent_ids({{5}}), ElementsAre(BugId{{5}}));
}

TEST(BugLineageTest, separates_bugs_of_one_build_when_an_alert_runs_on_into_the_other) {
  const BugLineage lineage = make_lineage({{1, 1, 1}, {2, 1, 2}, {1, 2, 2}});
  EXPECT_THAT(lineage.list_equivalent_ids({{1}}), ElementsAre(BugId{{1}}));
  EXPECT_THAT(lineage.list_equivalent_ids({{2}}), ElementsAre(BugId{{2}}));
}

TEST(BugLineageTest, leaves_a_new_id_alone_when_the_alerts_of_two_bugs_prove_it) {
  const BugLineage lineage = make_lineage({{1, 1, 1}, {2, 1, 2}, {1, 2, 3}, {2, 2, 3}});
  EXPECT_THAT(lineage.list_candidates({{1}}, {{3}}), ElementsAre(BugId{{1}}, BugId{{2}}));
  for (const std::uint8_t bug : {1, 2, 3})
    EXPECT_THAT(lineage.list_equivalent_ids({{bug}}), ElementsAre(BugId{{bug}}));
}

}  // namespace
}  // namespace tocsin
