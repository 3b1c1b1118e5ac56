#pragma once

#include <optional>

#include "verifier/prover.h"

// Reduces a violating input to what its proof needs, in as few sequential replays as possible: the
// whole fleet waits for them. The last trial of the minimiser is also the first run of the proof.
namespace tocsin {

struct ProvenInput {
  Observation observation;
  Proof proof;
};

struct MinimalProof {
  std::optional<ProvenInput> reduced;  // Absent unless a reduced input has a native proof.
  bool is_input_minimal = false;       // The observed input has nothing to remove.
};

// `proof` is that of the observation, and a reduced input must prove the same bug. Without it,
// minimisation precedes the only proof, which saves its runs if the violation is likely to be new
// and provable. Optional trials stop after `timeout`.
[[nodiscard]] MinimalProof prove_minimal_input(Replayer& replayer, const Observation& observation,
                                               const std::optional<Proof>& proof,
                                               const KnownBugs& known_bugs, Duration timeout);

// Whether the observation alone shows a violation, and which bytes control it.
[[nodiscard]] bool has_evident_violation(const Observation& observation);

// Proves `observation` natively. With `expected`, a proof of another bug counts as none.
[[nodiscard]] Result<std::optional<ProvenInput>> prove_changed_input(
    Replayer& replayer, Observation observation, Claim claim, const std::optional<Proof>& expected,
    const KnownBugs& known_bugs);

}  // namespace tocsin
