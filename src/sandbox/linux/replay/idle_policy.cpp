#include "sandbox/linux/replay/idle_policy.h"

#include <algorithm>

namespace tocsin {
namespace {

// The kernel lets a timer expire late by 50 us, or by up to 0.5% of its timeout.
Duration add_timer_slack(Duration timeout) {
  return timeout + timeout / 128 + std::chrono::microseconds(500);
}

}  // namespace

IdlePolicy::IdlePolicy(const std::vector<TimedWait>& initial_waits) {
  for (const TimedWait& wait : initial_waits) {
    // An event loop that shortens a long timeout has a new timer.
    if (wait.is_sleep || wait.timeout <= kMaxDeferral) periodic_keys_.insert(wait.key);
  }
}

std::optional<Duration> IdlePolicy::get_required_wait(const TimedWait& wait,
                                                      InputProgress progress) const {
  const bool is_periodic = periodic_keys_.contains(wait.key);
  if (is_new_sleep(wait)) return std::max(wait.timeout, kMaxSleepLoopTime);
  if (progress == InputProgress::Unread && wait.timeout <= kMaxPollingInterval) return wait.timeout;
  if (progress == InputProgress::Unanswered && wait.timeout <= kMaxDeferral &&
      (wait.is_sleep || !is_periodic)) {
    return wait.timeout;
  }
  return std::nullopt;
}

bool IdlePolicy::is_idle(const std::vector<TimedWait>& waits, InputProgress progress,
                         TimePoint scan_time) {
  bool have_all_expired = true;
  next_deadline_ = TimePoint::max();
  for (const TimedWait& wait : waits) {
    const auto required_wait = get_required_wait(wait, progress);
    if (!required_wait) continue;
    Expiry& expiry =
        expiries_.try_emplace(wait.key, Expiry{scan_time + add_timer_slack(*required_wait)})
            .first->second;
    if (!expiry.initial_switch_count) expiry.initial_switch_count = wait.context_switch_count;
    const bool has_run =
        !wait.context_switch_count || wait.context_switch_count != expiry.initial_switch_count;
    if (scan_time < expiry.deadline || !has_run) {
      have_all_expired = false;
      next_deadline_ = std::min(next_deadline_, expiry.deadline);
    } else {
      periodic_keys_.insert(wait.key);
    }
  }
  return have_all_expired;
}

}  // namespace tocsin
