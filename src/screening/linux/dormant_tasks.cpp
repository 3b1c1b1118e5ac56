#include "screening/linux/dormant_tasks.h"

#include <linux/futex.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>

#include "platform/inet_socket.h"
#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

// The three stops of a dormant period cost about as much as reading the task in this many scans.
constexpr std::uint64_t kBreakEvenScanCount = 12;
constexpr std::uint64_t kMaxWaitCount = 1024;
constexpr std::size_t kMaxCandidateCount = 8;

}  // namespace

void DormantTasks::count_wait(int task_id) {
  Task& task = tasks_[task_id];
  if (task.state != State::Active || ++task.wait_count < task.required_wait_count ||
      candidate_ids_.size() == kMaxCandidateCount) {
    return;
  }
  task.wait_count = 0;
  candidate_ids_.push_back(task_id);
}

void DormantTasks::interrupt_candidates() {
  for (const int task_id : std::exchange(candidate_ids_, {})) {
    Task& task = tasks_[task_id];
    const auto traced_task = sandbox_.get_tasks().get_tasks().find(task_id);
    const std::optional<BlockedSyscall> call = read_blocked_syscall(task_id);
    if (!call || traced_task == sandbox_.get_tasks().get_tasks().end()) continue;
    task.process_id = traced_task->second.process_id;
    task.call = *call;
    task.interrupt_scan_number = scan_number_;
    if (can_become_dormant(task_id, task)) {
      task.state = State::Interrupted;
      task.needs_scan = false;
      interrupt_task(task_id);
    } else {
      activate_task(task);
    }
  }
}

ResumeMode DormantTasks::thaw_task(int task_id) {
  std::erase(candidate_ids_, task_id);
  const Registers registers = read_registers(task_id).value_or(Registers{});
  Task& task =
      tasks_[task_id] = {.process_id = sandbox_.get_tasks().get_tasks().at(task_id).process_id,
                         .call = {static_cast<std::int64_t>(registers.rax),
                                  get_syscall_arguments(registers), registers.rsp}};
  task.needs_scan = !can_become_dormant(task_id, task);
  // Of several processes, a run often needs only one.
  if (task.needs_scan &&
      (is_sleep(task.call) || sandbox_.get_tasks().get_process_ids().size() == 1 ||
       task_id != task.process_id))
    return ResumeMode::Continue;
  task.state = State::Restarted;
  task.is_in_initial_call = true;
  return ResumeMode::StopAtSyscall;
}

std::set<int> DormantTasks::list_unchanged_tasks() const {
  std::set<int> task_ids;
  for (const auto& [task_id, task] : tasks_) {
    if (task.state == State::Dormant && task.is_in_initial_call) task_ids.insert(task_id);
  }
  for (const int task_id : list_changed_futex_tasks()) task_ids.erase(task_id);
  return task_ids;
}

// Restarting the call must not change it, as it would with a relative timeout or MSG_WAITALL.
bool DormantTasks::can_become_dormant(int task_id, const Task& task) const {
  const auto& [number, arguments, stack_pointer] = task.call;
  if (number == SYS_futex) {
    const int command = static_cast<int>(arguments[1]) & FUTEX_CMD_MASK;
    return command == FUTEX_WAIT_BITSET || (command == FUTEX_WAIT && arguments[3] == 0);
  }
  // Only the workers of a pre-forking service often stay in accept while input is handled.
  if (number == SYS_accept || number == SYS_accept4)
    return sandbox_.get_tasks().get_process_ids().size() > 1;
  if (number != SYS_read && (number != SYS_recvfrom || (arguments[3] & MSG_WAITALL) != 0))
    return false;
  const FileDescriptor socket =
      duplicate_task_descriptor(task_id, task.process_id, static_cast<int>(arguments[0]));
  const std::uint16_t port = get_local_address(socket.get()).port();
  return std::ranges::any_of(listeners_, [&](const PrivateListener& listener) {
    return listener.protocol == Protocol::Tcp && listener.port == port;
  });
}

void DormantTasks::activate_task(Task& task) const {
  task.state = State::Active;
  task.is_in_initial_call = false;
  task.required_wait_count = scan_number_ - task.interrupt_scan_number < kBreakEvenScanCount
                                 ? std::min(2 * task.required_wait_count, kMaxWaitCount)
                                 : kMinWaitCount;
}

ResumeMode DormantTasks::handle_event(const TaskEvent& event) {
  if (event.is_termination()) {
    tasks_.erase(event.task_id);
    std::erase(candidate_ids_, event.task_id);
  }
  const auto entry = tasks_.find(event.task_id);
  if (entry == tasks_.end() || entry->second.state == State::Active) return ResumeMode::Continue;
  Task& task = entry->second;
  if (task.state == State::Restarted && event.kind == TaskEventKind::Syscall) {
    task.state = State::Dormant;
    return ResumeMode::StopAtSyscall;
  }
  if (task.state == State::Interrupted && event.kind == TaskEventKind::Interrupted) {
    const Registers registers = read_registers(event.task_id).value_or(Registers{});
    rewind_interrupted_syscall(event.task_id);
    if (is_syscall_interrupted(registers) && std::cmp_equal(registers.orig_rax, task.call.number) &&
        get_syscall_arguments(registers) == task.call.arguments) {
      task.state = State::Restarted;
      return ResumeMode::StopAtSyscall;
    }
  }
  activate_task(task);
  return ResumeMode::Continue;
}

const BlockedSyscall* DormantTasks::find_syscall(int task_id) const {
  const auto entry = tasks_.find(task_id);
  const bool is_dormant = entry != tasks_.end() && entry->second.state == State::Dormant;
  return is_dormant && !entry->second.needs_scan ? &entry->second.call : nullptr;
}

std::vector<int> DormantTasks::list_changed_futex_tasks() const {
  const auto is_in_futex = [](const Task& task) {
    return task.state == State::Dormant && !task.needs_scan && task.call.number == SYS_futex;
  };
  // By process ID and address. A word that cannot be read counts as changed.
  std::map<int, std::map<std::uint64_t, std::uint32_t>> words;
  for (const auto& [task_id, task] : tasks_) {
    if (is_in_futex(task)) words[task.process_id][task.call.arguments[0]] = ~task.call.arguments[2];
  }
  for (auto& [process_id, process_words] : words) {
    std::vector<TaskMemoryRange> ranges;
    for (auto& [address, word] : process_words)
      ranges.push_back({address, {reinterpret_cast<std::uint8_t*>(&word), sizeof(word)}});
    std::ignore = read_task_ranges(process_id, ranges);
  }
  std::vector<int> task_ids;
  for (const auto& [task_id, task] : tasks_) {
    if (is_in_futex(task) && words[task.process_id][task.call.arguments[0]] !=
                                 static_cast<std::uint32_t>(task.call.arguments[2])) {
      task_ids.push_back(task_id);
    }
  }
  return task_ids;
}

}  // namespace tocsin
