#pragma once

#include <optional>

#include "verifier/claim.h"
#include "verifier/replayer.h"

namespace tocsin {

// The challenges that succeed for one proof hold at least this many random bits in total.
inline constexpr double kRequiredRandomBitCount = 40;
// The limit on the challenges for one observation: enough for an input that controls 3 bits.
inline constexpr std::size_t kMaxChallengeRunCount = 24;
// Without a trace, the challenges for one candidate try this many occurrences of its value.
inline constexpr std::size_t kMaxGuessCount = 4;

// The call in which a challenge has named a program.
struct ChosenProgram {
  ObservedExec call;
  std::size_t call_index = 0;  // In ReplayOutcome::exec_calls.
  std::string challenged_name;
  bool is_injected = false;  // These two are as in CandidateViolation.
  std::string original_file_name;
};

struct ChallengeProof {
  Bug bug;           // The type, and the instruction that used the value.
  InputRange range;  // Holds the controlling bytes.
  // The first challenge that ran natively, and its outcome. Absent if all needed the tracer.
  ReplayScript script;
  std::optional<ReplayOutcome> outcome;
  std::optional<ChosenProgram> program{};  // Set for a function argument.
};

// Challenges each candidate of the observation until one is proven: a random value that replaces
// the controlling bytes must arrive at the instruction where the unmodified input had its effect.
// Returns std::nullopt if none is proven, and an error if a run was inconclusive.
[[nodiscard]] Result<std::optional<ChallengeProof>> challenge_candidates(
    Replayer& replayer, const Observation& observation, const Claim& claim,
    std::size_t max_run_count);

// Returns another character that a parser is likely to treat like `character`, if there is one.
[[nodiscard]] char generate_similar_character(char character);

}  // namespace tocsin
