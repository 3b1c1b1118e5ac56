#pragma once

#include "sandbox/linux/replay/replica.h"

namespace tocsin {

// Implements Replica::replay for a sandbox whose replica is frozen.
[[nodiscard]] Result<ReplayOutcome> replay_session(Sandbox& sandbox, const Session& session,
                                                   const ReplayOptions& options);

}  // namespace tocsin
