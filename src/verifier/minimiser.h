#pragma once

#include "verifier/replayer.h"
#include "verifier/session_input.h"

// Removes what a violation does not need, by native runs that must end as the observed one did.
// A result is a proposal: the caller must prove it. An inconclusive run counts as a failed trial.
namespace tocsin {

// Tries to drop each other connection and all but the last message, and searches for further
// messages to drop until `deadline`.
[[nodiscard]] Observation drop_unneeded_messages(Replayer& replayer, Observation observation,
                                                 TimePoint deadline);

// Overwrites words of letters and digits outside controlling_range with filler, until `deadline`.
// Returns std::nullopt if it overwrote none.
[[nodiscard]] std::optional<Observation> blank_unneeded_words(Replayer& replayer,
                                                              const Observation& observation,
                                                              const InputRange& controlling_range,
                                                              TimePoint deadline);

}  // namespace tocsin
