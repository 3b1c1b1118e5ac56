#pragma once

#include <set>

#include "config/config.h"

namespace tocsin {

// The units that the policy in the agent's data directory names, if the operator_key of `config`
// has signed it. The agent can write that file, so root remembers the highest version that it has
// seen in `state_directory`, and an older policy grants nothing.
[[nodiscard]] Result<std::set<std::string>> list_policy_units(const Config& config,
                                                              const Path& state_directory);

}  // namespace tocsin
