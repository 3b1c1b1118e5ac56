#pragma once

#include <vector>

#include "platform/files.h"

namespace tocsin {

// Includes the cgroups below `directory`, and only the processes of the caller's PID namespace.
[[nodiscard]] std::vector<int> list_cgroup_processes(const Path& directory);

}  // namespace tocsin
