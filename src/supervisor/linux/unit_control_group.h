#pragma once

#include <vector>

#include "platform/files.h"

namespace tocsin {

// The directory of the caller's control group. Empty or missing without the unified hierarchy.
[[nodiscard]] Path find_control_group_directory();
[[nodiscard]] std::vector<int> list_unit_processes();

}  // namespace tocsin
