#include "execution_filter/linux/signal_state_restorer.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "execution_filter/linux/runtime/interface.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/linux/process/threads.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kDefaultHandler = 0;
constexpr std::uint64_t kIgnoringHandler = 1;
constexpr std::uint64_t kSignalSetBytes = 8;
constexpr std::uint64_t kScratchOffset = runtime::kStateOffset + offsetof(runtime::State, scratch);

constexpr std::uint64_t get_signal_bit(int signal_number) {
  return std::uint64_t{1} << (signal_number - 1);
}

constexpr std::uint64_t kFaultSignalMask = get_signal_bit(SIGILL) | get_signal_bit(SIGTRAP) |
                                           get_signal_bit(SIGBUS) | get_signal_bit(SIGFPE) |
                                           get_signal_bit(SIGSEGV);

std::uint64_t read_changed_signals(int task_id) {
  return read_signal_set(task_id, "SigCgt") | read_signal_set(task_id, "SigIgn");
}

bool has_default_action(int task_id, int signal_number) {
  return (read_changed_signals(task_id) & get_signal_bit(signal_number)) == 0;
}

// A thread goes from the pending signal to its stop, so the reads have that order. The stop at a
// syscall or a ptrace event, such as the creation of a thread, has a greater si_code than any trap.
std::set<int> list_trapping_threads(int process_id, std::uint64_t signal_bit) {
  std::set<int> task_ids = list_threads(process_id);
  std::erase_if(task_ids, [&](int task_id) {
    return (read_signal_set(task_id, "SigPnd") & signal_bit) == 0 &&
           (read_task_state(task_id) != 't' || read_signal_info(task_id).code > SI_KERNEL);
  });
  return task_ids;
}

int find_process_id(int task_id) {
  return is_thread_of_process(task_id, task_id) ? task_id : read_status_number(task_id, "Tgid");
}

}  // namespace

void SignalStateRestorer::observe_event(const TaskEvent& event) {
  if (event.kind == TaskEventKind::Seccomp) return record_action(event.task_id);
  concurrent_task_ids_.erase(event.task_id);
  if (actions_.empty()) return;
  if (event.is_termination()) {
    actions_.erase(event.task_id);
  } else if (event.is_task_creation()) {
    inherit_actions(event.task_id, event.value);
  } else if (event.kind == TaskEventKind::Signal &&
             std::ranges::count(kCheckSignals, event.value) != 0) {
    observe_delivery(find_process_id(event.task_id), event.value);
  } else if (event.kind == TaskEventKind::Exec && actions_.contains(event.task_id)) {
    std::erase_if(actions_.at(event.task_id),
                  [](const auto& entry) { return entry.second.handler != kIgnoringHandler; });
  }
}

void SignalStateRestorer::record_action(int task_id) {
  const std::optional<Registers> registers = read_registers(task_id);
  if (!registers || registers->orig_rax != SYS_rt_sigaction || registers->r10 != kSignalSetBytes)
    return;
  const auto signal_number = static_cast<int>(registers->rdi);
  if (std::ranges::count(kCheckSignals, signal_number) == 0 || registers->rsi == 0) return;
  actions_[find_process_id(task_id)][signal_number] =
      read_task_value<SignalAction>(task_id, registers->rsi).value_or(SignalAction{});
}

// The child may already have changed an action, or have reset it by an execve.
void SignalStateRestorer::inherit_actions(int parent_task_id, int child_id) {
  if (!is_thread_of_process(child_id, child_id) || !is_unreaped_task(child_id)) return;
  const auto parent = actions_.find(find_process_id(parent_task_id));
  if (parent == actions_.end()) return;
  for (const auto& [signal_number, action] : parent->second) {
    if (action.handler != kDefaultHandler && !has_default_action(child_id, signal_number))
      actions_[child_id].try_emplace(signal_number, action);
  }
}

SignalStateRestorer::SignalAction* SignalStateRestorer::find_action(int process_id,
                                                                    int signal_number) {
  const auto process = actions_.find(process_id);
  if (process == actions_.end() || !process->second.contains(signal_number)) return nullptr;
  SignalAction& action = process->second.at(signal_number);
  return action.handler == kDefaultHandler ? nullptr : &action;
}

void SignalStateRestorer::observe_delivery(int process_id, int signal_number) {
  SignalAction* const action = find_action(process_id, signal_number);
  if (action != nullptr && action->handler != kIgnoringHandler &&
      (action->flags & SA_RESETHAND) != 0)
    action->handler = kDefaultHandler;
}

bool SignalStateRestorer::inject_sigaction(int task_id, int signal_number,
                                           std::uint64_t new_address,
                                           std::uint64_t old_address) const {
  const SystemCall call{
      SYS_rt_sigaction,
      {static_cast<std::uint64_t>(signal_number), new_address, old_address, kSignalSetBytes}};
  const std::uint64_t syscall_address =
      find_syscall_instruction(task_id, read_memory_mappings(task_id));
  return confinement_.allows_call(task_id, call, syscall_address) &&
         SyscallInjector(task_id, syscall_address).run_syscall(call) == 0;
}

void SignalStateRestorer::read_actions(int task_id, int process_id, std::uint64_t runtime_address) {
  const std::uint64_t address = runtime_address + kScratchOffset;
  const std::uint64_t changed_signals = read_changed_signals(task_id);
  for (const int signal_number : kCheckSignals) {
    if ((changed_signals & get_signal_bit(signal_number)) == 0 ||
        find_action(process_id, signal_number) != nullptr ||
        !inject_sigaction(task_id, signal_number, 0, address)) {
      continue;
    }
    actions_[process_id][signal_number] =
        read_task_value<SignalAction>(task_id, address).value_or(SignalAction{});
  }
}

void SignalStateRestorer::restore_state(const TaskEvent& event, int process_id,
                                        std::uint64_t runtime_address) {
  const int task_id = event.task_id;
  const std::uint64_t signal_bit = get_signal_bit(event.value);
  const SignalAction* const action = find_action(process_id, event.value);
  const bool was_reset = action != nullptr && has_default_action(task_id, event.value);
  const bool was_concurrent = concurrent_task_ids_.erase(task_id) != 0;
  std::set<int> other_task_ids;
  if (was_reset) {
    const std::uint64_t address = runtime_address + kScratchOffset;
    if (write_task_memory(task_id, address,
                          {reinterpret_cast<const char*>(action), sizeof(SignalAction)})) {
      inject_sigaction(task_id, event.value, address, 0);
    }
    other_task_ids = list_trapping_threads(process_id, signal_bit);
    other_task_ids.erase(task_id);
    concurrent_task_ids_.insert(other_task_ids.begin(), other_task_ids.end());
  }
  const std::uint64_t mask = read_signal_mask(task_id) | signal_bit;
  const bool is_reset_conclusive = action != nullptr && action->handler != kIgnoringHandler &&
                                   !was_concurrent && other_task_ids.empty();
  if (is_reset_conclusive ? was_reset : (mask & kFaultSignalMask) == kFaultSignalMask)
    write_signal_mask(task_id, mask);
}

}  // namespace tocsin
