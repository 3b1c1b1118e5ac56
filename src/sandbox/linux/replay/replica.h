#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/session.h"
#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/replay/blocked_tasks.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/replay_conditions.h"
#include "sandbox/replay_outcome.h"

namespace tocsin {

class EffectProbe;
class Sandbox;
class TaskTable;

enum class StopAction : std::uint8_t {
  // The replay treats the stop as it would without a handler (it records an exec, classifies a
  // fault or delivers a signal) and resumes the task with ResumeMode::StopAtSyscall.
  Default,
  // The handler has resumed the task or will do so later. A stopped task does not count as idle.
  Handled,
  Finish,
};

// A system call that a stopped task is about to make, and that would block until `descriptor`,
// which is the tracer's duplicate, is readable.
struct BlockingCall {
  int task_id = 0;
  int descriptor = -1;
  std::optional<TimedWait> wait;
};

enum class InputStep : std::uint8_t { NotDue, Sent, ReplayEnded };

// The replay, as a StopHandler sees it.
class InputSource {
 public:
  virtual ~InputSource() = default;
  // Counts the call's task as blocked. If the service is idle then, sends the next part of the
  // input, or ends the replay if none is left.
  [[nodiscard]] virtual InputStep advance_input(const BlockingCall& call) = 0;
  [[nodiscard]] virtual const TaskTable& get_tasks() const = 0;
  // How a handler that needs no Syscall stops must resume tasks.
  [[nodiscard]] virtual ResumeMode get_resume_mode() const { return ResumeMode::Continue; }
};

// Lets a tracer take part in a replay. The replay still feeds the input, waits for events, keeps
// the task list and enforces the limits; the handler must not call waitpid.
class StopHandler {
 public:
  virtual ~StopHandler() = default;
  // Called once, while every task is frozen, before the first event.
  virtual void attach_tasks(InputSource& /*input*/) {}
  // Receives every event of the service's tasks, starting with one Interrupted event for each
  // frozen task. A new task's first stop is reported after its parent's NewTask event. For a
  // termination, every action but Finish is equivalent.
  [[nodiscard]] virtual StopAction handle_event(const TaskEvent& event) = 0;
};

enum class ReplicaUse : std::uint8_t {
  Any,  // The replica has never seen input, and is used once.
  // The replica may have been restored to its checkpoint after an earlier use, and may be again. A
  // StopHandler must change nothing but its registers and its writable memory.
  Restorable,
  Final,  // The replica may have been restored, and is not used again.
  New,    // Like Any, but the replica starts now, so none of its timers has expired while frozen.
};

struct ReplayOptions {
  bool half_close = true;  // TCP: send FIN once the last message is consumed, and wait again.
  std::optional<Duration> timeout;    // Replaces ReplicaLimits::replay_timeout.
  std::optional<Duration> cpu_limit;  // Replaces ReplicaLimits::replay_cpu_limit.
  // Ends the replay with Timeout once the service's CPU time and the time that it spends sleeping
  // exceed this. Time spent waiting for a CPU does not count, so the limit can be short.
  std::optional<Duration> work_limit;
  StopHandler* stop_handler = nullptr;
  NameSearch contains_name = nullptr;  // Required with a program_assumption.
  // Ends the replay with Timeout after this much CPU time without a page fault or a next message.
  std::optional<Duration> stall_limit;
  std::optional<SlotWatch> watch;  // Sets ReplayOutcome::write.
  bool inspects_heap = false;      // Looks for heap damage even if the service does not crash.
  ReplayConditions conditions{};
  // Ends the replay with LimitExceeded as soon as a sleep of the service is certain to outlast the
  // timeout, however idle the host is.
  bool limits_sleep = false;
  // A service that still computes at the timeout gets back the time that it waited for a CPU. The
  // replay ends with LimitExceeded once its CPU time and sleep alone exceed the timeout.
  bool extends_timeout = false;
  ProgramAssumption program_assumption = ProgramAssumption::None;  // See AssumedProgram.
  // A task that sleeps for the whole timeout counts as idle. Sets ReplayOutcome::has_skipped_sleep.
  bool skips_long_sleeps = false;
  Duration min_skipped_sleep = Duration::max();  // Replaces that timeout if it is shorter.
  // Timers expire early at the end, and while a socket is absent. Not for an interpreting handler.
  bool uses_virtual_clock = false;
  std::vector<std::shared_ptr<EffectProbe>> probes{};  // Each serves one replay.
  // Gets each event, with stops at every syscall, until it returns StopAction::Finish. Unlike a
  // stop_handler it must not change the replica, and it does not end the replay.
  StopHandler* syscall_observer = nullptr;
};

// One confined copy of the service that has started, listens and has seen no input. Every task is
// in a ptrace-stop just before the `syscall` instruction in which it was blocked. Address
// randomisation is off, so all replicas of one spec have the same layout.
// A replica handles one session and must not outlive its pool. Destruction only stops its tasks;
// the pool restores or kills them later.
class Replica {
 public:
  // Opens one connection or UDP flow and sends each message once the previous one is consumed and
  // every task is blocked. An error means that the sandbox failed and says nothing about the input.
  [[nodiscard]] Result<ReplayOutcome> replay(const Session& session,
                                             const ReplayOptions& options = {});
  // The same for a script, which may have several connections and bindings.
  [[nodiscard]] Result<ReplayOutcome> replay_script(const ReplayScript& script,
                                                    const ReplayOptions& options = {});

  [[nodiscard]] const ReplicaSpec& get_spec() const;
  [[nodiscard]] std::vector<int> get_task_ids() const;
  [[nodiscard]] std::vector<int> select_task_per_process() const;
  // Returns the thread group of a live task, or 0.
  [[nodiscard]] int get_process_id(int task_id) const;
  // Unwinds the main thread, so that the first crash finds its modules parsed.
  void load_frame_tables() const;
  // Whether any task has called signalfd.
  [[nodiscard]] bool has_signal_descriptor() const;
  // For a caller that runs the replica itself instead of calling replay.
  [[nodiscard]] Sandbox& get_sandbox() const { return *sandbox_; }

 private:
  friend class ReplicaPool;
  struct Releaser {
    void operator()(Sandbox* sandbox) const;
  };
  explicit Replica(Sandbox& sandbox) : sandbox_(&sandbox) {}

  std::unique_ptr<Sandbox, Releaser> sandbox_;
};

}  // namespace tocsin
