#pragma once

#include "drill/host_timeline.h"

namespace tocsin::drill {

// Describes where the fleet's time went. Returns the report keys phases, host_states_ms, cpu_usage
// and limit (docs/drill.md), or no keys without a timeline. `timelines` is the result of
// list_timelines.
[[nodiscard]] Json describe_phases(const FleetHistory& history,
                                   const std::vector<HostTimeline>& timelines);

}  // namespace tocsin::drill
