#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>

#include "agent/on_demand_thread.h"
#include "resources/system_resources.h"

namespace tocsin {
namespace {

// The test changes the priority of its process, so it runs in a child.
[[noreturn]] void compare_priorities(CpuPriority priority) {
  set_process_priority(priority);
  int nice_value = 100;
  std::thread thread;
  if (restart_thread(thread, [&] { nice_value = getpriority(PRIO_PROCESS, 0); })) thread.join();
  std::_Exit(nice_value == getpriority(PRIO_PROCESS, 0) ? 0 : 1);
}

TEST(OnDemandThread, has_the_priority_of_the_main_thread) {
  EXPECT_EXIT(compare_priorities(CpuPriority::Lease), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(compare_priorities(CpuPriority::Normal), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tocsin
