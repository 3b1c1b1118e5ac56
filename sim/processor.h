#pragma once

#include <algorithm>
#include <functional>
#include <queue>
#include <vector>

#include "common/time.h"

namespace tocsin::sim {

// The cores of a machine that all hosts share. Work runs to completion in order of submission. The
// kernel favours tasks that mostly sleep, so agents' short work does not wait for the sandboxes'.
class Processor {
 public:
  // With zero cores, no work waits: each host has a machine of its own. That case is thread-safe.
  explicit Processor(std::size_t core_count)
      : all_work_(std::greater<>(), std::vector<TimePoint>(core_count)), agent_work_(all_work_) {}

  // Both return the time at which the work ends.
  TimePoint submit_sandbox_work(TimePoint start_time, Duration cost) {
    return occupy_core(all_work_, start_time, cost);
  }
  TimePoint submit_agent_work(TimePoint start_time, Duration cost) {
    occupy_core(all_work_, start_time, cost);
    return occupy_core(agent_work_, start_time, cost);
  }

 private:
  using IdleTimes = std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>>;

  static TimePoint occupy_core(IdleTimes& idle_times, TimePoint start_time, Duration cost) {
    if (idle_times.empty()) return start_time + cost;
    const TimePoint end_time = std::max(start_time, idle_times.top()) + cost;
    idle_times.pop();
    idle_times.push(end_time);
    return end_time;
  }

  IdleTimes all_work_;
  IdleTimes agent_work_;
};

}  // namespace tocsin::sim
