#pragma once

#include <functional>
#include <optional>
#include <set>

#include "common/time.h"
#include "supervisor/linux/live_ports.h"

namespace tocsin {

// Recognises survivors of a crash that will not end by themselves. They are idle while none runs,
// or waits for a timer, for a back end or for a lock of another process.
class StallDetector {
 public:
  // Call it at intervals. The timers of tasks that satisfy ignores_stop are not part of a stop.
  void sample_tasks(const std::set<int>& task_ids, const LivePorts& ports,
                    const std::function<bool(int)>& ignores_stop);
  // Those timers prevent a stall if they are shorter than `limit`.
  void set_timer_limit(Duration limit) { timer_limit_ = limit; }
  [[nodiscard]] bool is_idle() const { return is_idle_; }
  // They have been idle for long, and have no connection that could wake them.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  std::optional<Duration> cpu_time_;
  TimePoint activity_time_;
  Duration timer_limit_{};
  bool is_idle_ = false;
  bool is_stalled_ = false;
};

}  // namespace tocsin
