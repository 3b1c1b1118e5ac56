#include "sandbox/stall_meter.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

using namespace std::chrono_literals;

TEST(StallMeter, one_jump_of_the_cpu_clock_is_no_stall) {
  StallMeter meter(4ms);
  EXPECT_FALSE(meter.add_sample(1ms, 1));
  EXPECT_FALSE(meter.add_sample(20ms, 1));
  EXPECT_FALSE(meter.add_sample(21ms, 2));
}

TEST(StallMeter, reports_a_loop_at_the_stall_limit) {
  StallMeter meter(4ms);
  for (Duration cpu_time = 1ms; cpu_time <= 5ms; cpu_time += 1ms) {
    ASSERT_TRUE(meter.needs_sample(cpu_time));
    EXPECT_EQ(meter.add_sample(cpu_time, 1), cpu_time == 5ms);
    EXPECT_FALSE(meter.needs_sample(cpu_time));
  }
}

}  // namespace
}  // namespace tocsin
