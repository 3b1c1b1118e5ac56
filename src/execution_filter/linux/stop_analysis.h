#pragma once

#include "execution_filter/linux/filter_plans.h"

// Decides whether a stop of a task is a hit of an execution filter.
namespace tocsin {

struct RuntimeHit {
  BugId bug_id;
  bool can_skip = false;  // Nothing has been overwritten or called yet.
};

struct CallVerdict {
  BugId bug_id;
  bool is_refused = false;
};

// The task is at a trap inside the runtime.
[[nodiscard]] std::optional<RuntimeHit> answer_runtime_request(const FilterPlans& plans,
                                                               const PatchedProcess& process,
                                                               int task_id,
                                                               const Registers& registers);

// The task is at a seccomp stop. caller_registers are those of the task that called vfork for it,
// or else its own. Returns std::nullopt if no check applies to the call.
[[nodiscard]] std::optional<CallVerdict> classify_exec_call(const FilterPlans& plans, int task_id,
                                                            const Registers& registers,
                                                            const Registers& caller_registers);

// The task has faulted. An overflow can do that before the next check runs, for example at the end
// of the stack. Returns the bug of a checked frame whose return address has been overwritten.
[[nodiscard]] std::optional<BugId> classify_fault(const FilterPlans& plans,
                                                  const PatchedProcess& process, int task_id,
                                                  const Registers& registers);

}  // namespace tocsin
