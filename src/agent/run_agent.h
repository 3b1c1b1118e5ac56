#pragma once

#include "config/config.h"

namespace tocsin {

// Runs an agent until SIGINT or SIGTERM. SIGHUP reloads the configuration.
[[nodiscard]] Result<> run_agent(const Config& config);

}  // namespace tocsin
