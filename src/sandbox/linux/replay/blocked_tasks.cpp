#include "sandbox/linux/replay/blocked_tasks.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <ctime>
#include <span>

#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Reads a timespec, or a timeval if Fraction is microseconds.
template <typename Fraction = Duration>
std::optional<Duration> read_time(int task_id, std::uint64_t address) {
  constexpr std::int64_t kMaxSeconds = std::int64_t{1} << 33;  // Keeps Duration from overflowing.
  if (address == 0) return std::nullopt;
  const auto time = read_task_value<std::array<std::int64_t, 2>>(task_id, address);
  if (!time) return std::nullopt;
  return seconds(std::clamp<std::int64_t>((*time)[0], 0, kMaxSeconds)) +
         Fraction(std::clamp<std::int64_t>((*time)[1], 0, 1'000'000'000));
}

std::optional<Duration> read_time_until(int task_id, std::uint64_t address, bool is_wall_clock) {
  const auto deadline = read_time(task_id, address);
  if (!deadline) return std::nullopt;
  const Duration current_time = is_wall_clock ? std::chrono::system_clock::now().time_since_epoch()
                                              : std::chrono::steady_clock::now().time_since_epoch();
  return std::max(*deadline - current_time, Duration::zero());
}

std::optional<Duration> convert_milliseconds(std::uint64_t argument) {
  const auto count = static_cast<std::int32_t>(argument);
  if (count < 0) return std::nullopt;
  return milliseconds(count);
}

}  // namespace

std::optional<Duration> read_syscall_timeout(int task_id, const BlockedSyscall& blocked) {
  const auto& arguments = blocked.arguments;
  switch (blocked.number) {
    case SYS_nanosleep:
      return read_time(task_id, arguments[0]);
    case SYS_clock_nanosleep:
      if ((arguments[1] & TIMER_ABSTIME) == 0) return read_time(task_id, arguments[2]);
      return read_time_until(task_id, arguments[2], arguments[0] == CLOCK_REALTIME);
    case SYS_poll:
      return convert_milliseconds(arguments[2]);
    case SYS_ppoll:
    case SYS_rt_sigtimedwait:
      return read_time(task_id, arguments[2]);
    case SYS_select:
      return read_time<microseconds>(task_id, arguments[4]);
    case SYS_pselect6:
    case SYS_io_getevents:
      return read_time(task_id, arguments[4]);
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return convert_milliseconds(arguments[3]);
    case SYS_epoll_pwait2:
    case SYS_semtimedop:
      return read_time(task_id, arguments[3]);
    case SYS_futex:
      if ((arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAIT) return read_time(task_id, arguments[3]);
      return read_time_until(task_id, arguments[3], (arguments[1] & FUTEX_CLOCK_REALTIME) != 0);
    default:
      return std::nullopt;
  }
}

bool is_sleep(const BlockedSyscall& blocked) {
  switch (blocked.number) {
    case SYS_poll:
    case SYS_ppoll:
      return blocked.arguments[1] == 0;
    case SYS_select:
    case SYS_pselect6:
      return static_cast<int>(blocked.arguments[0]) == 0;
    default:
      return blocked.number == SYS_nanosleep || blocked.number == SYS_clock_nanosleep;
  }
}

Duration sum_cpu_times(const std::vector<int>& process_ids) {
  Duration total{};
  for (const int process_id : process_ids) total += read_process_cpu_time(process_id);
  return total;
}

std::optional<TimedWait> describe_timed_wait(int task_id, const BlockedSyscall& blocked,
                                             Duration max_timeout) {
  const auto timeout = read_syscall_timeout(task_id, blocked);
  if (!timeout || *timeout > max_timeout) return std::nullopt;
  const bool has_deadline =
      (blocked.number == SYS_futex && (blocked.arguments[1] & FUTEX_CMD_MASK) != FUTEX_WAIT) ||
      (blocked.number == SYS_clock_nanosleep && (blocked.arguments[1] & TIMER_ABSTIME) != 0);
  return TimedWait{{task_id, blocked.stack_pointer},
                   *timeout,
                   is_sleep(blocked),
                   read_status_number(task_id, "voluntary_ctxt_switches"),
                   static_cast<std::int64_t>(blocked.number),
                   has_deadline};
}

bool BlockedTaskScanner::scan_task(int task_id, std::vector<TimedWait>& waits) {
  TaskFiles& files = files_by_task_[task_id];
  if (!files.stat.is_valid())
    files = {open_task_file(task_id, "syscall"), open_task_file(task_id, "stat")};
  // The syscall file alone would show a task that is stopped, or is being woken, as blocked.
  const char state = read_task_state(files.stat);
  // A main thread that called pthread_exit stays a zombie while its other threads run.
  if (state == 'Z' && read_status_field(task_id, "Threads") != "1") return true;
  auto blocked = state == 'S' ? read_blocked_syscall(files.syscall) : std::nullopt;
  if (state == 'X') files_by_task_.erase(task_id);  // The ID may have been reused.
  if (!blocked) return false;
  // A task that is woken for a signal which another thread takes restarts its call without a stop.
  if (blocked->number != SYS_restart_syscall) {
    files.last_call = blocked;
  } else if (files.last_call && files.last_call->stack_pointer == blocked->stack_pointer &&
             std::ranges::equal(std::span(files.last_call->arguments).first(3),
                                std::span(blocked->arguments).first(3))) {
    blocked->number = files.last_call->number;
  }
  if (const auto wait = describe_timed_wait(task_id, *blocked)) waits.push_back(*wait);
  return true;
}

std::optional<std::vector<TimedWait>> BlockedTaskScanner::scan_tasks(
    std::vector<int> task_ids, const std::vector<int>& process_ids) {
  if (files_by_task_.size() > 2 * task_ids.size()) {
    std::erase_if(files_by_task_, [&](const auto& entry) {
      return std::ranges::find(task_ids, entry.first) == task_ids.end();
    });
  }
  std::rotate(task_ids.begin(), std::find(task_ids.begin(), task_ids.end(), last_running_task_id_),
              task_ids.end());
  // A task could wake one that was already scanned and then block. That takes CPU time, which the
  // kernel accounts in nanoseconds at each context switch.
  const Duration initial_cpu_time = sum_cpu_times(process_ids);
  std::vector<TimedWait> waits;
  for (const int task_id : task_ids) {
    if (scan_task(task_id, waits)) continue;
    last_running_task_id_ = task_id;
    return std::nullopt;
  }
  if (sum_cpu_times(process_ids) != initial_cpu_time) return std::nullopt;
  return waits;
}

Duration get_scan_interval(Duration inactive_time) {
  // A replica that loops or waits for a core is scanned less often as time passes.
  const Duration max_interval =
      std::clamp<Duration>(inactive_time / 4, milliseconds(4), milliseconds(32));
  return std::clamp<Duration>(inactive_time, microseconds(50), max_interval);
}

}  // namespace tocsin
