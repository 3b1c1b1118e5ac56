#pragma once

#include <map>
#include <set>
#include <vector>

#include "platform/linux/process/procfs.h"
#include "sandbox/linux/confinement/sandbox.h"

namespace tocsin {

// Spares IdleScanner the tasks that seldom run, so that a scan's cost follows the active ones.
// A dormant task is inside a syscall, and stops for the tracer when that returns. Until it gets a
// CPU, its wake-up shows in what woke it:
// - in a futex wait, the futex word has changed;
// - in accept or in a read from a client's connection, that connection has unanswered input.
class DormantTasks {
 public:
  // `sandbox` must outlive this object.
  explicit DormantTasks(Sandbox& sandbox)
      : sandbox_(sandbox), listeners_(list_replica_listeners(sandbox.get_context().spec)) {}

  // Call these for each scan, and for each task that it has found waiting for an event.
  void count_scan() { ++scan_number_; }
  void count_wait(int task_id);
  // Starts to make a few of the tasks that have waited long enough dormant.
  void interrupt_candidates();
  // For a task that is stopped at the `syscall` instruction of its checkpoint. Returns how to
  // resume it. If it may stay in that call for whole runs, it stops when the call returns, so that
  // a restore can omit it until then.
  [[nodiscard]] ResumeMode thaw_task(int task_id);
  // Call it for every task event. Returns how to resume the task.
  [[nodiscard]] ResumeMode handle_event(const TaskEvent& event);

  // Returns null unless the task is dormant.
  [[nodiscard]] const BlockedSyscall* find_syscall(int task_id) const;
  // Returns the dormant tasks whose futex word has changed. Takes one syscall for each process.
  [[nodiscard]] std::vector<int> list_changed_futex_tasks() const;
  // Returns the tasks that are still in the wait of thaw_task, and do not appear to be woken.
  [[nodiscard]] std::set<int> list_unchanged_tasks() const;

 private:
  static constexpr std::uint64_t kMinWaitCount = 4;

  enum class State : std::uint8_t { Active, Interrupted, Restarted, Dormant };
  struct Task {
    State state = State::Active;
    int process_id = 0;
    BlockedSyscall call;
    std::uint64_t wait_count = 0;
    std::uint64_t required_wait_count = kMinWaitCount;
    std::uint64_t interrupt_scan_number = 0;
    bool is_in_initial_call = false;
    bool needs_scan = false;  // Nothing else shows the wake-up of that call.
  };

  [[nodiscard]] bool can_become_dormant(int task_id, const Task& task) const;
  void activate_task(Task& task) const;

  Sandbox& sandbox_;
  std::vector<PrivateListener> listeners_;
  std::map<int, Task> tasks_;
  std::vector<int> candidate_ids_;
  std::uint64_t scan_number_ = 0;
};

}  // namespace tocsin
