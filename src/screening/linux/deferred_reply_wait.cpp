#include "screening/linux/deferred_reply_wait.h"

#include <algorithm>

#include "platform/clock.h"
#include "sandbox/linux/replay/idle_policy.h"

namespace tocsin {
namespace {

constexpr int kInverseBudgetShare = 64;
constexpr Duration kMaxBudget = std::chrono::milliseconds(50);
// A longer interval between two checks includes a wait for a CPU.
constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(16);

}  // namespace

// The steps of one round wait together, so the debt is at most that of one whole wait.
void ReplyWaitBudget::charge_time(Duration duration, TimePoint current_time) {
  available_time_ = std::max(available_time_, current_time - kInverseBudgetShare * kMaxBudget);
  available_time_ = std::min(available_time_ + kInverseBudgetShare * duration,
                             current_time + kInverseBudgetShare * IdlePolicy::kMaxDeferral);
}

bool DeferredReplyWait::is_pending(Sandbox& sandbox, ReplyWaitBudget& budget) {
  const TimePoint current_time = get_current_time();
  if (!timer_wait_) {
    if (!budget.is_available(current_time)) return false;
    timer_wait_ = std::make_unique<FinalTimerWait>(sandbox);
    start_time_ = check_time_ = current_time;
  }
  sleep_time_ +=
      std::min(current_time - std::exchange(check_time_, current_time), kMaxCheckInterval);
  // A task that has woken since the replica was idle may be between two timers.
  const std::vector<TimedWait> waits = sandbox.scan_tasks().value_or(std::vector<TimedWait>(1));
  const bool has_timer = timer_wait_->is_pending(waits, sleep_time_);
  // The reply that follows the last timer is read only in the next round.
  if (std::exchange(was_pending_, has_timer) || has_timer) return true;
  const TimePoint end_time = get_current_time();
  budget.charge_time(end_time - start_time_, end_time);
  return false;
}

}  // namespace tocsin
