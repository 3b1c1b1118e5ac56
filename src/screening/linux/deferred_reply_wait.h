#pragma once

#include <memory>

#include "screening/linux/final_timer_wait.h"

namespace tocsin {

// Limits the share of a replica's time that DeferredReplyWait spends without obtaining a reply.
class ReplyWaitBudget {
 public:
  [[nodiscard]] bool is_available(TimePoint current_time) const {
    return current_time >= available_time_;
  }
  void charge_time(Duration duration, TimePoint current_time);

 private:
  TimePoint available_time_;
};

// Extends one unanswered step, whose input may be passing through consecutive timers or a timerfd.
// A tick or a flush timer looks the same until the wait ends without a reply, so such waits and
// their scans are charged to the budget.
class DeferredReplyWait {
 public:
  // Call it at each check that would otherwise complete the step, until it returns false.
  [[nodiscard]] bool is_pending(Sandbox& sandbox, ReplyWaitBudget& budget);

 private:
  std::unique_ptr<FinalTimerWait> timer_wait_;
  TimePoint start_time_;
  TimePoint check_time_;
  Duration sleep_time_{};
  bool was_pending_ = false;  // At check_time_.
};

}  // namespace tocsin
