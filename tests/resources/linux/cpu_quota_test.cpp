#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>

#include "platform/child_process.h"
#include "platform/clock.h"
#include "resources/host_resources.h"
#include "tests/support/result_matchers.h"
#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

// The test changes the priority of its process, so it runs in a child.
[[noreturn]] void run_until_demoted() {
  asio::io_context io_context;
  HostResources& resources = HostResources::get(io_context);
  resources.raise_own_priority();
  if (!resources.can_raise_priority()) std::_Exit(0);
  if (getpriority(PRIO_PROCESS, 0) >= 0) std::_Exit(1);

  const TimePoint start_time = get_current_time();
  Duration urgent_duration{};
  while (resources.try_take_urgent_slice()) urgent_duration += HostResources::kUrgentSlice;
  if (urgent_duration < 1s || urgent_duration > 1s + (get_current_time() - start_time) / 5)
    std::_Exit(2);
  resources.return_urgent_time(HostResources::kUrgentSlice);
  if (!resources.try_take_urgent_slice()) std::_Exit(3);

  while (getpriority(PRIO_PROCESS, 0) < 0) io_context.poll();
  while (getpriority(PRIO_PROCESS, 0) == 0) io_context.run_one();
  std::_Exit(0);
}

TEST(CpuQuota, limits_urgent_work_and_demotes_a_busy_agent_until_it_is_idle) {
  EXPECT_EXIT(run_until_demoted(), testing::ExitedWithCode(0), "");
}

TEST(CpuQuota, counts_the_cpu_time_of_a_reaped_descendant) {
  // The kernel ends the inner shell after one second of CPU time.
  const ChildProcess helper = require_value(ChildProcess::spawn(
      {{"/bin/sh", "-c", "sh -c 'ulimit -t 1; while :; do :; done' 2>&-; exec sleep 600"}}));
  const Path name_path = fmt::format("/proc/{}/comm", helper.get_pid());
  ASSERT_TRUE(wait_until([&] { return read_file(name_path) == "sleep\n"; }, 2min));
  EXPECT_GT(read_helper_cpu_time(helper.get_pid()), 500ms);
}

}  // namespace
}  // namespace tocsin
