#pragma once

#include <sched.h>

#include <vector>

namespace tocsin {

// Keeps the caller and some tasks on the caller's current CPU. A tracer and its tracees take turns,
// and a wake-up on the same CPU needs no inter-processor interrupt and finds the caches warm.
class CpuPinning {
 public:
  explicit CpuPinning(const std::vector<int>& task_ids);
  CpuPinning(const CpuPinning&) = delete;
  CpuPinning& operator=(const CpuPinning&) = delete;
  ~CpuPinning() { release_tasks({}); }

  // Gives the caller's original affinity to the caller and to task_ids. Later calls do nothing.
  void release_tasks(const std::vector<int>& task_ids);

 private:
  cpu_set_t original_cpus_{};
  bool is_pinned_ = false;
};

}  // namespace tocsin
