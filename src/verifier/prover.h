#pragma once

#include <optional>

#include "verifier/replayer.h"
#include "verifier/session_input.h"

namespace tocsin {

// The challenges that succeed for one proof hold at least this many random bits in total.
inline constexpr double kRequiredRandomBitCount = 40;
// At most this many challenges run for one observation.
inline constexpr std::size_t kMaxChallengeRunCount = 24;

// An alert's account of its violation.
struct Claim {
  ViolationType type = ViolationType::ExecutionControl;
  InputRange range;
  ClaimMatching matching = ClaimMatching::AnyViolation;
};

struct Proof {
  Bug bug;
  InputRange range;  // Holds the controlling bytes. Empty for a buffer overflow.
};

// Challenges each suspect of the observation until one is proven: a random value that replaces the
// controlling bytes must arrive at the instruction where the unmodified input had its effect.
// Returns std::nullopt if none is proven, and an error if a run was inconclusive.
[[nodiscard]] Result<std::optional<Proof>> prove_violation(Replayer& replayer,
                                                           const Observation& observation,
                                                           const Claim& claim = {});

}  // namespace tocsin
