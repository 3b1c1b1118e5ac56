#pragma once

#include "filter/filter.h"
#include "verifier/prover.h"

namespace tocsin {

// Returns a bug's first filter, which needs no trace: its execution filter, and an exact match for
// the proven input. If the sandbox fails, the execution filter is left for a later check to derive.
[[nodiscard]] Filter make_proof_filter(Replayer& replayer, const ReplayScript& script, Proof proof);

// Traces the shortest form of a proven input, and widens its filter to all input on the same path.
// Returns std::nullopt if the trace does not show the violation, or if a native run of another
// input that the result matches contradicts it.
[[nodiscard]] Result<std::optional<Filter>> derive_input_filter(Replayer& replayer,
                                                                Observation observation,
                                                                const Proof& proof);

}  // namespace tocsin
