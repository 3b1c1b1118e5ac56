#pragma once

#include <span>

#include "verifier/prover.h"

// Nearly every service reads data or reaches a back end while it starts, and its replicas get
// substitutes. That alone does not contain a bug, or each attacked host would lose a process.
namespace tocsin {

// Returns the start's substitute if there is evidence that an alert's violation needs it.
// `scripts` are the alert's, one for each choice of listeners.
// - It does not repeat in a replica whose start has got no substitutes, although that one starts.
// - One of the samples, which the live service has answered, reaches the same bug in a replica.
[[nodiscard]] Result<std::optional<ReplicaGap>> find_start_dependency(
    Replayer& replayer, std::span<const ReplayScript> scripts, const Bug& bug,
    std::span<const ReplayScript> samples, const KnownBugs& known_bugs);

}  // namespace tocsin
