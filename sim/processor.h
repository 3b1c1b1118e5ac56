#pragma once

#include <algorithm>
#include <functional>
#include <queue>
#include <vector>

#include "common/time.h"

namespace tocsin::sim {

// The cores of a machine that all hosts share. Work runs to completion in order of submission.
class Processor {
 public:
  // With zero cores, no work waits: each host has a machine of its own. That case is thread-safe.
  explicit Processor(std::size_t core_count)
      : idle_times_(std::greater<>(), std::vector<TimePoint>(core_count)) {}

  // Returns the time at which the work ends.
  TimePoint submit_work(TimePoint start_time, Duration cost) {
    if (idle_times_.empty()) return start_time + cost;
    const TimePoint end_time = std::max(start_time, idle_times_.top()) + cost;
    idle_times_.pop();
    idle_times_.push(end_time);
    return end_time;
  }

 private:
  std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> idle_times_;
};

}  // namespace tocsin::sim
