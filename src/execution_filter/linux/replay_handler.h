#pragma once

#include "execution_filter/linux/enforcer.h"
#include "sandbox/linux/replay/replica.h"

namespace tocsin {

// Applies execution filters to one replay as to the live service, and ends it with
// ReplayEnd::FinishedByHandler at the first hit. The replica cannot be restored afterwards.
class ExecutionFilterHandler : public StopHandler {
 public:
  ExecutionFilterHandler(const ExecutionFilterSet& filters, const ReplicaSpec& build) {
    enforcer_->set_filters(filters, build, {});
  }

  [[nodiscard]] StopAction handle_event(const TaskEvent& event) override;

  [[nodiscard]] const std::optional<ExecutionFilterHit>& get_hit() const { return hit_; }
  [[nodiscard]] const ExecutionFilterEnforcer& get_enforcer() const { return *enforcer_; }

 private:
  std::unique_ptr<ExecutionFilterEnforcer> enforcer_ =
      ExecutionFilterEnforcer::create(EnforcementMode::Live);
  std::optional<ExecutionFilterHit> hit_;
};

}  // namespace tocsin
