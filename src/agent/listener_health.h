#pragma once

#include <string>

#include "guard/control/guard_reports.h"
#include "guard/guard_settings.h"

namespace tocsin {

// Returns why no client can be served although the guard runs, or an empty string.
[[nodiscard]] std::string find_listener_fault(const GuardServiceSettings& settings,
                                              const GuardServiceStatus& guard,
                                              const Endpoint& backend,
                                              const std::vector<BackendRoute>& routes);

}  // namespace tocsin
