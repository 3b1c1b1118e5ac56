#include "supervisor/linux/live_filters.h"

#include <algorithm>

#include "execution_filter/linux/filter_plans.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kMaxAnnouncementDelay = std::chrono::seconds(2);
// A task can enter an uninterruptible sleep, which completes an update, without any event.
constexpr Duration kProgressInterval = std::chrono::milliseconds(10);

}  // namespace

void LiveFilters::set_filters(const FilterUpdate& update) {
  update_ = update;
  exec_check_.set_filters(update.filters);
  apply_filters();
}

void LiveFilters::set_build(const ReplicaSpec& build) {
  build_ = std::make_shared<BuildImages>(build);
  exec_check_.set_build(build);
  apply_filters();
  if (!has_had_filters_) warm_up_planning(build_, build.program);
}

bool LiveFilters::has_runtime_hooks() const {
  return std::ranges::any_of(update_.filters.filters, [](const auto& entry) {
    const auto& effect = entry.second.effect;
    return effect && effect->type != ViolationType::FileWrite &&
           effect->type != ViolationType::LibraryLoad;
  });
}

void LiveFilters::apply_filters() {
  if (build_) {
    has_had_filters_ |= !update_.filters.filters.empty();
    enforcer_->set_filters(update_.filters, build_, {task_ids_.begin(), task_ids_.end()});
  }
  report_progress();
}

void LiveFilters::report_progress() {
  LiveChecks& effects = exec_check_.get_effects();
  effects.advance_state(task_ids_);
  std::map<BugId, std::string> failures = enforcer_->get_failures();
  failures.merge(effects.list_failures());
  const bool is_reported =
      last_report_.update_id == update_.update_id && last_report_.failures == failures;
  if (is_reported || enforcer_->is_update_pending() || effects.is_pending()) return;
  last_report_ = {update_.update_id, std::move(failures)};
  report_event_(last_report_);
}

bool LiveFilters::defer_event(const TaskEvent& event) {
  if (!has_had_filters_ || event.kind != TaskEventKind::Interrupted ||
      task_ids_.contains(event.task_id)) {
    return false;
  }
  deferred_events_.emplace_back(event, get_current_time() + kMaxAnnouncementDelay);
  return true;
}

std::optional<TaskEvent> LiveFilters::take_deferred_event() {
  const auto entry = std::ranges::find_if(deferred_events_, [&](const auto& deferred) {
    return task_ids_.contains(deferred.first.task_id) || get_current_time() >= deferred.second;
  });
  if (entry == deferred_events_.end()) return exec_check_.take_released_event();
  const TaskEvent event = entry->first;
  deferred_events_.erase(entry);
  return event;
}

Duration LiveFilters::get_poll_timeout() const {
  const bool is_waiting = !deferred_events_.empty() || last_report_.update_id != update_.update_id;
  return std::min(is_waiting ? kProgressInterval : Duration::max(), exec_check_.get_poll_timeout());
}

bool LiveFilters::handle_event(const TaskEvent& event) {
  std::erase_if(deferred_events_,
                [&](const auto& deferred) { return deferred.first.task_id == event.task_id; });
  const ExecCheck::Outcome outcome = exec_check_.handle_event(event);
  const ResumeMode mode =
      needs_system_call_stops(event.task_id) ? ResumeMode::StopAtSyscall : ResumeMode::Continue;
  const auto resume = [&] {
    on_resume(event.task_id);
    resume_task(event.task_id, mode);
  };
  if (outcome == ExecCheck::Outcome::Consumed) resume();
  if (outcome != ExecCheck::Outcome::Unaffected) return true;
  const auto [is_consumed, hit] = enforcer_->handle_event(event);
  if (hit && hit->action == HitAction::EndedProcess) ended_process_ids_.insert(hit->process_id);
  if (hit) report_event_(*hit);
  if (is_consumed) resume();
  return is_consumed;
}

}  // namespace tocsin
