#include "execution_filter/linux/policy/exec_check.h"

#include "effects/effect_class.h"
#include "platform/clock.h"
#include "platform/linux/process/procfs.h"
#include "platform/random.h"
#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {

ExecCheck::ExecCheck(ExecutionFilterEnforcer& enforcer,
                     std::function<void(const ExecQuery&)> send_query,
                     std::function<void(const ExecutionFilterHit&)> report_hit,
                     std::function<void(const Effect&)> report_effect)
    : enforcer_(enforcer),
      report_hit_(std::move(report_hit)),
      gate_(generate_random_uint64(), std::move(send_query)),
      effects_({[this](const BugId& bug_id, int process_id) {
                  report_hit_({bug_id, HitAction::FailedCall, process_id, process_id});
                },
                std::move(report_effect),
                [this](int task_id, bool is_suspended) {
                  enforcer_.suspend_seccomp(task_id, is_suspended);
                }}) {
  gate_.clear_effect = std::bind_front(&LiveChecks::clear_effect, &effects_);
  set_agent_connected(true);
}

void ExecCheck::set_agent_connected(bool is_connected) {
  gate_.set_agent_connected(is_connected, get_current_time());
}

void ExecCheck::set_filters(const ExecutionFilterSet& filters) {
  gate_.set_allowed_programs(filters.allowed_programs);
  if (std::exchange(filters_, list_call_filters(filters)) != filters_) gate_.clear_allowlist();
  EffectFilters effect_filters;
  for (const auto& [bug_id, filter] : filters.filters) {
    if (filter.effect) effect_filters[bug_id] = *filter.effect;
  }
  effects_.set_filters(std::move(effect_filters));
}

void ExecCheck::set_build(const ReplicaSpec& build) {
  build_.emplace().settings = build.settings;
  build_->program = build.program;
  is_starting_ = false;
  effects_.set_build(build);
  search_path_.clear();
  for (const std::string& variable : build.environment) {
    if (variable.starts_with("PATH=")) search_path_ = variable.substr(5);
  }
  helpers_.set_build(build);
}

ExecCheck::Outcome ExecCheck::handle_event(const TaskEvent& event) {
  if (effects_.handle_event(event) && !event.is_termination()) return Outcome::Consumed;
  if (event.kind == TaskEventKind::Seccomp) {
    if (CallJudgement judgement = effects_.judge_call(event.task_id);
        judgement.action != ExecAction::Run)
      return check_effect(event, std::move(judgement));
    gate_.remove_effect(event.task_id);  // A review may have cleared it.
  }
  if (event.is_termination()) {
    gate_.remove_task(event.task_id);
    paused_events_.erase(event.task_id);
    helpers_.remove_task(event.task_id);
  } else if (event.is_task_creation()) {
    helpers_.observe_child(event.task_id, event.value);
  } else if (event.kind == TaskEventKind::Exec) {
    helpers_.observe_exec(event.task_id, event.value);
  } else if (event.kind == TaskEventKind::Seccomp && build_ && !filters_.empty() &&
             !helpers_.contains_task(event.task_id)) {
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
  helpers_.observe_call(task_id,
                        action == ExecAction::Run &&
                            Path(call.path).filename() != Path(build_->program).filename() &&
                            !is_service_program(*build_, task_id, observed->path));
  return apply_action(event, action, assessment ? assessment->bug_id : BugId(), EPERM);
}

ExecCheck::Outcome ExecCheck::check_effect(const TaskEvent& event, CallJudgement judgement) {
  if (is_starting_) judgement.risk = std::min(judgement.risk, CallRisk::Familiar);
  if (judgement.action == ExecAction::Pause) {
    // A review would let a new call run unless a session names it.
    if (gate_.is_agent_away() && judgement.risk == CallRisk::High &&
        !find_effect_class(judgement.effect.type)
             ->needs_explanation(judgement.effect, judgement.risk) &&
        !(is_named_by_input && is_named_by_input(judgement.effect)))
      judgement.risk = CallRisk::Familiar;
    judgement.action = gate_.admit_call(event.task_id, to_call(judgement.effect), judgement.risk,
                                        get_current_time());
  }
  return apply_action(event, judgement.action, judgement.bug_id, judgement.error_number);
}

ExecCheck::Outcome ExecCheck::apply_action(const TaskEvent& event, ExecAction action,
                                           const BugId& bug_id, int error_number) {
  const int task_id = event.task_id;
  if (action == ExecAction::Run) return Outcome::Unaffected;
  if (action == ExecAction::Pause) {
    paused_events_[task_id] = event;
    return Outcome::Paused;
  }
  if (const std::optional<Registers> registers = read_registers(task_id))
    skip_syscall(task_id, *registers, -error_number);
  report_hit_({bug_id, HitAction::FailedCall, read_status_number(task_id, "Tgid"), task_id});
  return Outcome::Consumed;
}

void ExecCheck::apply_decision(const ExecDecision& decision) {
  gate_.apply_decision(decision, get_current_time());
}

std::optional<TaskEvent> ExecCheck::take_released_event() {
  if (paused_events_.empty()) return std::nullopt;
  const std::optional<int> task_id = gate_.take_released_task(get_current_time());
  if (!task_id) return std::nullopt;
  return paused_events_.extract(*task_id).mapped();
}

Duration ExecCheck::get_poll_timeout() const {
  const TimePoint release_time = gate_.get_next_release_time();
  return std::min(
      release_time == TimePoint::max() ? Duration::max() : release_time - get_current_time(),
      effects_.get_poll_timeout());
}

}  // namespace tocsin
