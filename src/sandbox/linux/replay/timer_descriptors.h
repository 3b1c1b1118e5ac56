#pragma once

#include <set>
#include <vector>

#include "sandbox/linux/replay/blocked_tasks.h"

namespace tocsin {

// Reads the timeouts that a service keeps in timerfds, which no argument of a blocked call shows.
class TimerDescriptorScanner {
 public:
  struct Snapshot {
    std::vector<TimedWait> waits;  // One per armed timer. Its key is the process and descriptor.
    bool has_timer = false;        // Armed or not.
    Duration initial_cpu_time{};   // Of the processes. `waits` is stale once it has changed.
  };

  [[nodiscard]] Snapshot scan_timers(const std::vector<int>& process_ids);

 private:
  std::set<TimedWait::Key> armed_keys_;
  Duration last_cpu_time_{};
};

}  // namespace tocsin
