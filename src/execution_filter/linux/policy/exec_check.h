#pragma once

#include "call_policy/exec_gate.h"
#include "effects/linux/live_checks.h"
#include "execution_filter/linux/enforcer.h"
#include "execution_filter/linux/policy/helper_processes.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Applies the CriticalCall checks to the traced tasks of one live service. It needs no change of
// their code: only a TaskEventKind::Seccomp event at each execve and execveat. A replica has no
// such check, because its runs are what answers the queries. The tracer's thread owns it.
// The live checks of the effect classes share its gate, and get a Seccomp event at their calls too.
class ExecCheck {
 public:
  enum class Outcome : std::uint8_t {
    Unaffected,
    Paused,    // Leave the task stopped until take_released_event returns the event.
    Consumed,  // As for a call that will fail: resume the task, and do nothing else with the event.
  };

  // `enforcer` must outlive this object.
  ExecCheck(ExecutionFilterEnforcer& enforcer, std::function<void(const ExecQuery&)> send_query,
            std::function<void(const ExecutionFilterHit&)> report_hit,
            std::function<void(const Effect&)> report_effect);

  void set_filters(const ExecutionFilterSet& filters);
  void set_build(const ReplicaSpec& build);
  // For a tracer that outlives the service's runs: until the next set_build, the calls are those of
  // a start, which no session explains. Input may be queued already, so replays still decide them.
  void expect_start() { is_starting_ = true; }
  // It is true until the first call.
  void set_agent_connected(bool is_connected);
  // Optional. Whether a client that the gate does not hold may have chosen the effect.
  std::function<bool(const Effect&)> is_named_by_input;
  // Call it for every event of the service's tasks.
  [[nodiscard]] Outcome handle_event(const TaskEvent& event);
  void apply_decision(const ExecDecision& decision);
  // Returns the event of a paused task, which must be handled again.
  [[nodiscard]] std::optional<TaskEvent> take_released_event();
  [[nodiscard]] Duration get_poll_timeout() const;

  [[nodiscard]] LiveChecks& get_effects() { return effects_; }
  [[nodiscard]] const LiveChecks& get_effects() const { return effects_; }

  [[nodiscard]] HelperProcesses& get_helpers() { return helpers_; }

 private:
  [[nodiscard]] Outcome check_call(const TaskEvent& event);
  [[nodiscard]] Outcome check_effect(const TaskEvent& event, CallJudgement judgement);
  // Pauses or fails the task's call, unless `action` is Run.
  [[nodiscard]] Outcome apply_action(const TaskEvent& event, ExecAction action, const BugId& bug_id,
                                     int error_number);

  ExecutionFilterEnforcer& enforcer_;
  std::function<void(const ExecutionFilterHit&)> report_hit_;
  ExecGate gate_;
  LiveChecks effects_;
  CallFilters filters_;
  std::optional<ReplicaSpec> build_;  // Only its program and settings.
  bool is_starting_ = false;
  std::string search_path_;
  std::map<int, TaskEvent> paused_events_;
  HelperProcesses helpers_;
};

}  // namespace tocsin
