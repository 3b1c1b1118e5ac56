#pragma once

#include "verifier/prover.h"

// An ordinary replay ends soon after its input, and goes to the recorded socket. These functions
// look further, for input that has no proof. After a proof they replace `observation`.
namespace tocsin {

// Lets a day pass on the replica's clock, if the replay has left a new sleep running, or with
// ProofRequest::follows_any_timer any timer. A jump of the clock is a substitute, so such a proof
// is contained, and Replayer::advance_clocks stays set for the rest of the job. Sets
// Observation::gap if a violation may follow that it cannot prove.
[[nodiscard]] Result<std::optional<Proof>> prove_behind_timers(Replayer& replayer,
                                                               const ReplayScript& script,
                                                               Observation& observation,
                                                               const ProofRequest& request,
                                                               const KnownBugs& known_bugs);

// Calls `visit` with the script's replay on each further socket of its port, until it returns true.
// A session need not record which socket has served it.
[[nodiscard]] Result<> visit_other_sockets(Replayer& replayer, const ReplayScript& script,
                                           const std::function<Result<bool>(Observation&)>& visit);

[[nodiscard]] Result<std::optional<Proof>> prove_on_other_sockets(Replayer& replayer,
                                                                  const ReplayScript& script,
                                                                  Observation& observation,
                                                                  const KnownBugs& known_bugs);

}  // namespace tocsin
