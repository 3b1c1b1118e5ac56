#include "supervisor/linux/stall_detector.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "platform/clock.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/replay/blocked_tasks.h"
#include "supervisor/linux/input_wait.h"
#include "supervisor/linux/orphaned_connections.h"

namespace tocsin {
namespace {

constexpr Duration kMinIdleDuration = std::chrono::seconds(2);
constexpr Duration kMinStallDuration = std::chrono::seconds(10);

// Without a timeout or a connection, only another task of the service ends these.
constexpr std::array kInternalWaitNumbers = {
    SYS_read,  SYS_futex,  SYS_epoll_wait, SYS_epoll_pwait, SYS_poll,
    SYS_ppoll, SYS_select, SYS_pselect6,   SYS_accept,      SYS_accept4,
    SYS_wait4, SYS_waitid, SYS_readv,      SYS_recvfrom,    SYS_recvmsg};

bool is_event_source(int process_id, int descriptor) {
  const std::string target = read_task_link(process_id, fmt::format("fd/{}", descriptor));
  if (target == "anon_inode:[timerfd]") return true;
  if (descriptor <= STDERR_FILENO || !target.starts_with("socket:")) return false;
  const FileDescriptor socket = duplicate_task_descriptor(process_id, process_id, descriptor);
  const std::optional<Endpoint> endpoint = get_bound_endpoint(socket.get());
  return !is_listening_socket(socket.get()) && !(endpoint && endpoint->port == 0);
}

bool has_event_source(int process_id) {
  return std::ranges::any_of(list_task_descriptors(process_id),
                             std::bind_front(is_event_source, process_id));
}

// A wait for a client counts as internal.
bool has_internal_wait(int task_id, const LivePorts& ports) {
  const std::optional<BlockedSyscall> call = read_blocked_syscall(task_id);
  if (!call || std::ranges::count(kInternalWaitNumbers, call->number) == 0 ||
      read_syscall_timeout(task_id, *call)) {
    return false;
  }
  if (call->number == SYS_futex) return (call->arguments[1] & FUTEX_PRIVATE_FLAG) != 0;
  const int process_id = read_status_number(task_id, "Tgid");
  std::set<int> external_descriptors;
  for (const int descriptor : list_task_descriptors(process_id)) {
    if (is_event_source(process_id, descriptor) &&
        !ports.is_private_socket(
            duplicate_task_descriptor(task_id, process_id, descriptor).get())) {
      external_descriptors.insert(descriptor);
    }
  }
  if (call->number == SYS_read || call->number == SYS_readv)
    return !external_descriptors.contains(static_cast<int>(call->arguments[0]));
  return !is_waiting_for_input(task_id, external_descriptors);
}

bool has_timer_below(Duration limit, int task_id) {
  std::optional<BlockedSyscall> call = read_blocked_syscall(task_id);
  if (!call) return false;
  // An ignored signal interrupts a traced task's timed wait, which resumes with its arguments under
  // this number. Of those calls, only clock_nanosleep has no pointer as its first argument.
  if (call->number == SYS_restart_syscall) {
    if (call->arguments[0] > CLOCK_TAI) return true;
    call->number = SYS_clock_nanosleep;
  }
  return read_syscall_timeout(task_id, *call).value_or(limit) < limit;
}

}  // namespace

void StallDetector::sample_tasks(const std::set<int>& task_ids, const LivePorts& ports,
                                 const std::function<bool(int)>& ignores_stop) {
  std::vector<int> process_ids;
  std::ranges::copy_if(task_ids, std::back_inserter(process_ids),
                       [](int task_id) { return read_status_number(task_id, "Tgid") == task_id; });
  const Duration cpu_time = sum_cpu_times(process_ids);
  if (std::exchange(cpu_time_, cpu_time) != cpu_time) activity_time_ = get_current_time();
  const auto is_task_idle = [&](int task_id) {
    return read_task_state(task_id) == 'S' &&
           (ignores_stop(task_id) || has_internal_wait(task_id, ports));
  };
  const Duration idle_duration = get_current_time() - activity_time_;
  is_idle_ = idle_duration >= kMinIdleDuration && std::ranges::all_of(task_ids, is_task_idle);
  is_stalled_ = is_idle_ && idle_duration >= kMinStallDuration &&
                std::ranges::none_of(process_ids, has_event_source) &&
                std::ranges::none_of(task_ids, std::bind_front(has_timer_below, timer_limit_)) &&
                sum_cpu_times(process_ids) == cpu_time;
}

}  // namespace tocsin
