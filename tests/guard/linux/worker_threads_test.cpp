#include "guard/proxy/worker_threads.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

namespace tocsin {
namespace {

[[noreturn]] void run_task_with_room_for_two_threads() {
  constexpr uid_t kFirstUnusedUserId = 40'000;
  const rlimit limit{3, 3};
  if (setrlimit(RLIMIT_NPROC, &limit) != 0 || setuid(kFirstUnusedUserId + getpid() % 20'000) != 0)
    std::_Exit(2);
  alarm(20);
  EventLoop loop;
  WorkerThreads workers(loop);
  if (workers.submit_task([] { std::_Exit(0); }, [] {})) pause();
  std::_Exit(1);
}

TEST(WorkerThreadsTest, runs_tasks_when_only_some_threads_can_start) {
  if (geteuid() != 0) GTEST_SKIP() << "an exact task limit needs a user ID of its own";
  EXPECT_EXIT(run_task_with_room_for_two_threads(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tocsin
