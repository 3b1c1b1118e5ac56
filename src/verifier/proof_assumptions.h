#pragma once

#include <optional>
#include <string>

#include "verifier/prover.h"

// A replica substitutes results for what it lacks: helper programs, back ends, the client's address
// and its login. A proof must not depend on any of them.
namespace tocsin {

// Repeats the proof with other substitutes. Returns a description of the one that it depends on, or
// std::nullopt if there is none. Needs no run if the replica has substituted nothing.
[[nodiscard]] Result<std::optional<std::string>> find_proof_assumption(
    Replayer& replayer, const Observation& observation, const Proof& proof);

}  // namespace tocsin
