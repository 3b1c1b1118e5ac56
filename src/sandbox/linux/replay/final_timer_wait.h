#pragma once

#include <optional>
#include <set>
#include <vector>

#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/replay/timer_descriptors.h"

namespace tocsin {

// Delays the end of a replay whose last message has no reply, because the request may be passing
// through consecutive timers or a timerfd. IdlePolicy cannot wait for those after each message:
// they look like the tick of a connection, which would then delay every proof.
class FinalTimerWait {
 public:
  explicit FinalTimerWait(Sandbox& sandbox);

  // True while a timer of up to kMaxDeferral runs that did not before any input, until sleep_time
  // has grown by kMaxDeferral since the first call. Unlike the clock, it excludes waits for a CPU.
  // task_waits and excluded_task_id are those of the latest scan.
  [[nodiscard]] bool is_pending(const std::vector<TimedWait>& task_waits, int excluded_task_id,
                                Duration sleep_time);

 private:
  [[nodiscard]] bool has_new_timer(const std::vector<TimedWait>& waits) const;

  Sandbox& sandbox_;
  TimerDescriptorScanner timer_scanner_;
  std::set<TimedWait::Key> initial_keys_;
  std::optional<TimePoint> deadline_;
  Duration max_sleep_time_{};
};

}  // namespace tocsin
