#pragma once

namespace tocsin {

// Gives the main thread of a Tocsin process CpuPriority::Urgent for the lifetime of this
// object. Does nothing for a process_id of 0, without the privilege, or if an operator has chosen
// another priority. The tasks that the thread creates meanwhile start at Normal.
class PriorityBoost {
 public:
  explicit PriorityBoost(int process_id);
  PriorityBoost(const PriorityBoost&) = delete;
  PriorityBoost& operator=(const PriorityBoost&) = delete;
  ~PriorityBoost();  // NOLINT(performance-trivially-destructible): only on Windows.

 private:
  [[maybe_unused]] int process_id_ = 0;  // 0 unless its priority was raised.
};

}  // namespace tocsin
