#pragma once

#include "sandbox/replay_outcome.h"

namespace tocsin {

// Returns std::nullopt if the replica got as far with a recorded script as the live service did.
[[nodiscard]] std::optional<std::string> describe_divergence(const ReplayScript& script,
                                                             const ReplayOutcome& outcome);

// Whether the live service has answered the last message, and not as the replica has.
[[nodiscard]] bool has_other_last_reply(const ReplayScript& script, const ReplayOutcome& outcome);

}  // namespace tocsin
