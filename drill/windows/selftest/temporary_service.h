#pragma once

#include <functional>
#include <vector>

#include "common/result.h"

namespace tocsin::selftest {

// Runs `command` as a service of SYSTEM, and returns once it has stopped. The service is marked for
// deletion from its start, so it does not remain even if this process is killed. Needs an
// administrator. An error means that the command has not run.
[[nodiscard]] Result<> run_temporary_service(const std::vector<std::string>& command);

// For that command: connects to the service control manager, and runs `function`.
[[nodiscard]] Result<> serve_temporary_service(std::function<void()> function);

}  // namespace tocsin::selftest
