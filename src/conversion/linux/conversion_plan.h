#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "platform/files.h"

namespace tocsin {

struct WrappedFile {
  Path relative_path;  // UNIT or UNIT.d/NAME.conf, below a directory of units.
  std::string text;
};

struct ConversionPlan {
  std::set<std::string> unit_names;
  std::vector<WrappedFile> wrapped_files;
  std::map<Path, std::string> new_contents;  // An empty content deletes the file.
  std::vector<std::string> notes;            // For the operator.
  bool needs_kernel_path = false;
};

// Finds the units that run under `tocsin exec`, and the file changes that attach them instead.
// Changes nothing. Fails with the operator's next step if a service cannot be converted.
[[nodiscard]] Result<ConversionPlan> plan_conversion();

}  // namespace tocsin
