#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace tocsin {

// Executes the program at the path arguments[0] in this process. Returns only on failure.
[[nodiscard]] Result<> replace_process(const std::vector<std::string>& arguments);

}  // namespace tocsin
