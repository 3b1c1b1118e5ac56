#include "verifier/replay_budget.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

using namespace std::chrono_literals;

TEST(RunAllowance, counts_the_start_only_for_a_virtual_machine) {
  EXPECT_EQ(get_run_allowance(1ms, 300ms, /*has_generated_code=*/false), 8ms);
  EXPECT_EQ(get_run_allowance(1ms, 300ms, /*has_generated_code=*/true), 608ms);
  EXPECT_EQ(get_run_allowance(1ms, 30s, /*has_generated_code=*/true), kMaxRunAllowance);
}

}  // namespace
}  // namespace tocsin
