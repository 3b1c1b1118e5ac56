#pragma once

#include "execution_filter/linux/patching/patched_process.h"

namespace tocsin {

// A set of execution filters, validated against one build and expanded for it. No I/O but reading
// the build's files.
struct FilterPlans {
  std::shared_ptr<BuildImages> images;
  FunctionPlans functions;
  // The start of each function that a critical call must have on its stack.
  std::map<BugId, std::vector<CodeAddress>> critical_calls;
  std::map<BugId, std::string> failures;  // No part of these filters is planned.
  std::uint32_t next_function_id = 1;

  [[nodiscard]] const FunctionPlan* find_function(std::uint64_t function_id) const;
};

// Functions whose checks are unchanged keep their plan from `previous`, and so their patches.
[[nodiscard]] FilterPlans plan_filters(const ExecutionFilterSet& filters,
                                       std::shared_ptr<BuildImages> images, PlanOptions options,
                                       const FilterPlans& previous = {});

// Plans a check in an arbitrary function of `program` and discards it. The first filter then finds
// the file indexed, the libraries' symbols bound and their pages mapped.
void warm_up_planning(const std::shared_ptr<BuildImages>& images, const std::string& program);

}  // namespace tocsin
