#pragma once

#include <string>

#include "config/config.h"
#include "guard/control/guard_reports.h"

namespace tocsin {

// Returns why no client can be served although the guard runs, or an empty string.
[[nodiscard]] std::string find_listener_fault(const GuardServiceSettings& settings,
                                              const GuardServiceStatus& guard);

// For a `command` that chooses its public addresses: describes each listener that names an address
// which the service has not bound, or that is narrower than what the service exposes. `routes` are
// those of RunningService.
[[nodiscard]] std::vector<std::string> list_address_mismatches(
    const ServiceConfig& config, const Endpoint& backend, const std::vector<BackendRoute>& routes);

}  // namespace tocsin
