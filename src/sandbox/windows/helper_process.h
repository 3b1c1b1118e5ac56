#pragma once

#include "sandbox/windows/confinement/confinement.h"

namespace tocsin {

// What tocsin-worker and tocsin-screener get from their main function.
struct HelperContext {
  int agent_channel = -1;
  int guard_channel = -1;  // Only for a screener.
  // Fails unless replicas can be confined on this host.
  std::function<Result<ConfinementFactory>(const Path& staging_directory)> select_confinement;
};

// Returns an AppContainer that passes the self-test: one of NetworkService if this process is
// SYSTEM, or else one of its own user. Also removes the privileges that this process does not need.
[[nodiscard]] Result<ConfinementFactory> select_tested_confinement(const Path& staging_directory);

}  // namespace tocsin
