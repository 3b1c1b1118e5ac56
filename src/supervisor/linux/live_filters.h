#pragma once

#include <functional>
#include <set>

#include "execution_filter/linux/enforcer.h"
#include "execution_filter/linux/policy/exec_check.h"
#include "supervisor/linux/protocol.h"

namespace tocsin {

// The execution filters of one run of a live service. They apply from the first set_build on,
// which precedes its first input.
class LiveFilters {
 public:
  using EventSink = std::function<void(const ServiceEvent&)>;

  // task_ids is the run's set of tasks, and must outlive this object.
  LiveFilters(const std::set<int>& task_ids, EventSink report_event)
      : task_ids_(task_ids), report_event_(std::move(report_event)) {}

  void set_fatal_hit_handler(std::function<void(int task_id)> handler) {
    enforcer_->on_fatal_hit = std::move(handler);
  }
  // Runs before handle_event resumes a task.
  std::function<void(int task_id)> on_resume = [](int) {};
  // For a tracer that has seen the service install its seccomp filters.
  [[nodiscard]] CallPredicate get_call_predicate() const {
    return std::bind_front(&ExecutionFilterEnforcer::allows_call, enforcer_.get());
  }
  // Whether a filter has hooks in a language runtime, which allow everything without a tracer.
  [[nodiscard]] bool has_runtime_hooks() const;
  [[nodiscard]] ExecutionFilterEnforcer& get_enforcer() { return *enforcer_; }
  void set_filters(const FilterUpdate& update);
  [[nodiscard]] ExecCheck& get_exec_check() { return exec_check_; }
  void set_build(const ReplicaSpec& build);
  [[nodiscard]] bool is_waiting_for_build() const {
    return !build_ && !update_.filters.filters.empty();
  }
  // Reports that an update is complete, or that the failures have changed since.
  void report_progress();

  // A child's checks depend on its parent's, so its first stop waits for the parent's event.
  // Returns true if `event` now waits.
  [[nodiscard]] bool defer_event(const TaskEvent& event);
  // Returns a waiting event whose task has been announced, or whose parent was killed before that,
  // or that of an execve whose review has ended.
  [[nodiscard]] std::optional<TaskEvent> take_deferred_event();
  [[nodiscard]] Duration get_poll_timeout() const;

  // Returns true if the stop belonged to a check, which has resumed or paused the task.
  bool handle_event(const TaskEvent& event);
  [[nodiscard]] bool needs_system_call_stops(int task_id) const {
    return exec_check_.get_effects().needs_system_call_stops(task_id);
  }
  // Forgets a process that has ended. Returns true if a hit ended it.
  bool remove_process(int process_id) { return ended_process_ids_.erase(process_id) != 0; }

 private:
  void apply_filters();

  const std::set<int>& task_ids_;
  EventSink report_event_;
  std::unique_ptr<ExecutionFilterEnforcer> enforcer_ =
      ExecutionFilterEnforcer::create(EnforcementMode::Live);
  ExecCheck exec_check_{*enforcer_, report_event_, report_event_, report_event_};
  FilterUpdate update_;
  FilterReport last_report_;
  std::shared_ptr<BuildImages> build_;
  bool has_had_filters_ = false;
  std::vector<std::pair<TaskEvent, TimePoint>> deferred_events_;  // With their deadlines.
  std::set<int> ended_process_ids_;
};

}  // namespace tocsin
