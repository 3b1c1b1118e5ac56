#pragma once

#include <functional>

#include "verifier/blankable_parts.h"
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

// Overwrites the parts of list_blankable_parts with filler: the values and words that the run does
// not need, and then the unneeded pieces of the others. These searches end after a second and at
// least 64 trials each. Only single bytes depend on `deadline`. Returns std::nullopt if it
// overwrote none.
//
// Usually no part is needed but the likely ones. After their trials, try_shortcut receives the
// input with all others overwritten, and with the outcome of an earlier run. If it returns true,
// that is the result, although no trial has confirmed it.
// `accepts_trial`, if set, can reject a trial that ends as `observation` does.
[[nodiscard]] std::optional<Observation> blank_unneeded_words(
    Replayer& replayer, const Observation& observation,
    const std::vector<InputRange>& protected_ranges, TimePoint deadline,
    const std::function<bool(const Observation&)>& try_shortcut = {},
    const std::function<bool(const Observation&)>& accepts_trial = {});

// The same for parts.values alone.
[[nodiscard]] std::optional<Observation> blank_unneeded_values(
    Replayer& replayer, const Observation& observation, const BlankableParts& parts,
    const std::function<bool(const Observation&)>& accepts_trial);

// `observation` has unchanged credentials, whose letters and digits blanked_input has overwritten.
// Overwrites those that the run does not need. Returns std::nullopt if the others may be a valid
// credential: the whole first word of a value, more than half of its letters and digits, or more
// than five of them outside a leading tag. A constant of the service before a colon is a tag too.
[[nodiscard]] std::optional<Observation> blank_unneeded_credential_bytes(
    Replayer& replayer, const Observation& observation, ByteView blanked_input);

}  // namespace tocsin
