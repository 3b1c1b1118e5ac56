#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "config/config.h"

namespace tocsin {

// The result of `service discover`: this machine's listening services, and the agent's commands.
// agent_services is the key `services` of the agent's status, or empty if it does not run.
[[nodiscard]] Result<nlohmann::json> discover_services(const Config& config,
                                                       const nlohmann::json& agent_services);

[[nodiscard]] std::set<std::string> list_service_names(const Config& config);

}  // namespace tocsin
