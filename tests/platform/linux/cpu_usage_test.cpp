#include "platform/linux/cpu_usage.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tocsin {
namespace {

// The first columns of a core in /proc/stat.
constexpr const char* kBusy = "90 0 10 0 0";
constexpr const char* kNiced = "2 95 3 0 0";
constexpr const char* kIdle = "1 0 1 90 8";

// The process may use 2 of 32 cores.
bool is_saturated(std::int64_t runnable_count, const char* own_ticks, const char* other_ticks,
                  bool outranks_niced_tasks = true) {
  cpu_set_t own_cores{};
  CPU_SET(0, &own_cores);
  CPU_SET(1, &own_cores);
  std::string statistics = "cpu  1 2 3 4 5 6 7 8 0 0\n";
  for (int index = 0; index < 32; ++index)
    statistics += fmt::format("cpu{} {} 0 0 0 0 0\n", index, index < 2 ? own_ticks : other_ticks);
  statistics += "intr 5 0 0\n";
  return CpuLoad{runnable_count, 32, 2,
                 parse_cpu_ticks(statistics, own_cores, outranks_niced_tasks)}
      .is_saturated();
}

TEST(CpuLoad, is_judged_from_the_own_cores) {
  EXPECT_FALSE(is_saturated(100, kIdle, kBusy));
  EXPECT_TRUE(is_saturated(10, kBusy, kIdle));
  EXPECT_FALSE(is_saturated(33, kBusy, kBusy));
  EXPECT_TRUE(is_saturated(100, kBusy, kBusy));
}

TEST(CpuLoad, ignores_tasks_that_yield_to_the_caller) {
  EXPECT_FALSE(is_saturated(100, kNiced, kNiced));
  EXPECT_TRUE(is_saturated(100, kNiced, kNiced, /*outranks_niced_tasks=*/false));
}

TEST(CpuLoad, is_that_of_the_machine_without_a_sample) {
  EXPECT_FALSE((CpuLoad{64, 32, 2}).is_saturated());
  EXPECT_TRUE((CpuLoad{65, 32, 2, CpuTicks{}}).is_saturated());
}

}  // namespace
}  // namespace tocsin
