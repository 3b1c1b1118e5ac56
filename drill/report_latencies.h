#pragma once

#include "drill/host_timeline.h"

namespace tocsin::drill {

// Divides each host's time into stages, and explains why the last ones were last. Returns
// the report keys host_percentiles, tail_causes, last_host_path, and slowest_hosts for the last
// 0.1% of the hosts, or at least five. `timelines` is the result of list_timelines.
[[nodiscard]] Json describe_host_latencies(const FleetHistory& history,
                                           const std::vector<HostTimeline>& timelines);

}  // namespace tocsin::drill
