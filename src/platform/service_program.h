#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "platform/files.h"

namespace tocsin {

// Resolves the first word of a service's `command`, as a supervisor with the caller's environment
// does. `assignments` are the service's own variables, of the form NAME=VALUE.
[[nodiscard]] Result<Path> find_service_program(const std::string& name,
                                                const Path& working_directory,
                                                const std::vector<std::string>& assignments);

}  // namespace tocsin
