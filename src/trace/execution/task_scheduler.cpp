#include "trace/execution/task_scheduler.h"

#include <sched.h>
#include <sys/syscall.h>

#include <csignal>

#include "sandbox/linux/replay/fault_analysis.h"

namespace tocsin {
namespace {

// After this many calls in a row the tracee runs one, so that signals and other tasks get a turn.
constexpr std::size_t kMaxProxiedCallCount = 64;

}  // namespace

TaskScheduler::TaskScheduler(TraceState& state, TraceCaches& caches, const Replica& replica,
                             const Session& session)
    : state_(state),
      caches_(caches),
      replica_(replica),
      interpreter_(state, caches.blocks),
      system_calls_(state, replica, session) {
  state_.point.call_stack = &empty_call_stack_;
}

void TaskScheduler::attach_tasks(InputSource& input) {
  input_ = &input;
  std::map<int, std::shared_ptr<Process>> processes;
  for (const int task_id : replica_.get_task_ids()) {
    std::shared_ptr<Process>& process = processes[replica_.get_process_id(task_id)];
    if (!process)
      process = std::make_shared<Process>(Process{AddressSpace(state_.memory_counters)});
    tasks_[task_id].task = {task_id, process};
  }
}

StopAction TaskScheduler::handle_event(const TaskEvent& event) {
  if (violating_task_id_) {
    if (event.task_id != violating_task_id_) return StopAction::Handled;
    return event.kind == TaskEventKind::Seccomp ? StopAction::Default : StopAction::Finish;
  }
  const auto entry = tasks_.find(event.task_id);
  if (entry == tasks_.end()) return StopAction::Default;
  if (event.is_termination() || event.kind == TaskEventKind::Exec) {
    state_.has_untraced_program |= event.kind == TaskEventKind::Exec;
    state_.point.call_stack = &empty_call_stack_;
    entry->second.task.get_memory().refresh_pages();  // The kernel has cleared the thread ID.
    system_calls_.release_descriptors();
    tasks_.erase(entry);
    return StopAction::Default;
  }
  ScheduledTask& scheduled = entry->second;
  state_.point = scheduled.point;
  state_.point.call_stack = &scheduled.task.call_stack;
  AddressSpace& memory = scheduled.task.get_memory();
  memory.select_task(event.task_id);
  if (scheduled.activity != Activity::SystemCall ||
      get_system_call_signature(scheduled.call.number).has_unlisted_effects) {
    memory.refresh_pages();
  }
  const StopAction action = dispatch_event(scheduled, event);
  return state_.has_ended() && !violating_task_id_ ? StopAction::Finish : action;
}

void TaskScheduler::check_input_coverage() {
  if (state_.has_untraced_program && system_calls_.has_unread_input()) {
    state_.end_trace(TraceEnd::Unsupported,
                     "the service leaves input to a program that it executes");
  }
}

StopAction TaskScheduler::dispatch_event(ScheduledTask& scheduled, const TaskEvent& event) {
  if (scheduled.activity == Activity::Faulting) {
    state_.end_trace(state_.copies.has_corruption() ? TraceEnd::Crash : TraceEnd::Unsupported,
                     fmt::format("the service's own handler received a fault at {}",
                                 describe_location(state_.trace, state_.point.get_location())));
    return StopAction::Finish;
  }
  switch (event.kind) {
    case TaskEventKind::Seccomp:
      return StopAction::Default;
    case TaskEventKind::Signal:
      return handle_signal(scheduled, event.value);
    case TaskEventKind::Syscall:  // The replay resumes a Seccomp stop up to the syscall-exit stop.
      complete_step(scheduled);
      return StopAction::Handled;
    default:
      break;
  }
  if (event.is_task_creation()) add_child(scheduled, event);
  if (scheduled.activity == Activity::Starting) {
    start_task(scheduled);
  } else if (scheduled.activity == Activity::Yielding) {
    run_interpreter(scheduled);
  } else {
    resume_task(event.task_id, ResumeMode::Step);
  }
  return StopAction::Handled;
}

StopAction TaskScheduler::handle_signal(ScheduledTask& scheduled, int signal_number) {
  const int task_id = scheduled.task.id;
  const TrapCause cause = signal_number == SIGTRAP ? read_trap_cause(task_id) : TrapCause::Other;
  if (cause == TrapCause::StepCompleted) {
    complete_step(scheduled);
  } else if (cause == TrapCause::HandlerEntered) {
    enter_signal_handler(scheduled);
  } else if (is_fault_signal(signal_number)) {
    scheduled.activity = Activity::Faulting;
    return StopAction::Default;
  } else {
    resume_replica_task({task_id, TaskEventKind::Signal, signal_number}, ResumeMode::Step);
  }
  return StopAction::Handled;
}

void TaskScheduler::add_child(const ScheduledTask& parent, const TaskEvent& event) {
  const int child_id = event.value;
  // Replicas have no clone3.
  const bool is_clone = parent.call.number == SYS_clone;
  const bool shares_memory =
      parent.call.number == SYS_vfork || (is_clone && (parent.call.arguments[0] & CLONE_VM) != 0);
  Task& child = tasks_[child_id].task = parent.task;
  child.id = child_id;
  tasks_[child_id].has_parent = true;
  if (event.kind == TaskEventKind::NewVforkTask) tasks_[child_id].spawn_signals.emplace();
  if (is_clone && parent.call.arguments[1] != 0) {
    child.call_stack = parent.task.call_stack.make_child_stack();
  }
  if (!shares_memory) child.process = std::make_shared<Process>(child.process->fork_process());
}

void TaskScheduler::start_task(ScheduledTask& scheduled) {
  Task& task = scheduled.task;
  const auto registers = read_registers(task.id);
  if (!registers) return;
  scheduled.native_registers = *registers;
  task.registers.import_registers(*registers);
  task.registers.set_flags(registers->eflags);
  if (!scheduled.has_parent) {
    task.registers.import_vectors(read_vector_registers(task.id));
    task.process->search_entry_points = caches_.search_imports.list_entry_points(task);
    caches_.initial_frames.recover_call_stack(state_, caches_.blocks, task, *registers);
  }
  run_interpreter(scheduled);
}

void TaskScheduler::complete_step(ScheduledTask& scheduled) {
  Task& task = scheduled.task;
  const auto registers = read_registers(task.id);
  if (!registers) return;
  // The signal that interrupted the call is reported next.
  if (is_syscall_interrupted(*registers) && has_deliverable_signal(task.id))
    return resume_task(task.id, ResumeMode::Step);
  scheduled.native_registers = *registers;
  if (scheduled.activity == Activity::SystemCall) return complete_system_call(scheduled);

  const NativeEffects& effects = scheduled.effects;
  if (!effects.is_decoded) {
    return state_.end_trace(
        TraceEnd::Unsupported,
        fmt::format("cannot decode the instruction at {}",
                    describe_location(state_.trace, state_.point.get_location())));
  }
  task.registers.import_registers(*registers);
  if (effects.writes_flags) task.registers.set_flags(registers->eflags);
  if (effects.vector_state != NativeEffects::VectorState::Unused) {
    task.registers.import_vectors(read_vector_registers(task.id));
  }
  apply_native_effects(state_, task, effects);
  run_interpreter(scheduled);
}

void TaskScheduler::complete_system_call(ScheduledTask& scheduled) {
  Task& task = scheduled.task;
  const Registers& registers = scheduled.native_registers;
  const auto result = static_cast<std::int64_t>(registers.rax);
  if (scheduled.call.number == SYS_rt_sigreturn) {
    if (auto entry = scheduled.interrupted_contexts.extract(task.registers.get_word(kRspOffset))) {
      task.registers = entry.mapped().registers;
      task.call_stack = entry.mapped().call_stack;
    }
    task.registers.import_registers(registers);
  } else if (result == -EINTR || !is_syscall_interrupted(registers)) {  // Otherwise it is repeated.
    task.registers.import_registers(registers);
    system_calls_.complete_call(task, scheduled.call, result);
  }
  // The kernel would deliver a pending signal before the next instruction.
  if (has_deliverable_signal(task.id) && !is_at_system_call(task)) {
    return start_step(scheduled, Activity::NativeInstruction);
  }
  run_interpreter(scheduled);
}

void TaskScheduler::enter_signal_handler(ScheduledTask& scheduled) {
  Task& task = scheduled.task;
  const auto registers = read_registers(task.id);
  if (!registers) return;
  task.get_memory().refresh_pages();
  // The handler's return pops one word before rt_sigreturn.
  scheduled.interrupted_contexts[registers->rsp + 8] = {task.registers, task.call_stack};
  task.registers.import_registers(*registers);
  task.registers.set_flags(registers->eflags);
  task.registers.shadows.fill(0);
  run_interpreter(scheduled);
}

void TaskScheduler::run_interpreter(ScheduledTask& scheduled) {
  for (std::size_t proxied_count = 0; !state_.has_ended();) {
    const InterpreterStop stop = interpreter_.run_task(scheduled.task);
    if (stop != InterpreterStop::SystemCall) {
      return start_step(scheduled, stop == InterpreterStop::NativeInstruction
                                       ? Activity::NativeInstruction
                                       : Activity::Yielding);
    }
    if (scheduled.spawn_signals && scheduled.spawn_signals->emulate_call(scheduled.task)) continue;
    if (start_system_call(scheduled, proxied_count++ < kMaxProxiedCallCount) !=
        ProxyOutcome::Completed)
      return;
  }
}

ProxyOutcome TaskScheduler::start_system_call(ScheduledTask& scheduled, bool may_proxy) {
  ++state_.trace.statistics.system_call_count;
  scheduled.call = system_calls_.prepare_call(scheduled.task);
  if (state_.trace.violation) violating_task_id_ = scheduled.task.id;
  enforce_step_limit();
  const ProxyOutcome outcome =
      may_proxy && !state_.has_ended()
          ? system_calls_.proxy_call(scheduled.task, scheduled.call, *input_)
          : ProxyOutcome::NeedsTracee;
  if (outcome == ProxyOutcome::NeedsTracee) start_step(scheduled, Activity::SystemCall);
  return outcome;
}

void TaskScheduler::prepare_native_step(ScheduledTask& scheduled) {
  Task& task = scheduled.task;
  ++state_.trace.statistics.native_step_count;
  enforce_step_limit();
  const NativeEffects& effects = scheduled.effects = prepare_native_instruction(state_, task);
  if (effects.vector_state != NativeEffects::VectorState::Unused) {
    write_vector_registers(task.id, task.registers.export_vectors(),
                           task.registers.take_cleared_registers());
  }
}

void TaskScheduler::enforce_step_limit() {
  const TraceStatistics& statistics = state_.trace.statistics;
  state_.enforce_limit("native_step_count",
                       statistics.native_step_count + statistics.system_call_count,
                       state_.options.max_native_step_count);
}

void TaskScheduler::start_step(ScheduledTask& scheduled, Activity activity) {
  if (state_.has_ended() && !violating_task_id_) return;
  Task& task = scheduled.task;
  scheduled.activity = activity;
  scheduled.point = state_.point;
  if (activity == Activity::NativeInstruction) {
    prepare_native_step(scheduled);
  } else if (activity == Activity::Yielding) {
    interrupt_task(task.id);
  }
  // A task that has been killed has no registers.
  if (!task.get_memory().flush_writes(tasks_.size() > 1) && read_registers(task.id)) {
    state_.end_trace(TraceEnd::Unsupported,
                     "the service stores to memory that ptrace cannot write");
  }
  if (state_.has_ended() && !violating_task_id_) return;
  task.registers.export_registers(scheduled.native_registers);
  scheduled.native_registers.orig_rax = ~0ULL;  // No interrupted system call is to be restarted.
  write_registers(task.id, scheduled.native_registers);
  resume_task(task.id, ResumeMode::Step);
}

}  // namespace tocsin
