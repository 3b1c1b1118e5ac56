#pragma once

#include <optional>
#include <set>
#include <vector>

#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/replay/timer_descriptors.h"

namespace tocsin {

// Delays the end of a step without a reply, because its input may be passing through consecutive
// timers or a timerfd. IdlePolicy does not wait for those: they look like the tick of a connection.
class FinalTimerWait {
 public:
  explicit FinalTimerWait(Sandbox& sandbox);

  // True while a timer of up to kMaxDeferral runs that did not before any input, until sleep_time
  // has grown by kMaxDeferral since the first call. Unlike the clock, it excludes waits for a CPU.
  // task_waits are those of the latest scan.
  [[nodiscard]] bool is_pending(const std::vector<TimedWait>& task_waits, Duration sleep_time);

 private:
  [[nodiscard]] bool has_new_timer(const std::vector<TimedWait>& waits) const;

  Sandbox& sandbox_;
  TimerDescriptorScanner timer_scanner_;
  std::set<TimedWait::Key> initial_keys_;
  std::optional<TimePoint> deadline_;
  Duration max_sleep_time_{};
};

}  // namespace tocsin
