#pragma once

#include <map>
#include <optional>

#include "common/token_bucket.h"
#include "platform/linux/process/ptrace.h"
#include "supervisor/linux/sleep_sampler.h"

namespace tocsin {

// `option` is SO_RCVTIMEO or SO_SNDTIMEO.
[[nodiscard]] std::optional<Duration> get_socket_timeout(int socket, int option);

// Keeps tracing from extending a live service's timeouts.
//
// A signal that a traced task ignores still wakes it. The kernel resumes most calls with their
// remaining time, but epoll_wait, sigtimedwait, semtimedop, io_getevents and socket calls with a
// timeout fail with EINTR (signal(7)). The tracer restarts those, and this class ends them at their
// original deadline.
//
// It sees a call begin if the task has just forked or ignored a signal, within a budget of syscall
// stops. Any other call counts as begun when SleepSampler first found it, or else at its first
// interruption, so it ends late by one sampling interval at most.
//
// Where the task's seccomp filter forbids restart_syscall, a wait is treated like epoll_wait too.
class TimeoutRestorer {
 public:
  CallPredicate allows_call = [](int, const SystemCall&, std::uint64_t) { return true; };

  // Call for every event of the service, before the task is resumed.
  void observe_event(const TaskEvent& event);
  // Interrupts the calls whose deadline has passed. Their next event completes them.
  void expire_calls(const std::set<int>& task_ids);

  // True while the task must stop at each syscall.
  [[nodiscard]] bool is_following(int task_id) const { return tasks_.contains(task_id); }
  [[nodiscard]] Duration get_poll_timeout() const;

 private:
  struct FollowedTask {
    int remaining_stop_count = 0;
    std::optional<TimePoint> entry_time;  // Of the current call.
    std::optional<TimePoint> deadline;    // Set once the current call has been restarted.
    std::int64_t timeout_result = 0;
    bool is_expired = false;
  };

  void follow_task(int task_id);
  // Returns true if the task's call now fails with EINTR instead.
  [[nodiscard]] bool prevent_restart_syscall(int task_id, Registers& registers) const;
  void observe_interruption(int task_id, const Registers& registers);
  void observe_signal(const TaskEvent& event);
  void observe_syscall_stop(int task_id);

  std::map<int, FollowedTask> tasks_;
  SleepSampler sampler_;
  // At 25 to 100 us for each stop, following costs a forking server at most 1% of a core.
  TokenBucket<512, 10> stop_budget_;
};

}  // namespace tocsin
