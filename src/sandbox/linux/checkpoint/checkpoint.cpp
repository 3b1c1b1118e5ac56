#include "sandbox/linux/checkpoint/checkpoint.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>

#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/linux/process/watchpoints.h"
#include "sandbox/linux/checkpoint/call_injection.h"
#include "sandbox/linux/checkpoint/reversible_calls.h"
#include "sandbox/linux/confinement/syscall_policy.h"

namespace tocsin {
namespace {

// An orphan stays a zombie until the replica is replaced, and counts towards RLIMIT_NPROC.
constexpr std::size_t kMaxForkCount = 64;
constexpr std::size_t kUnobservedDescriptorCount = 2;
constexpr std::size_t kMaxUndoCallCount = 256;
constexpr std::size_t kSignalActionBytes = 32;
constexpr std::uint64_t kSignalSetBytes = 8;

Duration sum_cpu_times(const ProcessSnapshots& processes) {
  Duration total{};
  for (const auto& [process_id, process] : processes) total += read_process_cpu_time(process_id);
  return total;
}

std::optional<ThreadSnapshot> save_thread(int task_id) {
  const auto registers = read_registers(task_id);
  if (!registers || static_cast<std::int64_t>(registers->orig_rax) >= 0 ||
      has_pending_signal(task_id, true) ||
      read_task_memory(task_id, registers->rip, kSyscallInstruction.size()) !=
          kSyscallInstruction) {
    return std::nullopt;
  }
  return ThreadSnapshot{*registers, read_extended_state(task_id), read_signal_mask(task_id)};
}

SignalDispositions read_signal_dispositions(int process_id) {
  return {read_signal_set(process_id, "SigCgt"), read_signal_set(process_id, "SigIgn")};
}

bool restore_thread(int task_id, const ThreadSnapshot& thread) {
  write_registers(task_id, thread.registers);
  write_signal_mask(task_id, thread.signal_mask);
  return write_extended_state(task_id, thread.extended_state);
}

bool install_filter(CallInjector& injector, const Bytes& instructions) {
  const std::uint64_t address = injector.get_data_address(sizeof(sock_fprog) + instructions.size());
  const std::array<std::uint64_t, 2> program = {instructions.size() / sizeof(sock_filter),
                                                address + sizeof(sock_fprog)};
  const Bytes header(reinterpret_cast<const char*>(program.data()), sizeof(program));
  return injector.run_call({SYS_seccomp,
                            {SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC,
                             injector.place_data(header + instructions), kOwnFilterMarker}}) == 0;
}

}  // namespace

std::unique_ptr<Checkpoint> Checkpoint::create(TaskTable& tasks, CheckpointFilters& filters,
                                               const CheckpointLimits& limits) {
  auto checkpoint = std::make_unique<Checkpoint>(tasks);
  std::uint64_t remaining_bytes = limits.max_snapshot_bytes;
  for (const int process_id : tasks.get_process_ids()) {
    if (!checkpoint->save_process(process_id, remaining_bytes)) return nullptr;
  }
  if (limits.restores_files) checkpoint->files_.emplace();
  checkpoint->snapshot_bytes_ = limits.max_snapshot_bytes - remaining_bytes;
  checkpoint->cpu_time_limit_ = sum_cpu_times(checkpoint->processes_) + limits.max_cpu_time;
  if (!checkpoint->install_filters(filters)) return nullptr;
  checkpoint->note_external_writes();
  return checkpoint->restore_replica() ? std::move(checkpoint) : nullptr;
}

bool Checkpoint::save_process(int process_id, std::uint64_t& remaining_bytes) {
  std::map<int, ThreadSnapshot> threads;
  for (const auto& [task_id, task] : tasks_.get_tasks()) {
    if (task.process_id != process_id) continue;
    std::optional<ThreadSnapshot> thread = save_thread(task_id);
    if (!thread) return false;
    threads[task_id] = std::move(*thread);
  }
  auto descriptors = DescriptorSnapshot::create(process_id);
  auto memory = descriptors ? MemorySnapshot::create(process_id, remaining_bytes) : std::nullopt;
  if (!descriptors || !memory) return false;
  remaining_bytes -= memory->get_size_bytes();
  processes_.emplace(
      process_id, ProcessSnapshot{std::move(*memory), std::move(*descriptors), std::move(threads)});
  return true;
}

bool Checkpoint::install_filters(CheckpointFilters& filters) {
  for (auto& [process_id, process] : processes_) {
    std::vector<int> free_descriptors;
    for (int descriptor = 0; free_descriptors.size() < kUnobservedDescriptorCount; ++descriptor) {
      if (!process.descriptors.contains(descriptor)) free_descriptors.push_back(descriptor);
    }
    process.signal_dispositions = read_signal_dispositions(process_id);
    const std::pair key(free_descriptors, process.signal_dispositions.handled_signals);
    if (!filters.contains(key)) {
      Result<SeccompProgram> filter = compile_checkpoint_filter(key.first, key.second);
      if (!filter) return false;
      filters.emplace(key, std::move(*filter));
    }
    const ThreadSnapshot& main_thread = process.threads.at(process_id);
    CallInjector injector(tasks_, process_id, main_thread.registers, blocked_task_ids_);
    process.program_break = injector.run_call({SYS_brk}).value_or(0);
    for (const std::uint64_t number : kRestoredSignals) {
      const std::uint64_t address = injector.get_data_address(kSignalActionBytes);
      if (!injector.run_call({SYS_rt_sigaction, {number, 0, address, kSignalSetBytes}})) continue;
      process.signal_actions[number] = read_task_memory(process_id, address, kSignalActionBytes);
    }
    // A huge page can become resident without a page fault.
    const bool is_installed = injector.run_call({SYS_prctl, {PR_SET_THP_DISABLE, 1}}) &&
                              injector.run_call({SYS_prctl, {PR_SET_NO_NEW_PRIVS, 1}}) &&
                              install_filter(injector, filters.at(key).get_instructions());
    if (!restore_thread(process_id, main_thread) || !is_installed) return false;
  }
  return true;
}

bool Checkpoint::is_initial_task(int task_id) const {
  return std::ranges::any_of(
      processes_, [&](const auto& entry) { return entry.second.threads.contains(task_id); });
}

std::optional<ModuleMap> Checkpoint::get_modules(int task_id) const {
  const auto process = processes_.find(tasks_.get_tasks().at(task_id).process_id);
  if (process == processes_.end() || process->second.has_changed_mappings) return std::nullopt;
  return process->second.memory.get_modules();
}

bool Checkpoint::record_call(int task_id) {
  const auto registers = read_registers(task_id);
  if (!registers) return false;
  const SystemCall call{registers->orig_rax, get_syscall_arguments(*registers)};
  return record_reversible_call(processes_, tasks_.get_tasks().at(task_id).process_id, task_id,
                                call) ||
         (call.number == SYS_openat && files_ && files_->record_open(task_id, call));
}

void Checkpoint::observe_event(const TaskEvent& event) {
  if (!is_valid()) return;
  if (event.kind == TaskEventKind::Signal || event.kind == TaskEventKind::Interrupted) {
    task_ids_in_calls_.erase(event.task_id);
    return;
  }
  task_ids_in_calls_.insert(event.task_id);
  if (event.kind == TaskEventKind::Seccomp) {
    if (!record_call(event.task_id)) invalidate();
  } else if (event.is_task_creation()) {
    const auto child = tasks_.get_tasks().find(event.value);
    if (child != tasks_.get_tasks().end() && child->second.process_id != event.value) return;
    has_forked_ = true;
    // An initial process reaps its own children.
    const auto parent = tasks_.get_tasks().find(event.task_id);
    const bool may_be_orphaned =
        parent == tasks_.get_tasks().end() || !processes_.contains(parent->second.process_id);
    if (may_be_orphaned && ++fork_count_ > kMaxForkCount) invalidate();
  } else if (event.is_termination() ? is_initial_task(event.task_id)
                                    : event.kind != TaskEventKind::Syscall) {
    invalidate();
  }
}

void Checkpoint::observe_delivery(int signal_number) {
  // Any other signal may come from a timer, which would not fire again.
  if (signal_number != SIGCHLD && signal_number != SIGPIPE) invalidate();
}

void Checkpoint::interrupt_tasks(std::set<int> blocked_task_ids) {
  if (sum_cpu_times(processes_) > cpu_time_limit_) invalidate();
  // Calls are injected into the main threads, and the end of a child can wake any thread.
  std::erase_if(blocked_task_ids, [this](int task_id) {
    const auto process = processes_.find(task_id);
    return has_forked_ || (process != processes_.end() && process->second.threads.size() > 1);
  });
  blocked_task_ids_ = std::move(blocked_task_ids);
  for (const auto& [task_id, task] : tasks_.get_tasks()) {
    // Only a stopped task has readable registers.
    if (blocked_task_ids_.contains(task_id) || read_registers(task_id)) continue;
    interrupt_task(task_id);
    running_task_ids_.insert(task_id);
  }
}

// Afterwards only the initial processes are left, every task is stopped, and no event is pending.
bool Checkpoint::wait_for_stops() {
  while (is_valid()) {
    bool has_new_process = false;
    for (const int process_id : has_forked_ ? tasks_.get_process_ids() : std::vector<int>()) {
      if (processes_.contains(process_id)) continue;
      signal_process(process_id, SIGKILL);
      has_new_process = true;
    }
    const bool must_wait = has_new_process || !running_task_ids_.empty();
    const auto event = must_wait ? tasks_.wait_for_event() : tasks_.poll_pending_event();
    if (!event) return !must_wait && tasks_.is_init_alive();
    running_task_ids_.erase(event->task_id);
    blocked_task_ids_.erase(event->task_id);
    if (event->is_task_creation() && event->value != 0) running_task_ids_.insert(event->value);
    // A call that has not started never will.
    observe_event(event->kind == TaskEventKind::Seccomp
                      ? TaskEvent{event->task_id, TaskEventKind::Syscall}
                      : *event);
  }
  return false;
}

bool Checkpoint::end_new_threads() {
  for (const int task_id : tasks_.get_task_ids()) {
    if (is_initial_task(task_id)) continue;
    const int process_id = tasks_.get_tasks().at(task_id).process_id;
    CallInjector(tasks_, task_id, processes_.at(process_id).threads.at(process_id).registers,
                 blocked_task_ids_)
        .run_call({SYS_exit});
    if (tasks_.get_tasks().contains(task_id)) return false;
  }
  return true;
}

bool Checkpoint::undo_calls(int process_id, ProcessSnapshot& process) {
  CallInjector injector(tasks_, process_id, process.threads.at(process_id).registers,
                        blocked_task_ids_);
  while (has_forked_ && injector.run_call({SYS_wait4, {~0ULL, 0, WNOHANG | __WALL}}) > 0) {
  }
  // A break that has moved without a page fault holds no data, and the next brk call replaces it.
  const bool has_changed_mappings = std::exchange(process.has_changed_mappings, false);
  const bool may_have_new_pages = process.memory.take_new_faults() || has_changed_mappings;
  if (may_have_new_pages &&
      injector.run_call({SYS_brk, {process.program_break}}) != process.program_break) {
    return false;
  }
  if (std::exchange(process.has_changed_signal_actions, false)) {
    for (const auto& [number, action] : process.signal_actions) {
      const std::uint64_t address = injector.place_data(action);
      if (address == 0 ||
          !injector.run_call({SYS_rt_sigaction, {number, address, 0, kSignalSetBytes}}))
        return false;
    }
  }
  if (read_signal_dispositions(process_id) != process.signal_dispositions) return false;
  std::vector<SystemCall> calls =
      may_have_new_pages ? process.memory.plan_removals() : std::vector<SystemCall>();
  std::ranges::move(std::exchange(process.reserving_calls, {}), std::back_inserter(calls));
  std::ranges::move(process.descriptors.plan_closing(), std::back_inserter(calls));
  return calls.size() <= kMaxUndoCallCount &&
         std::ranges::all_of(
             calls, [&](const SystemCall& call) { return injector.run_call(call).has_value(); });
}

// Discards their pending signals, and lets them leave the calls in which they have stopped.
bool Checkpoint::reset_kernel_states(const ProcessSnapshot& process) {
  bool includes_process_queue = true;
  for (const auto& [task_id, thread] : process.threads) {
    if (blocked_task_ids_.contains(task_id)) continue;
    if (has_pending_signal(task_id, std::exchange(includes_process_queue, false)) ||
        task_ids_in_calls_.contains(task_id)) {
      write_signal_mask(task_id, 0);
      if (!CallInjector(tasks_, task_id, thread.registers, blocked_task_ids_)
               .run_call({SYS_getpid}))
        return false;
    }
    if (has_watchpoints_ && !set_write_watchpoints(task_id, {})) return false;
  }
  return true;
}

bool Checkpoint::restore_threads(const ProcessSnapshot& process) const {
  return std::ranges::all_of(process.threads, [this](const auto& entry) {
    return blocked_task_ids_.contains(entry.first) || restore_thread(entry.first, entry.second);
  });
}

std::vector<int> Checkpoint::list_stopped_tasks() const {
  std::vector<int> task_ids = tasks_.get_task_ids();
  std::erase_if(task_ids, [this](int task_id) { return blocked_task_ids_.contains(task_id); });
  return task_ids;
}

void Checkpoint::note_external_writes() {
  for (auto& [process_id, process] : processes_) process.has_changed_mappings = true;
}

void Checkpoint::save_code(int task_id, std::uint64_t address, std::size_t length) {
  const TracedTask& task = tasks_.get_tasks().at(task_id);
  if (task.vfork_registers) return invalidate();  // The memory belongs to its parent.
  if (const auto process = processes_.find(task.process_id); process != processes_.end())
    process->second.original_code.try_emplace(address, read_task_memory(task_id, address, length));
}

bool Checkpoint::restore_replica() {
  if (!wait_for_stops() || !end_new_threads()) return false;
  std::set<int> unchanged_process_ids;
  for (auto& [process_id, process] : processes_) {
    for (const auto& [address, code] : std::exchange(process.original_code, {})) {
      if (!overwrite_task_memory(process_id, address, code)) return false;
    }
    if (blocked_task_ids_.contains(process_id)) {
      unchanged_process_ids.insert(process_id);
    } else if (!undo_calls(process_id, process)) {
      return false;
    }
  }
  for (const auto& [process_id, process] : processes_) {
    if (!reset_kernel_states(process)) return false;
  }
  if (!std::ranges::includes(blocked_task_ids_, unchanged_process_ids)) return false;
  // Before the logs among the descriptors are truncated: a saved file may have their new lines.
  if (files_ && !files_->restore_files()) return false;
  for (auto& [process_id, process] : processes_) {
    if (unchanged_process_ids.contains(process_id)) continue;
    if (!restore_threads(process) || !process.memory.restore_pages() ||
        !process.descriptors.restore_files())
      return false;
  }
  task_ids_in_calls_.clear();
  has_forked_ = has_watchpoints_ = false;
  return true;
}

}  // namespace tocsin
