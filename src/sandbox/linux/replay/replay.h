#pragma once

#include "sandbox/linux/replay/replica.h"

namespace tocsin {

// Implements Replica::replay for a sandbox whose replica is frozen.
[[nodiscard]] Result<ReplayOutcome> run_replay(Sandbox& sandbox, const ReplayScript& script,
                                               const ReplayOptions& options);

}  // namespace tocsin
