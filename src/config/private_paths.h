#pragma once

#include "config/config.h"

namespace tocsin {

// The files of the agent, which neither a service nor its replicas may reach.
[[nodiscard]] std::vector<std::string> list_private_paths(const Config& config);

}  // namespace tocsin
