#include "observer/linux/service_tracer.h"

#include <linux/kcmp.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "execution_filter/linux/patching/patched_process.h"
#include "execution_filter/linux/patching/undo_log.h"
#include "observer/linux/exec_breakpoints.h"
#include "observer/linux/stop_reports.h"
#include "platform/clock.h"
#include "platform/linux/process/priority_inheritance.h"
#include "platform/linux/process/threads.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

// PTRACE_O_TRACESECCOMP would change what the service's own SECCOMP_RET_TRACE does.
constexpr long kTraceOptions = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
                               PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC;
// The other threads stay stopped this long for one in disk I/O or vfork, and for a runnable one.
constexpr Duration kBlockedThreadTimeout = 20ms;
constexpr Duration kRunnableThreadTimeout = 2s;
constexpr Duration kDetachRetryDelay = 1ms;
constexpr int kMaxEventBatchCount = 256;
// After a detach these would end or stop the process.
constexpr std::uint64_t kTracerSignalMask =
    1U << (SIGTRAP - 1) | 1U << (SIGILL - 1) | 1U << (SIGSEGV - 1) | 1U << (SIGSTOP - 1);

// Every process of a container has the filters of its init process, and so has this one.
bool has_own_seccomp_filter(int task_id) {
  return read_status_number(task_id, "Seccomp") == SECCOMP_MODE_STRICT ||
         read_status_number(task_id, "Seccomp_filters") > read_status_number(1, "Seccomp_filters");
}

bool allows_call(int task_id, const SystemCall& call, std::uint64_t syscall_address) {
  const auto programs = read_seccomp_filters(task_id);
  return programs ? is_call_allowed(*programs, call, syscall_address)
                  : !has_own_seccomp_filter(task_id);
}

// A SIGSTOP of ModuleHolds or of end_hold.
bool is_hold_signal(const TaskEvent& event) {
  return event.kind == TaskEventKind::Signal && event.value == SIGSTOP &&
         is_tracer_signal(event.task_id);
}

bool is_exec_call(const Registers& registers) {
  return registers.orig_rax == SYS_execve || registers.orig_rax == SYS_execveat;
}

bool is_exec_entry(const TaskEvent& event) {
  const auto registers =
      event.kind == TaskEventKind::Syscall ? read_registers(event.task_id) : std::nullopt;
  return registers && is_syscall_entry(*registers) && is_exec_call(*registers);
}

// Returns the event that the supervisor's tracer would have got from its seccomp filter or its own
// interrupt. Resuming the task then delivers no signal.
TaskEvent translate_event(const TaskEvent& event, bool is_awaiting_exec) {
  if (CallTraps::enter_trapped_call(event) || enter_exec_call(event) ||
      (is_awaiting_exec && is_exec_entry(event)))
    return {event.task_id, TaskEventKind::Seccomp};
  if (!is_hold_signal(event)) return event;
  // ModuleHolds also stops a task after rt_sigaction, whose arguments are then still intact.
  const Registers registers = read_registers(event.task_id).value_or(Registers{});
  const bool is_sigaction = registers.orig_rax == SYS_rt_sigaction;
  return {event.task_id, is_sigaction ? TaskEventKind::Seccomp : TaskEventKind::Interrupted};
}

}  // namespace

ServiceTracer::ServiceTracer(const ModuleHolds& holds, LiveFilters::EventSink report_event)
    : holds_(holds), filters_(task_ids_, std::move(report_event)) {
  // The service's own filter might kill it for an injected call.
  filters_.get_enforcer().suspend_seccomp = [this](int task_id, bool is_suspended) {
    if (!tasks_.contains(task_id)) return true;
    tasks_.at(task_id).is_unconfined = is_suspended;
    return set_options(task_id, /*is_in_critical_section=*/true) ||
           !has_own_seccomp_filter(task_id);
  };
  filters_.on_resume = [this](int task_id) { set_options(task_id, false); };
  timeouts_.allows_call = transfers_.allows_call = allows_call;
}

bool ServiceTracer::set_options(int task_id, bool is_in_critical_section) {
  const auto entry = tasks_.find(task_id);
  if (entry == tasks_.end()) return false;
  Task& task = entry->second;
  const bool needs_tracer = is_in_critical_section || task.is_unconfined || task.is_awaiting_exec ||
                            transfers_.is_following(task_id) || filters_.has_runtime_hooks();
  const auto try_options = [&](long options) {
    if (options != task.options && ptrace(PTRACE_SETOPTIONS, task_id, nullptr, options) != 0)
      return false;
    task.options = options;
    return true;
  };
  const long options = kTraceOptions | (needs_tracer ? PTRACE_O_EXITKILL : 0);
  if (task.is_unconfined && try_options(options | PTRACE_O_SUSPEND_SECCOMP)) return true;
  return try_options(options) && !task.is_unconfined;
}

// Once a trap has been received, the exit of this process would discard it, and skip the check.
std::optional<TaskEvent> ServiceTracer::poll_event() {
  return poll_prepared_event([this](const TaskEvent& event) {
    if (event.kind == TaskEventKind::Signal && event.value == SIGTRAP)
      set_options(event.task_id, /*is_in_critical_section=*/true);
  });
}

bool ServiceTracer::update_processes(const std::set<int>& process_ids,
                                     const std::function<void(LiveFilters&)>& change_filters) {
  bool have_all_stopped = true;
  std::set<int> seized_process_ids;
  for (const int process_id : process_ids) untraceable_processes_.erase(process_id);
  // A thread that is seized during a clone gets an untraced child, which the next round finds.
  for (std::set<int> remaining_ids = process_ids; !remaining_ids.empty();) {
    std::set<int> task_ids;
    std::erase_if(remaining_ids, [&](int process_id) {
      std::set<int> thread_ids = seize_threads(process_id);
      if (thread_ids.empty()) return true;
      seized_process_ids.insert(process_id);
      task_ids.merge(thread_ids);
      return false;
    });
    have_all_stopped &= queue_first_events(std::move(task_ids));
  }
  for (const int process_id : process_ids)
    end_hold(process_id, seized_process_ids.contains(process_id));
  if (change_filters) change_filters(filters_);
  std::ranges::for_each(seized_process_ids,
                        std::bind_front(&ServiceTracer::find_shared_memory, this));
  std::set<int> adopted_process_ids;
  for (auto& [task_id, task] : tasks_) {
    if (!process_ids.contains(task.process_id)) continue;
    task.state = TaskState::Outdated;
    interrupt_task(task_id);
    outdated_trap_ids_.insert(task.process_id);
    // It may have mapped its C library since.
    const auto entry = has_breakpoints_by_process_.find(task.process_id);
    if (entry != has_breakpoints_by_process_.end() && entry->second)
      has_breakpoints_by_process_.erase(entry);
    if (!adopted_process_ids.contains(task.process_id) &&
        filters_.get_enforcer().adopt_process(task_id)) {
      adopted_process_ids.insert(task.process_id);
    }
  }
  return have_all_stopped;
}

int ServiceTracer::find_task(int process_id) const {
  const auto entry = std::ranges::find_if(tasks_, [&](const auto& candidate) {
    return candidate.second.process_id == process_id && !has_task_ended(candidate.first);
  });
  return entry == tasks_.end() ? 0 : entry->first;
}

// A vfork child runs its parent's patches, so it needs the tracer too.
void ServiceTracer::find_shared_memory(int process_id) {
  const int parent_task_id = find_task(read_status_number(process_id, "PPid"));
  if (parent_task_id == 0 || !tasks_.contains(process_id) ||
      syscall(SYS_kcmp, process_id, parent_task_id, KCMP_VM, 0, 0) != 0)
    return;
  filters_.get_enforcer().share_memory(process_id, parent_task_id);
}

// The hold remains until the process has been continued, so a successor can complete this.
void ServiceTracer::end_hold(int process_id, bool is_seized) {
  if (untraceable_processes_.contains(process_id)) {
    holds_.unmark_process(process_id);
    if (holds_.take_hold(process_id)) signal_process(process_id, SIGCONT);
    return;
  }
  // The SIGSTOP of a process that was traced all along never takes effect.
  if (const int task_id = is_seized ? find_task(process_id) : 0; task_id != 0) {
    const bool is_orphan = !holds_.mark_process(process_id);
    marked_ids_.insert(process_id);
    has_checked_calls_ |= is_orphan;
    has_had_traps_ |= is_orphan;
    if (is_orphan || holds_.has_hold(process_id)) {
      // The second signal discards the first, which the service might block and then wait for.
      send_tracer_signal(process_id, task_id, SIGCONT);
      send_tracer_signal(process_id, task_id, SIGSTOP);
      continued_ids_.insert(process_id);
    }
  }
  // An untraced thread, which a later update seizes, may have stopped the process.
  const auto is_traced = [](int task_id) {
    return is_unreaped_task(task_id) || has_task_ended(task_id) || is_kernel_worker(task_id);
  };
  if (holds_.has_hold(process_id) && std::ranges::all_of(list_threads(process_id), is_traced))
    holds_.take_hold(process_id);
}

bool ServiceTracer::is_stopped_by_hold(int process_id) const {
  if (holds_.has_hold(process_id)) return true;
  if (find_task(process_id) != 0) return continued_ids_.contains(process_id);
  return std::tolower(read_task_state(find_live_thread(process_id))) != 't';
}

std::set<int> ServiceTracer::seize_threads(int process_id) {
  // An untraced thread's execve replaces the main thread without an event.
  const bool has_main_thread = tasks_.contains(process_id);
  if (has_main_thread && !is_unreaped_task(process_id) && !has_task_ended(process_id))
    remove_task(process_id);
  std::set<int> task_ids = list_threads(process_id);
  std::erase_if(task_ids,
                [&](int task_id) { return tasks_.contains(task_id) || is_kernel_worker(task_id); });
  if (task_ids.empty()) return {};
  const bool is_new_process = find_task(process_id) == 0;
  // A thread without this tracer would not survive the checks' traps, so it is all or none.
  for (const int task_id : task_ids) {
    const int tracer_id = read_status_number(task_id, "TracerPid");
    if (tracer_id == 0 || tracer_id == getpid()) continue;
    untraceable_processes_[process_id] =
        fmt::format("pid={} is already traced by tracer_pid={}", process_id, tracer_id);
    return {};
  }
  std::erase_if(task_ids, [&](int task_id) {
    if (ptrace(PTRACE_SEIZE, task_id, nullptr, kTraceOptions) == 0) {
      interrupt_task(task_id);
      add_task(task_id, {.process_id = process_id, .options = kTraceOptions});
      return false;
    }
    const Error error = make_system_error("cannot trace pid={}", process_id).value();
    // The child of a traced task is traced already, and its parent's event announces it.
    if (!is_unreaped_task(task_id) && !has_task_ended(task_id))
      untraceable_processes_[process_id] = error.message;
    return true;
  });
  if (is_new_process && !task_ids.empty()) unexamined_ids_.insert(process_id);
  filters_.get_exec_check().get_helpers().adopt_tasks(process_id, task_ids);
  return task_ids;
}

bool ServiceTracer::queue_first_events(std::set<int> task_ids) {
  const TimePoint start_time = get_current_time();
  // A task needs a CPU to stop.
  std::map<int, PriorityInheritance> priorities;
  for (const int task_id : task_ids) priorities.try_emplace(task_id, task_id);
  while (!task_ids.empty()) {
    std::ignore = child_signals_.take_signal();
    while (const auto event = poll_event()) {
      queued_events_.push_back(*event);
      task_ids.erase(event->task_id);
      if (auto entry = priorities.extract(event->task_id); entry && event->is_termination())
        entry.mapped().forget_task();
      if (event->kind == TaskEventKind::Exec) task_ids.erase(event->value);
    }
    pollfd entry{get_descriptor(), POLLIN, 0};
    if (task_ids.empty() || poll_descriptors({&entry, 1}, kBlockedThreadTimeout)) continue;
    std::erase_if(task_ids, has_task_ended);
    const bool is_any_runnable =
        std::ranges::any_of(task_ids, [](int task_id) { return read_task_state(task_id) != 'D'; });
    if (!is_any_runnable || get_current_time() - start_time > kRunnableThreadTimeout) break;
  }
  return task_ids.empty();
}

Duration ServiceTracer::get_poll_timeout() const {
  if (!queued_events_.empty()) return Duration::zero();
  if (!is_tracing()) return Duration::max();
  const Duration retry_timeout =
      detach_retry_time_ ? *detach_retry_time_ - get_current_time() : Duration::max();
  return std::min({retry_timeout, timeouts_.get_poll_timeout(), filters_.get_poll_timeout()});
}

void ServiceTracer::process_events() {
  std::ignore = child_signals_.take_signal();
  for (int count = 0; is_tracing() || !queued_events_.empty(); ++count) {
    if (queued_events_.empty()) {
      std::optional<TaskEvent> event = filters_.take_deferred_event();
      if (event && !tasks_.contains(event->task_id))  // Its parent was killed.
        add_task(event->task_id, {read_status_number(event->task_id, "Tgid")});
      if (!event) event = poll_event();
      if (!event) break;
      queued_events_.push_back(*event);
    }
    if (count == kMaxEventBatchCount) break;
    const TaskEvent event = queued_events_.front();
    queued_events_.pop_front();
    handle_event(event);
  }
  filters_.report_progress();
  if (!is_tracing()) return;
  timeouts_.expire_calls(task_ids_);
  if (!detach_retry_time_ || get_current_time() < *detach_retry_time_) return;
  detach_retry_time_.reset();
  for (const auto& [task_id, task] : tasks_) {
    if (task.state == TaskState::Detaching && !transfers_.is_following(task_id))
      interrupt_task(task_id);
  }
}

std::set<int> ServiceTracer::list_traced_processes() const {
  std::set<int> process_ids;
  for (const auto& [task_id, task] : tasks_) process_ids.insert(task.process_id);
  return process_ids;
}

void ServiceTracer::add_task(int task_id, const Task& task) {
  tasks_[task_id] = task;
  task_ids_.insert(task_id);
}

void ServiceTracer::remove_task(int task_id) {
  const TaskEvent termination{task_id, TaskEventKind::Exited};
  timeouts_.observe_event(termination);
  transfers_.observe_event(termination);
  filters_.handle_event(termination);
  filters_.remove_process(task_id);
  tasks_.erase(task_id);
  task_ids_.erase(task_id);
  has_breakpoints_by_process_.erase(task_id);
  outdated_trap_ids_.erase(task_id);
  unexamined_ids_.erase(task_id);
  continued_ids_.erase(task_id);
  unmark_process(task_id);
}

void ServiceTracer::unmark_process(int process_id) {
  if (marked_ids_.erase(process_id) != 0) holds_.unmark_process(process_id);
}

void ServiceTracer::handle_event(TaskEvent event) {
  const int task_id = event.task_id;
  if (event.is_termination()) return remove_task(task_id);
  if (filters_.defer_event(event)) return;
  if (!tasks_.contains(task_id)) add_task(task_id, {read_status_number(task_id, "Tgid")});
  Task& task = tasks_.at(task_id);

  const bool is_signal = event.kind == TaskEventKind::Signal;
  event = translate_event(event, task.is_awaiting_exec);
  // The call has a trap, so it must not be checked again at its entry.
  if (task.is_awaiting_exec && is_signal && event.kind == TaskEventKind::Seccomp &&
      is_exec_call(read_registers(task_id).value_or(Registers{})))
    task.is_awaiting_exec = false;
  if (event.kind == TaskEventKind::Interrupted) {
    discard_stop_report(task_id, std::bind_front(&ServiceTracer::is_stopped_by_hold, this));
    if (holds_.has_hold(task.process_id)) update_processes({task.process_id});
    if (!tasks_.contains(task_id)) return;
  } else if (event.kind == TaskEventKind::Signal && event.value == SIGSTOP) {
    continued_ids_.erase(task.process_id);
  }
  timeouts_.observe_event(event);
  transfers_.observe_event(event);
  if (transfers_.is_following(task_id)) set_options(task_id, /*is_in_critical_section=*/true);
  if (event.is_task_creation()) add_child(event, task);
  if (event.kind == TaskEventKind::Exec) {
    if (event.value != task_id) remove_task(event.value);
    task = {task_id};
    unexamined_ids_.erase(task_id);
    has_breakpoints_by_process_[task_id] = false;
    outdated_trap_ids_.insert(task_id);
  }

  if (event.kind == TaskEventKind::Interrupted) restart_interrupted_syscall(task_id);
  if (task.state != TaskState::Current && event.kind == TaskEventKind::Interrupted) {
    if (update_task(event, task)) return;
  } else {
    // Any stop cancels an interrupt. A group-stop ends with an Interrupted event by itself.
    if (task.state != TaskState::Current && event.kind != TaskEventKind::GroupStop &&
        !transfers_.is_following(task_id)) {
      interrupt_task(task_id);
    }
    if (filters_.handle_event(event)) return;
  }
  const bool should_stop = task.is_awaiting_exec || timeouts_.is_following(task_id) ||
                           transfers_.is_following(task_id) ||
                           filters_.needs_system_call_stops(task_id);
  set_options(task_id, /*is_in_critical_section=*/false);
  resume_transparently(event, should_stop ? ResumeMode::StopAtSyscall : ResumeMode::Continue);
}

void ServiceTracer::add_child(const TaskEvent& event, const Task& parent) {
  const int child_id = event.value;
  if (tasks_.contains(child_id) || !is_unreaped_task(child_id)) return;
  const bool is_thread = is_thread_of_process(child_id, parent.process_id);
  if (!is_thread && parent.state != TaskState::Current) outdated_trap_ids_.insert(child_id);
  if (!is_thread && marked_ids_.insert(child_id).second) holds_.mark_process(child_id);
  if (!is_thread && unexamined_ids_.contains(parent.process_id)) unexamined_ids_.insert(child_id);
  add_task(child_id, {is_thread ? parent.process_id : child_id, parent.state,
                      event.kind == TaskEventKind::NewVforkTask &&
                          filters_.get_enforcer().checks_calls(event.task_id) &&
                          may_bypass_exec_breakpoints(event.task_id)});
}

bool ServiceTracer::checks_calls(int task_id) {
  return filters_.get_enforcer().checks_calls(task_id) &&
         !filters_.get_exec_check().get_helpers().contains_task(task_id);
}

void ServiceTracer::update_call_traps(int task_id, int process_id) {
  const LiveChecks& effects = filters_.get_exec_check().get_effects();
  const TrappedCalls calls{effects.has_filter(ViolationType::FileWrite),
                           effects.has_filter(ViolationType::LibraryLoad), checks_calls(task_id)};
  has_had_traps_ |= !calls.empty();
  if (!has_had_traps_) return;
  if (outdated_trap_ids_.erase(process_id) > 0) {
    const bool can_inject = filters_.get_enforcer().suspend_seccomp(task_id, true);
    const Result<> result = can_inject || calls.empty() ? call_traps_.update_process(task_id, calls)
                                                        : make_error("{}", kInjectionRefusal);
    // Without these traps, the exec breakpoints still see nearly every execve.
    if (!result && calls.has_effects() && read_registers(task_id))
      untraceable_processes_[process_id] = result.error().message;
    filters_.get_enforcer().suspend_seccomp(task_id, false);
  }
  CallTraps::update_task(task_id);
}

bool ServiceTracer::update_task(const TaskEvent& event, Task& task) {
  const int task_id = event.task_id;
  if (unexamined_ids_.erase(task.process_id) != 0 && !filters_.get_enforcer().has_patches(task_id))
    remove_orphaned_patches(task_id);
  update_call_traps(task_id, task.process_id);
  if (filters_.handle_event(event)) {
    interrupt_task(task_id);
    return true;
  }
  const ExecutionFilterEnforcer& enforcer = filters_.get_enforcer();
  const bool has_checks = checks_calls(task_id);
  has_checked_calls_ |= has_checks;
  const auto [entry, is_new] = has_breakpoints_by_process_.emplace(task.process_id, has_checks);
  if (std::exchange(entry->second, has_checks) != has_checks || (is_new && has_checked_calls_))
    set_exec_breakpoints(task_id, has_checks);

  const bool stays_traced = !may_detach_ || has_checks ||
                            filters_.get_exec_check().get_effects().needs_tracer() ||
                            enforcer.has_patches(task_id) || enforcer.has_refused_plans(task_id);
  task.state = stays_traced ? TaskState::Current : TaskState::Detaching;
  return !stays_traced && try_detach_task(task_id);
}

bool ServiceTracer::try_detach_task(int task_id) {
  if (transfers_.is_following(task_id)) return false;
  if (filters_.get_enforcer().is_running_check(task_id) ||
      (read_signal_set(task_id, "SigPnd") & ~read_signal_set(task_id, "SigBlk") &
       kTracerSignalMask) != 0) {
    if (!detach_retry_time_) detach_retry_time_ = get_current_time() + kDetachRetryDelay;
    return false;
  }
  const int process_id = tasks_.at(task_id).process_id;
  unmark_process(process_id);
  filters_.get_exec_check().get_helpers().remember_process(task_id, process_id);
  // It fails for a task that has been killed, whose termination is then still to be received.
  if (ptrace(PTRACE_DETACH, task_id, nullptr, nullptr) == 0) remove_task(task_id);
  return true;
}

}  // namespace tocsin
