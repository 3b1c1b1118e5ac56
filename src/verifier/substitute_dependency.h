#pragma once

#include "verifier/prover.h"

// A replica substitutes results for what it lacks: helper programs, back ends, the client's address
// and its login. A proof is independent of a substitute only if it repeats when that one fails.
namespace tocsin {

// Returns the proof, with Proof::gap set if it depends on a substitute. Needs no run if the replay
// has used none. Returns std::nullopt in two cases:
// - The real helpers prevent the violation.
// - A substitute has admitted the client to a command interface, which may be a feature for trusted
//   clients. Then it sets Observation::gap.
// With is_confirmed_live, only a command interface is tested.
[[nodiscard]] Result<std::optional<Proof>> test_substitutes(Replayer& replayer,
                                                            Observation& observation, Proof proof,
                                                            bool is_confirmed_live);

// Selects the calls whose program no bytes of the input appear to name.
[[nodiscard]] HelperSelector make_service_call_selector(const CallPolicy& policy);

// A skipped helper's missing output changes the replies, although a check would run that helper. So
// this replaces a divergent observation if a run with the real helpers is faithful.
void follow_real_helpers(Replayer& replayer, const ReplayScript& script, Observation& observation);

// Returns the first substitute that the replay has used, if any.
[[nodiscard]] std::optional<ReplicaGap> find_used_substitute(const ReplayOutcome& outcome);

}  // namespace tocsin
