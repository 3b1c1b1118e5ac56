#pragma once

#include "sandbox/windows/replay/replica.h"

namespace tocsin {

// Sends each message once the replica has finished with the previous one, and then ends the input.
// An error means that the sandbox failed, and says nothing about the input.
[[nodiscard]] Result<ReplayOutcome> run_replay(Replica& replica, const ReplayScript& script,
                                               Duration cpu_limit, bool is_client_remote = false);

}  // namespace tocsin
