#pragma once

#include "execution_filter/linux/enforcer.h"
#include "sandbox/linux/replay/replica.h"
#include "sandbox/linux/replay/task_table.h"

namespace tocsin {

// Applies execution filters to one replay as to the live service, and ends it with
// ReplayEnd::FinishedByHandler at the first hit. The replica cannot be restored afterwards.
class ExecutionFilterHandler : public StopHandler {
 public:
  ExecutionFilterHandler(const ExecutionFilterSet& filters,
                         const std::shared_ptr<BuildImages>& images, const TaskTable& tasks,
                         ResumeMode resume_mode = ResumeMode::Continue)
      : tasks_(tasks), resume_mode_(resume_mode) {
    enforcer_->leaves_hit_process_stopped = true;
    enforcer_->set_filters(filters, images, {});
  }

  [[nodiscard]] StopAction handle_event(const TaskEvent& event) override;

  [[nodiscard]] const std::optional<ExecutionFilterHit>& get_hit() const { return hit_; }
  [[nodiscard]] const ExecutionFilterEnforcer& get_enforcer() const { return *enforcer_; }

 private:
  [[nodiscard]] bool can_defer_update(int task_id) const;

  const TaskTable& tasks_;
  ResumeMode resume_mode_;
  std::unique_ptr<ExecutionFilterEnforcer> enforcer_ =
      ExecutionFilterEnforcer::create(EnforcementMode::Live);
  std::optional<ExecutionFilterHit> hit_;
  bool is_thawing_ = true;  // Only the events of the frozen tasks have arrived.
};

}  // namespace tocsin
