#pragma once

#include "drill/history.h"
#include "drill/plan.h"

namespace tocsin::drill {

// Runs this machine's share of a drill and returns what it observed. No process of the drill is
// left when it returns or throws. Throws Interrupted after SIGINT or SIGTERM, and a std::exception
// if the drill cannot be set up.
[[nodiscard]] FleetHistory run_drill(DrillPlan plan);

}  // namespace tocsin::drill
