#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "overlay/status.h"
#include "roster/roster.h"

namespace tocsin {

// The "lease" object of a status reply.
[[nodiscard]] nlohmann::json describe_lease(const overlay::NodeStatus& node, const Roster& roster,
                                            overlay::HostIndex self, TimePoint current_time);
// Also warns, while the lease still holds, of hosts and sites from which no datagram arrives.
[[nodiscard]] std::vector<std::string> list_lease_warnings(const overlay::NodeStatus& node,
                                                           const Roster& roster);

}  // namespace tocsin
