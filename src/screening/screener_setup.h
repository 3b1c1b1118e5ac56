#pragma once

#include <set>

#include "execution_filter/execution_filter.h"
#include "sandbox/replica_settings.h"

// A screener's end of its channel to the agent.
namespace tocsin {

struct ScreenerSettings {
  ExecutionFilterSet filters;
  std::set<Bytes, std::less<>> disabled_bug_ids;
  ReplicaLimits limits;
  bool is_standby = false;
  std::vector<std::string> unchecked_locations;
  bool is_secondary = false;
  std::optional<ExecutionFilter> edge_filter;  // For the replicas of fresh runs.
};

[[nodiscard]] Result<ScreenerSettings> receive_screener_settings(int channel,
                                                                 const ReplicaLimits& limits);
// Sends an error to the agent, or else to stderr. Returns the exit status.
[[nodiscard]] int report_screener_exit(int channel, const Result<>& status);

}  // namespace tocsin
