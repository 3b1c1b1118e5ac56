#pragma once

#include "execution_filter/linux/filter_plans.h"

// Decides whether a stop of a task is a hit of an execution filter.
namespace tocsin {

struct RuntimeHit {
  BugId bug_id;
  bool can_skip = false;  // Nothing has been overwritten or called yet.
};

// The task is at a trap inside the runtime.
[[nodiscard]] std::optional<RuntimeHit> answer_runtime_request(const FilterPlans& plans,
                                                               const PatchedProcess& process,
                                                               int task_id,
                                                               const Registers& registers);

// Whether the stack that `registers` describe has a frame of each function, given by its start.
[[nodiscard]] bool has_active_functions(BuildImages& images, int task_id,
                                        const Registers& registers,
                                        const std::vector<CodeAddress>& functions);

// The task has faulted. An overflow can do that before the next check runs, for example at the end
// of the stack. Returns the bug of a checked frame whose return address has been overwritten.
[[nodiscard]] std::optional<BugId> classify_fault(const FilterPlans& plans,
                                                  const PatchedProcess& process, int task_id,
                                                  const Registers& registers);

}  // namespace tocsin
