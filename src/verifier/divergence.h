#pragma once

#include "sandbox/replay_outcome.h"

namespace tocsin {

// A reply that overtakes the next request can be attributed to either, but the total stays.
[[nodiscard]] bool have_shifted_replies(const ReplayScript& script, const ReplayOutcome& outcome);
// Whether that reply answers or prompts a client's login which the replay has not sent.
[[nodiscard]] bool is_login_withheld(const ReplayScript& script, const ReplayOutcome& outcome,
                                     std::size_t reply_index);

// Returns std::nullopt if each reply has the shape of the recorded one. That is stricter than
// measure_fidelity, which also accepts a reply that lacks the live service's data.
[[nodiscard]] std::optional<std::string> describe_divergence(const ReplayScript& script,
                                                             const ReplayOutcome& outcome);

// Whether the live service has answered the last message, and not as the replica has.
[[nodiscard]] bool has_other_last_reply(const ReplayScript& script, const ReplayOutcome& outcome);

}  // namespace tocsin
