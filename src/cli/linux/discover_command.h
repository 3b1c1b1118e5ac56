#pragma once

#include "cli/agent_client.h"

namespace tocsin {

// Needs no running agent.
[[nodiscard]] Result<nlohmann::json> discover_host_services(const AgentCommandOptions& options);
void add_discover_command(CLI::App& service_group);

}  // namespace tocsin
