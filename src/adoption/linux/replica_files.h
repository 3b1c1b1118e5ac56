#pragma once

#include <set>
#include <string>

#include "platform/files.h"

namespace tocsin {

// What a unit's sessions use and its start does not, so that a replica would lack it.
struct SessionFiles {
  std::set<std::string> paths;
  bool has_helper_programs = false;
};

// Derives them from the processes of the unit's cgroup. Needs root.
[[nodiscard]] SessionFiles find_session_files(const std::string& unit_name, const Path& cgroup);

}  // namespace tocsin
