#include "sandbox/linux/replay/idle_policy.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using enum InputProgress;

const TimedWait kShortSleep{{1, 0x1000}, 10ms, true};
const TimedWait kLongSleep{{1, 0x2000}, 30s, true};
const TimedWait kEventLoopTick{{2, 0x1000}, 100ms, false};
const TimedWait kReadTimeout{{2, 0x1000}, 60s, false};

TEST(IdlePolicyTest, ignores_housekeeping_and_long_read_timeouts) {
  IdlePolicy policy({kLongSleep, kEventLoopTick});
  EXPECT_TRUE(policy.is_idle({kLongSleep, kEventLoopTick}, Unanswered, TimePoint()));
  EXPECT_TRUE(IdlePolicy({}).is_idle({kReadTimeout}, Unanswered, TimePoint()));
}

TEST(IdlePolicyTest, waits_for_a_sleep_that_began_after_the_input) {
  IdlePolicy policy({kShortSleep});
  EXPECT_FALSE(policy.is_idle({kLongSleep}, Answered, TimePoint()));
  EXPECT_FALSE(policy.is_idle({kLongSleep}, Answered, TimePoint(29s)));
}

TEST(IdlePolicyTest, waits_for_a_late_timer_until_its_task_has_run) {
  TimedWait wait = kShortSleep;
  wait.context_switch_count = 7;
  IdlePolicy policy({wait});
  EXPECT_FALSE(policy.is_idle({wait}, Unread, TimePoint()));
  EXPECT_FALSE(policy.is_idle({wait}, Unread, TimePoint(1s)));
  wait.context_switch_count = 8;
  EXPECT_TRUE(policy.is_idle({wait}, Unread, TimePoint(1s)));
}

TEST(IdlePolicyTest, stops_waiting_for_an_endless_loop_of_short_sleeps) {
  IdlePolicy policy({});
  EXPECT_FALSE(policy.is_idle({kShortSleep}, Answered, TimePoint()));
  EXPECT_FALSE(policy.is_idle({kShortSleep}, Answered, TimePoint(900ms)));
  EXPECT_TRUE(policy.is_idle({kShortSleep}, Answered, TimePoint(1100ms)));
  policy.restart_waits();
  EXPECT_TRUE(policy.is_idle({kShortSleep}, Answered, TimePoint(1101ms)));
}

TEST(IdlePolicyTest, waits_for_one_tick_when_input_is_unread_or_a_timer_is_new) {
  for (const auto& [initial, progress] :
       {std::pair{kEventLoopTick, Unread}, {kReadTimeout, Unanswered}}) {
    IdlePolicy policy({initial});
    EXPECT_FALSE(policy.is_idle({kEventLoopTick}, progress, TimePoint()));
    EXPECT_FALSE(policy.is_idle({kEventLoopTick}, progress, TimePoint(100ms)));
    EXPECT_TRUE(policy.is_idle({kEventLoopTick}, progress, TimePoint(102ms)));
  }
}

}  // namespace
}  // namespace tocsin
