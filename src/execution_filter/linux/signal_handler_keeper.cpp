#include "execution_filter/linux/signal_handler_keeper.h"

#include <sys/syscall.h>

#include <algorithm>

#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kDefaultHandler = 0;
constexpr std::uint64_t kIgnoringHandler = 1;
constexpr std::uint64_t kSignalSetBytes = 8;
constexpr std::uint64_t kRedZoneBytes = 128;

std::uint64_t get_signal_bit(int signal_number) { return std::uint64_t{1} << (signal_number - 1); }

bool has_default_action(int task_id, int signal_number) {
  return !has_signal_handler(task_id, signal_number) &&
         (read_signal_set(task_id, "SigIgn") & get_signal_bit(signal_number)) == 0;
}

int find_process_id(int task_id) {
  return is_thread_of_process(task_id, task_id) ? task_id : read_status_number(task_id, "Tgid");
}

}  // namespace

void SignalHandlerKeeper::observe_event(const TaskEvent& event) {
  if (event.kind == TaskEventKind::Seccomp) return record_action(event.task_id);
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

void SignalHandlerKeeper::record_action(int task_id) {
  const std::optional<Registers> registers = read_registers(task_id);
  if (!registers || registers->orig_rax != SYS_rt_sigaction || registers->r10 != kSignalSetBytes)
    return;
  const auto signal_number = static_cast<int>(registers->rdi);
  if (std::ranges::count(kCheckSignals, signal_number) == 0 || registers->rsi == 0) return;
  actions_[find_process_id(task_id)][signal_number] =
      read_task_value<SignalAction>(task_id, registers->rsi).value_or(SignalAction{});
}

// The child may already have changed an action, or have reset it by an execve.
void SignalHandlerKeeper::inherit_actions(int parent_task_id, int child_id) {
  if (!is_thread_of_process(child_id, child_id) || !is_unreaped_task(child_id)) return;
  const auto parent = actions_.find(find_process_id(parent_task_id));
  if (parent == actions_.end()) return;
  for (const auto& [signal_number, action] : parent->second) {
    if (action.handler != kDefaultHandler && !has_default_action(child_id, signal_number))
      actions_[child_id].try_emplace(signal_number, action);
  }
}

SignalHandlerKeeper::SignalAction* SignalHandlerKeeper::find_action(int process_id,
                                                                    int signal_number) {
  const auto process = actions_.find(process_id);
  if (process == actions_.end() || !process->second.contains(signal_number)) return nullptr;
  SignalAction& action = process->second.at(signal_number);
  return action.handler == kDefaultHandler ? nullptr : &action;
}

void SignalHandlerKeeper::observe_delivery(int process_id, int signal_number) {
  SignalAction* const action = find_action(process_id, signal_number);
  if (action != nullptr && action->handler != kIgnoringHandler &&
      (action->flags & SA_RESETHAND) != 0)
    action->handler = kDefaultHandler;
}

void SignalHandlerKeeper::restore_handler(const TaskEvent& event, int process_id,
                                          const ServiceConfinement& confinement) {
  const int task_id = event.task_id;
  const SignalAction* const action = find_action(process_id, event.value);
  if (action == nullptr || !has_default_action(task_id, event.value)) return;
  const std::optional<Registers> registers = read_registers(task_id);
  if (!registers) return;
  const std::uint64_t address = registers->rsp - kRedZoneBytes - sizeof(SignalAction);
  const SystemCall call{SYS_rt_sigaction,
                        {static_cast<std::uint64_t>(event.value), address, 0, kSignalSetBytes}};
  const std::uint64_t syscall_address =
      find_syscall_instruction(task_id, read_memory_mappings(task_id));
  if (!confinement.allows_call(task_id, call, syscall_address) ||
      !write_task_memory(task_id, address,
                         {reinterpret_cast<const char*>(action), sizeof(SignalAction)})) {
    return;
  }
  std::ignore = SyscallInjector(task_id, syscall_address).run_syscall(call);
  // With several threads, another one may have caused the reset, and this one never blocked it.
  if (action->handler != kIgnoringHandler && read_status_number(task_id, "Threads") == 1)
    write_signal_mask(task_id, read_signal_mask(task_id) | get_signal_bit(event.value));
}

}  // namespace tocsin
