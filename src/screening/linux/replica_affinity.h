#pragma once

#include <optional>

#include "common/time.h"
#include "platform/linux/process/cpu_affinity.h"
#include "sandbox/linux/replay/task_table.h"

namespace tocsin {

// Keeps a screener and its replica on one CPU while they take turns, which saves a quarter to a
// half of their CPU time (journal/verdict-cost.md). The screener is regularly unpinned for one
// round, so that the scheduler can move it to an idle CPU. The replica then follows it.
class ReplicaAffinity {
 public:
  // `tasks` must outlive this object.
  explicit ReplicaAffinity(const TaskTable& tasks) : tasks_(tasks) {}

  // Call it at the start of each round.
  void update_affinity(std::size_t step_count, TimePoint current_time);
  // Lets a slow round use every CPU.
  void release_tasks();

 private:
  const TaskTable& tasks_;
  std::optional<CpuPinning> pinning_;  // Of the screener.
  std::optional<int> replica_cpu_;
  TimePoint next_update_time_;
};

}  // namespace tocsin
