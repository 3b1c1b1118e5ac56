#pragma once

#include "call_policy/exec_call.h"
#include "verifier/prover.h"

// Shows by replay whether a client's bytes have chosen the programs of a call.
namespace tocsin {

struct CallReview {
  CallEvidence evidence = CallEvidence::None;
  std::optional<Bug> bug;  // Of the session's proof, if it has one.
};

// Replays one session that may have caused the live service's `call`. For a script without input,
// a day passes in the replica, so that the service's own timers can explain the call.
[[nodiscard]] Result<CallReview> review_call(Replayer& replayer, const ReplayScript& script,
                                             const ExecCall& call, CallRisk risk,
                                             const KnownBugs& known_bugs);

// Whether a program of a replay's `call` changes with the input of `script`, or replays cannot
// tell.
[[nodiscard]] Result<bool> may_have_chosen_program(Replayer& replayer, const ReplayScript& script,
                                                   const ObservedExec& call);

// `proof` has a program, which the input `challenge` has named.
[[nodiscard]] CallProfile derive_call_profile(Replayer& replayer, const ReplayScript& challenge,
                                              const Proof& proof);

}  // namespace tocsin
