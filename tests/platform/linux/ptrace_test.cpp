#include "platform/linux/process/ptrace.h"

#include <gtest/gtest.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace tocsin {
namespace {

// Exits with the signal that ends a traced child which raises SIGQUIT, or with 0 if it survives.
[[noreturn]] void deliver_core_signal(sighandler_t disposition) {
  const rlimit limit{0, 0};
  setrlimit(RLIMIT_CORE, &limit);
  const int child_id = fork();
  if (child_id == 0) {
    std::ignore = signal(SIGQUIT, disposition);
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    _exit(raise(SIGQUIT));
  }
  int status = 0;
  waitpid(child_id, &status, 0);
  resume_replica_task({child_id, TaskEventKind::Signal, SIGQUIT});
  waitpid(child_id, &status, 0);
  _exit(WIFSIGNALED(status) ? WTERMSIG(status) : 0);
}

TEST(Ptrace, replica_starts_no_core_dump_under_a_hard_limit_of_zero) {
  EXPECT_EXIT(deliver_core_signal(SIG_DFL), testing::ExitedWithCode(SIGKILL), "");
  EXPECT_EXIT(deliver_core_signal(SIG_IGN), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(deliver_core_signal([](int) {}), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tocsin
