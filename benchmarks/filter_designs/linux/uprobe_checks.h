#pragma once

#include "execution_filter/linux/filter_plans.h"

namespace tocsin {

// Pins one uprobe on `file` for each hook of the plans, and returns their number. With
// has_only_entry_probes, it pins the one probe for each function that a mixed design would keep.
[[nodiscard]] Result<std::size_t> attach_uprobe_checks(const Path& pin_directory, const Path& file,
                                                       const FilterPlans& plans,
                                                       bool has_only_entry_probes);

}  // namespace tocsin
