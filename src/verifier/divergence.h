#pragma once

#include "sandbox/replay_outcome.h"

namespace tocsin {

// Returns std::nullopt if the replica got as far with a recorded script as the live service did.
[[nodiscard]] std::optional<std::string> describe_divergence(const ReplayScript& script,
                                                             const ReplayOutcome& outcome);

// Whether the live service has answered the last message, and not as the replica has.
[[nodiscard]] bool has_other_last_reply(const ReplayScript& script, const ReplayOutcome& outcome);

// Whether live_reply resembles the last reply of `failure` more than that of `success`, or is empty
// although it would tell the two runs apart.
[[nodiscard]] bool may_be_refusal(ByteView live_reply, const ReplayOutcome& success,
                                  const ReplayOutcome& failure);

// Whether `failure` answers the last message, which both runs have received, and live_reply has no
// more than what `success` has sent.
[[nodiscard]] bool lacks_refusal(ByteView live_reply, const ReplayOutcome& success,
                                 const ReplayOutcome& failure);

}  // namespace tocsin
