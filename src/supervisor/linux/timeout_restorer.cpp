#include "supervisor/linux/timeout_restorer.h"

#include <linux/futex.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "platform/clock.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/replay/blocked_tasks.h"

namespace tocsin {
namespace {

constexpr int kFollowedStopCount = 32;

struct CallTimeout {
  std::optional<Duration> duration;
  std::int64_t result = 0;  // What the call returns when it times out.
};

std::optional<Duration> read_socket_timeout(int task_id, const Registers& registers, int option) {
  const FileDescriptor socket = duplicate_task_descriptor(
      task_id, read_status_number(task_id, "Tgid"), static_cast<int>(registers.rdi));
  return get_socket_timeout(socket.get(), option);
}

CallTimeout read_call_timeout(int task_id, const Registers& registers) {
  const auto number = static_cast<std::int64_t>(registers.orig_rax);
  switch (number) {
    case SYS_accept:
    case SYS_accept4:
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
      return {read_socket_timeout(task_id, registers, SO_RCVTIMEO), -EAGAIN};
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_sendfile:
      return {read_socket_timeout(task_id, registers, SO_SNDTIMEO), -EAGAIN};
    case SYS_connect:
      return {read_socket_timeout(task_id, registers, SO_SNDTIMEO), -EINPROGRESS};
    default:
      break;
  }
  // These restart with an absolute time, or with the remaining time that the kernel has stored.
  if ((number == SYS_futex && (registers.rsi & FUTEX_CMD_MASK) != FUTEX_WAIT) ||
      (number == SYS_nanosleep && registers.rdi == registers.rsi) ||
      (number == SYS_clock_nanosleep && registers.rdx == registers.r10)) {
    return {};
  }
  const auto duration = read_syscall_timeout(task_id, {number, get_syscall_arguments(registers)});
  if (number == SYS_futex) return {duration, -ETIMEDOUT};
  return {duration, number == SYS_rt_sigtimedwait || number == SYS_semtimedop ? -EAGAIN : 0};
}

bool has_failed_with_eintr(const Registers& registers) {
  return is_syscall_interrupted(registers) && static_cast<std::int64_t>(registers.rax) == -EINTR;
}

}  // namespace

std::optional<Duration> get_socket_timeout(int socket, int option) {
  timeval time{};
  socklen_t length = sizeof(time);
  getsockopt(socket, SOL_SOCKET, option, &time, &length);
  if ((time.tv_sec == 0 && time.tv_usec == 0) || time.tv_sec > INT32_MAX) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

void TimeoutRestorer::observe_event(const TaskEvent& event) {
  if (event.is_termination()) {
    tasks_.erase(event.task_id);
  } else if (event.kind == TaskEventKind::Exec) {
    tasks_.erase(event.task_id);
    tasks_.erase(event.value);
  } else if (event.is_task_creation()) {
    follow_task(event.task_id);
  } else if (event.kind == TaskEventKind::Signal || event.kind == TaskEventKind::Interrupted) {
    observe_signal(event);
  } else if (event.kind == TaskEventKind::Syscall && is_following(event.task_id)) {
    observe_syscall_stop(event.task_id);
  } else if (event.kind == TaskEventKind::Syscall) {
    auto registers = read_registers(event.task_id);
    if (!registers || !prevent_restart_syscall(event.task_id, *registers)) return;
    observe_interruption(event.task_id, *registers);
    restart_interrupted_syscall(event.task_id);
  }
}

bool TimeoutRestorer::prevent_restart_syscall(int task_id, Registers& registers) const {
  if (!needs_restart_syscall(registers) ||
      allows_call(task_id, {SYS_restart_syscall, get_syscall_arguments(registers)},
                  registers.rip - kSyscallInstruction.size())) {
    return false;
  }
  registers.rax = static_cast<std::uint64_t>(-EINTR);
  write_registers(task_id, registers);
  return true;
}

void TimeoutRestorer::follow_task(int task_id) {
  if (stop_budget_.get_available_time(kFollowedStopCount) <= get_current_time())
    tasks_[task_id].remaining_stop_count = kFollowedStopCount;
}

void TimeoutRestorer::observe_signal(const TaskEvent& event) {
  auto registers = read_registers(event.task_id);
  if (registers) std::ignore = prevent_restart_syscall(event.task_id, *registers);
  if (!registers || (!has_failed_with_eintr(*registers) && !is_following(event.task_id))) return;
  if (event.kind == TaskEventKind::Signal && has_signal_handler(event.task_id, event.value)) {
    tasks_.erase(event.task_id);  // The call fails, as it does without a tracer.
    return;
  }
  observe_interruption(event.task_id, *registers);
}

void TimeoutRestorer::observe_interruption(int task_id, const Registers& registers) {
  if (!has_failed_with_eintr(registers)) return;
  const CallTimeout timeout = read_call_timeout(task_id, registers);
  if (!timeout.duration) return;
  FollowedTask& task = tasks_[task_id];
  if (!task.entry_time) task.entry_time = sampler_.find_sleep_time(task_id, registers);
  if (!task.deadline)
    task.deadline = task.entry_time.value_or(get_current_time()) + *timeout.duration;
  task.timeout_result = timeout.result;
  follow_task(task_id);
}

void TimeoutRestorer::observe_syscall_stop(int task_id) {
  auto registers = read_registers(task_id);
  if (!registers) return;
  FollowedTask& task = tasks_.at(task_id);
  --task.remaining_stop_count;
  const bool has_budget = stop_budget_.try_take_tokens(get_current_time());
  if (is_syscall_entry(*registers)) {
    task.entry_time = get_current_time();
    task.is_expired = false;  // This stop has consumed any interrupt.
    return;
  }
  if (prevent_restart_syscall(task_id, *registers) || has_failed_with_eintr(*registers)) {
    if (!task.is_expired) {
      observe_interruption(task_id, *registers);
      return restart_interrupted_syscall(task_id);
    }
    registers->rax = static_cast<std::uint64_t>(task.timeout_result);
    write_registers(task_id, *registers);
  }
  task = {task.remaining_stop_count};
  if (task.remaining_stop_count <= 0 || !has_budget) tasks_.erase(task_id);
}

void TimeoutRestorer::expire_calls(const std::set<int>& task_ids) {
  sampler_.sample_tasks(task_ids);
  for (auto& [task_id, task] : tasks_) {
    if (task.deadline && *task.deadline <= get_current_time() &&
        !std::exchange(task.is_expired, true)) {
      interrupt_task(task_id);
    }
  }
}

Duration TimeoutRestorer::get_poll_timeout() const {
  Duration timeout = sampler_.get_next_sample_time() - get_current_time();
  for (const auto& [task_id, task] : tasks_) {
    if (task.deadline && !task.is_expired)
      timeout = std::min(timeout, *task.deadline - get_current_time());
  }
  return timeout;
}

}  // namespace tocsin
