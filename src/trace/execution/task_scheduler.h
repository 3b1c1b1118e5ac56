#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "sandbox/linux/replay/replica.h"
#include "trace/execution/initial_frames.h"
#include "trace/execution/interpreter.h"
#include "trace/execution/native_instruction.h"
#include "trace/symbolic/search_functions.h"
#include "trace/system/spawn_signals.h"
#include "trace/system/system_calls.h"

namespace tocsin {

// What a Tracer keeps between traces.
struct TraceCaches {
  BlockCache blocks;
  InitialFrames initial_frames;
  SearchImports search_imports;
};

// Alternates each task of a replica between the interpreter and the kernel. A task runs natively
// only as a single step, over one system call or one instruction that the interpreter rejects.
// Invariants:
// - Between events, every store is flushed, and every task is running or blocked in its step.
// - Signals are delivered at steps, and their handlers are interpreted.
// - A task that has replaced its program is no longer interpreted, nor are its children.
class TaskScheduler final : public StopHandler {
 public:
  TaskScheduler(TraceState& state, TraceCaches& caches, const Replica& replica,
                const Session& session);

  void attach_tasks(InputSource& input) override;
  [[nodiscard]] StopAction handle_event(const TaskEvent& event) override;
  // Call after the replay. Ends the trace if a program that is not interpreted may have read input.
  void check_input_coverage();

 private:
  enum class Activity : std::uint8_t {
    Starting,  // Created; its first stop is pending.
    Yielding,  // Resumed with an interrupt pending, so that it stops again at once.
    SystemCall,
    NativeInstruction,
    Faulting,  // The replay has been given a fault signal to classify.
  };
  struct InterruptedContext {
    RegisterFile registers;
    CallStack call_stack;
  };
  struct ScheduledTask {
    Task task;
    Activity activity = Activity::Starting;
    bool has_parent = false;       // Its vector registers then come from the interpreted parent.
    Registers native_registers{};  // As last read from the tracee or written to it.
    ExecutionPoint point;          // Of the step in progress.
    SystemCall call;
    NativeEffects effects;
    std::optional<SpawnSignals> spawn_signals;  // Set in a vfork child.
    // By the address of the signal frame, because a handler may never return.
    std::map<std::uint64_t, InterruptedContext> interrupted_contexts;
  };

  StopAction dispatch_event(ScheduledTask& scheduled, const TaskEvent& event);
  StopAction handle_signal(ScheduledTask& scheduled, int signal_number);
  void add_child(const ScheduledTask& parent, const TaskEvent& event);
  void start_task(ScheduledTask& scheduled);
  void complete_step(ScheduledTask& scheduled);
  void complete_system_call(ScheduledTask& scheduled);
  void enter_signal_handler(ScheduledTask& scheduled);
  void run_interpreter(ScheduledTask& scheduled);
  ProxyOutcome start_system_call(ScheduledTask& scheduled, bool may_proxy);
  void prepare_native_step(ScheduledTask& scheduled);
  void enforce_step_limit();
  void start_step(ScheduledTask& scheduled, Activity activity);

  TraceState& state_;
  TraceCaches& caches_;
  const Replica& replica_;
  InputSource* input_ = nullptr;
  Interpreter interpreter_;
  SystemCalls system_calls_;
  std::map<int, ScheduledTask> tasks_;
  // The task whose exec ended the trace. It runs on until the replay has recorded the call's code
  // location.
  std::optional<int> violating_task_id_;
  CallStack empty_call_stack_;
};

}  // namespace tocsin
