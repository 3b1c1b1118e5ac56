#pragma once

#include <functional>

#include "verifier/replayer.h"
#include "verifier/session_input.h"

// Removes what a violation does not need, by native runs that must end as the observed one did.
// A result is a proposal: the caller must prove it. An inconclusive run counts as a failed trial.
namespace tocsin {

// Another connection may be that of another client with the same address, so an inconclusive run
// that could have removed it is repeated.
inline constexpr int kMaxRemovalAttemptCount = 3;

// Tries to drop each other connection and all but the last message, and searches for further
// messages to drop until `deadline`. A connection is also dropped if the run without it ends
// otherwise and satisfies proves_same_bug.
[[nodiscard]] Observation drop_unneeded_messages(
    Replayer& replayer, Observation observation, TimePoint deadline,
    const std::function<bool(Observation)>& proves_same_bug = {});

// Overwrites letters and digits outside controlling_range with filler: first each value that the
// run does not need, for up to a second whatever `deadline` is, and then other words and their
// parts until `deadline`. Returns std::nullopt if it overwrote none.
[[nodiscard]] std::optional<Observation> blank_unneeded_words(Replayer& replayer,
                                                              const Observation& observation,
                                                              const InputRange& controlling_range,
                                                              TimePoint deadline);

// `observation` has unchanged credentials, whose letters and digits blanked_input has overwritten.
// Overwrites those that the run does not need. Returns std::nullopt if the others may be a valid
// credential: the whole first word of a value, more than half of its letters and digits, or more
// than five of them outside a leading tag.
[[nodiscard]] std::optional<Observation> blank_unneeded_credential_bytes(
    Replayer& replayer, const Observation& observation, ByteView blanked_input);

}  // namespace tocsin
