#include "screening/linux/final_timer_wait.h"

#include <algorithm>

#include "platform/clock.h"
#include "sandbox/linux/replay/idle_policy.h"

namespace tocsin {

FinalTimerWait::FinalTimerWait(Sandbox& sandbox) : sandbox_(sandbox) {
  for (const auto* waits : {&sandbox.get_initial_waits(), &sandbox.get_initial_timers()}) {
    for (const TimedWait& wait : *waits) {
      if (wait.timeout <= IdlePolicy::kMaxDeferral) initial_keys_.insert(wait.key);
    }
  }
}

bool FinalTimerWait::has_new_timer(const std::vector<TimedWait>& waits) const {
  return std::ranges::any_of(waits, [this](const TimedWait& wait) {
    return !wait.is_sleep && wait.timeout <= IdlePolicy::kMaxDeferral &&
           !initial_keys_.contains(wait.key);
  });
}

bool FinalTimerWait::is_pending(const std::vector<TimedWait>& task_waits, Duration sleep_time) {
  const TimePoint current_time = get_current_time();
  if (!deadline_) {
    deadline_ = current_time + IdlePolicy::kMaxSleepLoopTime;
    max_sleep_time_ = sleep_time + IdlePolicy::kMaxDeferral;
  }
  if (current_time >= *deadline_ || sleep_time >= max_sleep_time_) return false;
  if (has_new_timer(task_waits)) return true;
  const std::vector<int> process_ids = sandbox_.get_tasks().get_process_ids();
  const auto timers = timer_scanner_.scan_timers(process_ids);
  if (!timers.has_timer) return false;
  // A timerfd may have expired between the caller's scan and that of the timers.
  return has_new_timer(timers.waits) || !sandbox_.scan_tasks() ||
         sum_cpu_times(process_ids) != timers.initial_cpu_time;
}

}  // namespace tocsin
