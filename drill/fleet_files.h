#pragma once

#include "drill/plan.h"
#include "platform/files.h"

namespace tocsin::drill {

// Writes the roster and the local hosts' keys and configurations, as `tocsin init` does. Keys
// follow from the seed, so every machine writes the same roster and a seed repeats its topology.
[[nodiscard]] Result<> write_fleet_files(const DrillPlan& plan, const Path& directory);

// Points the hosts' existing configurations to the loader of a restarted controller.
[[nodiscard]] Result<> update_loader_paths(const DrillPlan& plan, const Path& directory);

}  // namespace tocsin::drill
