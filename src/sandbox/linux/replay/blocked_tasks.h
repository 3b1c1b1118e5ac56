#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "common/time.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {

// A blocking syscall that will return by itself.
struct TimedWait {
  // The task and its stack pointer, which tell one call site's waits from another's.
  using Key = std::pair<int, std::uint64_t>;

  Key key;
  Duration timeout{};     // At least the remaining time.
  bool is_sleep = false;  // It waits for nothing but time.
  // How often the task has blocked. Unset for a wait that has not begun.
  std::optional<int> context_switch_count;
  std::int64_t syscall_number = 0;  // SYS_timerfd_settime for a timerfd.
  bool has_deadline = false;  // The service has given a time of its clock instead of a duration.
};

// Returns the timeout in the arguments of a blocking syscall, if it has one.
[[nodiscard]] std::optional<Duration> read_syscall_timeout(int task_id,
                                                           const BlockedSyscall& blocked);
[[nodiscard]] bool is_sleep(const BlockedSyscall& blocked);
// Returns std::nullopt unless the call has a timeout of at most max_timeout.
[[nodiscard]] std::optional<TimedWait> describe_timed_wait(int task_id,
                                                           const BlockedSyscall& blocked,
                                                           Duration max_timeout = Duration::max());
[[nodiscard]] Duration sum_cpu_times(const std::vector<int>& process_ids);

// Keeps the tasks' files in /proc open between scans.
class BlockedTaskScanner {
 public:
  // If there was an instant at which all the tasks were blocked, returns those of their waits that
  // have a timeout. process_ids must cover the tasks.
  [[nodiscard]] std::optional<std::vector<TimedWait>> scan_tasks(
      std::vector<int> task_ids, const std::vector<int>& process_ids);

 private:
  struct TaskFiles {
    FileDescriptor syscall;
    FileDescriptor stat;
    std::optional<BlockedSyscall> last_call{};  // Never restart_syscall.
  };

  [[nodiscard]] bool scan_task(int task_id, std::vector<TimedWait>& waits);

  std::map<int, TaskFiles> files_by_task_;
  int last_running_task_id_ = 0;
};

// Returns how long to wait before the next scan, given the time since the last activity.
[[nodiscard]] Duration get_scan_interval(Duration inactive_time);

}  // namespace tocsin
