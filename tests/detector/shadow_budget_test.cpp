#include "detector/shadow_budget.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

using std::chrono::seconds;

TEST(ShadowBudget, runs_one_replay_at_a_time_with_the_default_share) {
  const TimePoint start_time(seconds(1000));
  ShadowBudget budget(0.01);
  ASSERT_TRUE(budget.try_start_replay(start_time));
  EXPECT_FALSE(budget.try_start_replay(start_time + seconds(1)));
  budget.finish_replay(seconds(1));
  EXPECT_FALSE(budget.try_start_replay(start_time + seconds(90)));
  EXPECT_TRUE(budget.try_start_replay(start_time + seconds(92)));
}

TEST(ShadowBudget, admits_a_burst_on_a_decoy) {
  ShadowBudget budget(0.5);
  int replay_count = 0;
  while (budget.try_start_replay(TimePoint(seconds(1000)))) ++replay_count;
  EXPECT_EQ(replay_count, 32);
}

}  // namespace
}  // namespace tocsin
