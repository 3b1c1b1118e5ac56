#include "execution_filter/linux/policy/exec_check.h"

#include "platform/clock.h"
#include "platform/linux/process/procfs.h"
#include "platform/random.h"
#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {

ExecCheck::ExecCheck(ExecutionFilterEnforcer& enforcer,
                     std::function<void(const ExecQuery&)> send_query,
                     std::function<void(const ExecutionFilterHit&)> report_hit)
    : enforcer_(enforcer),
      report_hit_(std::move(report_hit)),
      gate_(generate_random_uint64(), std::move(send_query)) {}

void ExecCheck::set_filters(const ExecutionFilterSet& filters) {
  gate_.set_allowed_programs(filters.allowed_programs);
  if (std::exchange(filters_, list_call_filters(filters)) != filters_) gate_.clear_allowlist();
}

void ExecCheck::set_build(const ReplicaSpec& build) {
  build_.emplace().settings = build.settings;
  build_->program = build.program;
  is_starting_ = false;
  search_path_.clear();
  for (const std::string& variable : build.environment) {
    if (variable.starts_with("PATH=")) search_path_ = variable.substr(5);
  }
  // The server may have replaced itself with a program of another name.
  helper_ids_.clear();
}

ExecCheck::Outcome ExecCheck::handle_event(const TaskEvent& event) {
  if (event.is_termination()) {
    gate_.remove_task(event.task_id);
    paused_events_.erase(event.task_id);
    helper_ids_.erase(event.task_id);
    pending_helper_ids_.erase(event.task_id);
  } else if (event.is_task_creation()) {
    if (is_helper_task(event.task_id) && is_unreaped_task(event.value))
      helper_ids_.insert(event.value);
  } else if (event.kind == TaskEventKind::Exec) {
    // The event's value is the ID that the thread had before its execve.
    if (pending_helper_ids_.erase(event.value) + helper_ids_.erase(event.value) > 0)
      helper_ids_.insert(event.task_id);
  } else if (event.kind == TaskEventKind::Seccomp && build_ && !filters_.empty() &&
             !is_helper_task(event.task_id)) {
    return check_call(event);
  }
  return Outcome::Unaffected;
}

ExecCheck::Outcome ExecCheck::check_call(const TaskEvent& event) {
  const int task_id = event.task_id;
  const std::optional<Registers> registers = read_registers(task_id);
  const auto observed = registers ? read_exec_call(task_id, *registers) : std::nullopt;
  if (!observed) return Outcome::Unaffected;
  const ExecCall call =
      remove_search_directory({observed->path, observed->arguments}, search_path_);
  std::optional<CallAssessment> assessment = assess_call(
      filters_, call, gate_.get_allowlist().extends_cleared_call(call),
      [&](const BugId& bug_id) { return enforcer_.has_call_checks(bug_id, task_id); },
      [&](const BugId& bug_id) {
        return enforcer_.is_in_proven_function(bug_id, task_id, *registers);
      });
  if (assessment && is_starting_) assessment->risk = std::min(assessment->risk, CallRisk::Familiar);
  const ExecAction action =
      assessment ? gate_.admit_call(task_id, call, assessment->risk, get_current_time())
                 : ExecAction::Run;
  pending_helper_ids_.erase(task_id);
  if (action == ExecAction::Pause) {
    paused_events_[task_id] = event;
    return Outcome::Paused;
  }
  if (action == ExecAction::Run) {
    if (Path(call.path).filename() != Path(build_->program).filename() &&
        !is_service_program(*build_, task_id, observed->path))
      pending_helper_ids_.insert(task_id);
    return Outcome::Unaffected;
  }
  skip_syscall(task_id, *registers, -EPERM);
  report_hit_(
      {assessment->bug_id, HitAction::FailedCall, read_status_number(task_id, "Tgid"), task_id});
  return Outcome::Refused;
}

void ExecCheck::apply_decision(const ExecDecision& decision) {
  gate_.apply_decision(decision, get_current_time());
}

std::optional<TaskEvent> ExecCheck::take_released_event() {
  if (paused_events_.empty()) return std::nullopt;
  const std::optional<int> task_id = gate_.take_released_task(get_current_time());
  return task_id ? std::optional(paused_events_.extract(*task_id).mapped()) : std::nullopt;
}

Duration ExecCheck::get_poll_timeout() const {
  const TimePoint release_time = gate_.get_next_release_time();
  return release_time == TimePoint::max() ? Duration::max() : release_time - get_current_time();
}

}  // namespace tocsin
