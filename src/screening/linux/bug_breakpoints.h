#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "execution_filter/execution_filter.h"
#include "execution_filter/linux/code/module_image.h"
#include "sandbox/linux/replay/task_table.h"

namespace tocsin {

// Finds out in which rounds a replica runs the function of a bug that has no execution filter.
// Invariant: it errs only towards a hit. So every round is one while a process lacks a breakpoint.
class BugBreakpoints {
 public:
  // `breakpoints` and `tasks` must outlive this object.
  BugBreakpoints(const std::vector<BugBreakpoint>& breakpoints, const ReplicaSpec& build,
                 const TaskTable& tasks);

  // Call it for every event, after the enforcer. If it returns a mode, the stop was its own, and
  // the task must be resumed in that mode without a signal.
  [[nodiscard]] std::optional<ResumeMode> handle_event(const TaskEvent& event);
  void start_round();
  // Since start_round. Always true without breakpoints.
  [[nodiscard]] bool may_have_hit() const { return has_hit_ || !images_; }

 private:
  struct Site {
    char original_byte = 0;
    bool is_function_entry = false;
  };
  using Sites = std::map<std::uint64_t, Site>;  // By address.

  struct Activation {
    std::uint64_t return_slot = 0;
    std::uint64_t return_address = 0;

    [[nodiscard]] bool has_returned(int task_id, std::uint64_t stack_pointer) const;
  };

  // Returns false if the process can run a bug's function without a hit.
  [[nodiscard]] bool insert_breakpoints(int task_id, Sites& sites);
  void update_process(const TaskEvent& event, int process_id);
  [[nodiscard]] std::optional<ResumeMode> handle_trap(int task_id, const Sites& sites);

  const std::vector<BugBreakpoint>& breakpoints_;
  const TaskTable& tasks_;
  std::optional<BuildImages> images_;  // Only with breakpoints.
  std::map<int, Sites> sites_by_process_;
  std::set<int> incomplete_process_ids_;
  // By task: the breakpoint that is removed while the task runs its instruction.
  std::map<int, std::uint64_t> step_addresses_;
  std::multimap<int, Activation> activations_;  // By task. They may not have returned.
  std::size_t hit_count_ = 0;  // Of the round. It is not reset once a breakpoint stays removed.
  bool has_hit_ = true;
};

}  // namespace tocsin
