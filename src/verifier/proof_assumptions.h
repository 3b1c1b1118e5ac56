#pragma once

#include <optional>
#include <string>

#include "verifier/prover.h"

// A replica substitutes results for what it lacks: helper programs, back ends, the client's address
// and its login. A proof must not depend on one that may stand for a refusal.
namespace tocsin {

// Repeats the proof with other substitutes. Returns a description of the one that it depends on, or
// std::nullopt if there is none. Needs no run if the replica has substituted nothing. With
// accepts_stub_answers, an overflow or injection may depend on a back-end stub.
[[nodiscard]] Result<std::optional<std::string>> find_proof_assumption(
    Replayer& replayer, const Observation& observation, const Proof& proof,
    bool accepts_stub_answers);

}  // namespace tocsin
