#pragma once

#include <optional>

namespace tocsin {

// Gives a task the caller's raised CPU priority for the lifetime of this object, because the caller
// waits for that task. Does nothing without CAP_SYS_NICE. The task must be stopped by its tracer,
// or have an interrupt pending, so that it creates no task that would keep the priority.
class PriorityInheritance {
 public:
  explicit PriorityInheritance(int task_id);
  PriorityInheritance(const PriorityInheritance&) = delete;
  PriorityInheritance& operator=(const PriorityInheritance&) = delete;
  ~PriorityInheritance();

  // Call it once the task has been reaped, because its ID may then be reused.
  void forget_task() { saved_nice_value_.reset(); }

 private:
  int task_id_;
  std::optional<int> saved_nice_value_;
};

}  // namespace tocsin
