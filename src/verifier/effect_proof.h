#pragma once

#include "verifier/call_review.h"

// Applies the effect classes to the replays of a job.
namespace tocsin {

// Appends to observation.candidates.
void add_effect_candidates(const ReplayBackend& backend, Observation& observation);

// Returns the proof of the first such candidate that its class proves.
[[nodiscard]] Result<std::optional<Proof>> prove_effect(Replayer& replayer,
                                                        const Observation& observation,
                                                        const Claim& claim);

// Replays one session that may have caused the live service's paused `effect`.
[[nodiscard]] Result<CallReview> review_effect(Replayer& replayer, const ReplayScript& script,
                                               const Effect& effect);

// Returns the reason if this host cannot observe the effects of `type`.
[[nodiscard]] std::optional<ReplicaGap> find_unobserved_effect(const ReplayBackend& backend,
                                                               ViolationType type);

}  // namespace tocsin
