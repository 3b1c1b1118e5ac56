#pragma once

#include <map>
#include <string>

#include "common/time.h"

namespace tocsin::drill {

struct TaskTimes {
  // The name of a Tocsin program, or for another process "child of" its nearest such ancestor.
  std::string program;
  Duration cpu_time{};
  Duration run_queue_time{};  // Runnable, but not running.
};

// Cumulative times by thread ID. A negated process ID has the CPU time of the children that the
// process has reaped, which the kernel reports in clock ticks.
using TaskTimesById = std::map<int, TaskTimes>;

// Reads the times of a process and all its descendants. Tasks that end meanwhile are omitted.
[[nodiscard]] TaskTimesById read_task_times(int root_process_id);

// Returns each program's times between two readings of one process tree. A thread that ended
// between them is missing, and so is the run queue time of a process that did.
[[nodiscard]] std::map<std::string, TaskTimes> subtract_task_times(const TaskTimesById& end,
                                                                   const TaskTimesById& start);

}  // namespace tocsin::drill
