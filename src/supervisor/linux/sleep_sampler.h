#pragma once

#include <map>
#include <optional>
#include <set>

#include "platform/clock.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

// Dates the start of each task's blocking call without stopping the task, by reading /proc every
// 50 ms. The interval is 100 ms for an idle service, and at least 2 ms for each thread of a process
// that has run, which limits the cost to about 1% of a core.
class SleepSampler {
 public:
  // Does nothing before get_next_sample_time.
  void sample_tasks(const std::set<int>& task_ids);
  [[nodiscard]] TimePoint get_next_sample_time() const { return next_sample_time_; }

  // For a task in the stop that has interrupted its call: the first sample that found it there.
  [[nodiscard]] std::optional<TimePoint> find_sleep_time(int task_id,
                                                         const Registers& registers) const;

 private:
  struct Sample {
    int process_id = 0;
    int switch_count = 0;
    std::optional<BlockedSyscall> call;
    TimePoint time;
  };

  std::map<int, Sample> samples_by_task_;
  std::map<int, Duration> cpu_times_by_process_;
  TimePoint last_activity_time_ = get_current_time();
  TimePoint next_sample_time_;
};

}  // namespace tocsin
