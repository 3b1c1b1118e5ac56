#pragma once

#include "drill/history.h"

namespace tocsin::drill {

// Divides each protected host's time into stages. Returns the report keys "host_percentiles", and
// "slowest_hosts" for the last 0.1% of them, or at least five.
[[nodiscard]] Json describe_host_latencies(const FleetHistory& history);

}  // namespace tocsin::drill
