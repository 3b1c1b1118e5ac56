#include "sandbox/linux/replay/task_table.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "platform/linux/process/process_control.h"

namespace tocsin {
namespace {

// Starts a service of two processes, which both spin on a system call.
[[noreturn]] void run_init_process(int start_descriptor) {
  char byte = 0;
  if (read(start_descriptor, &byte, 1) != 1) _exit(1);
  if (syscall(SYS_fork) != 0) {
    while (true) syscall(SYS_pause);
  }
  syscall(SYS_fork);
  while (true) syscall(SYS_sched_yield);
}

TEST(TaskTableTest, SpinningTaskStarvesNoOther) {
  std::array<int, 2> start_pipe{};
  ASSERT_EQ(pipe(start_pipe.data()), 0);
  const int init_id = fork();
  if (init_id == 0) run_init_process(start_pipe[0]);
  start_process_group(init_id);
  TaskTable table(init_id);
  EXPECT_TRUE(seize_process(init_id));
  EXPECT_EQ(write(start_pipe[1], "", 1), 1);

  std::map<int, int> event_counts;
  for (int total_count = 0; total_count < 2000;) {
    const std::optional<TaskEvent> event = table.wait_for_event();
    if (!event) break;
    // Events count from the second task's first stop on.
    int& event_count = event_counts[event->task_id];
    if (event_counts.size() == 2) {
      ++event_count;
      ++total_count;
    }
    resume_task(event->task_id, ResumeMode::StopAtSyscall);
    // The task stops again before the next call, as it does beside a slow tracer.
    siginfo_t info{};
    waitid(P_PID, event->task_id, &info, WEXITED | WSTOPPED | WNOWAIT | __WALL);
  }
  table.kill_service();  // There is no PID namespace.
  table.kill_sandbox();
  for (const int descriptor : start_pipe) close(descriptor);

  EXPECT_EQ(event_counts.size(), 2);
  for (const auto& [task_id, event_count] : event_counts) EXPECT_GT(event_count, 20);
}

}  // namespace
}  // namespace tocsin
