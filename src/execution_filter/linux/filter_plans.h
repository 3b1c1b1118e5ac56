#pragma once

#include <set>
#include <tuple>

#include "common/time.h"
#include "execution_filter/linux/patching/patched_process.h"

namespace tocsin {

// A replica's latest result of read_data_files, which every hit of a critical-call check needs. The
// replica cannot change the files that count.
struct DataFileCache {
  // The callers' modules, and the task's working directory and user.
  std::tuple<std::set<const ModuleImage*>, std::string, int> key;
  std::vector<Bytes> texts;
  TimePoint expiry_time;
};

// A set of execution filters, validated against one build and expanded for it. No I/O but reading
// the build's files.
struct FilterPlans {
  std::shared_ptr<BuildImages> images;
  FunctionPlans functions;
  // The start of each function that a critical call must have on its stack.
  std::map<BugId, std::vector<CodeAddress>> critical_calls;
  std::vector<std::string> allowed_programs;
  std::int64_t first_alert_unix_ms = 0;   // 0 for a replica, whose only data is its seed data.
  std::map<BugId, std::string> failures;  // No part of these filters is planned.
  std::uint32_t next_function_id = 1;
  mutable DataFileCache data_file_cache;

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
