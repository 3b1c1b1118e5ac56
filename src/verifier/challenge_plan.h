#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "verifier/challenge_solver.h"
#include "verifier/encoding_models.h"
#include "verifier/replayer.h"

namespace tocsin {

// One way to make challenges for a candidate. It refers to the observation and the candidate.
struct ChallengePlan {
  std::function<std::unique_ptr<SinkModel>()> make_model;
  std::vector<SinkAlphabet> alphabets;  // One per sink byte.
  bool is_traced = false;               // The model comes from the trace, so it is not a guess.
};

// Each function returns its plans in the order in which to try them.

// Returns none unless the trace has expressions for the sink.
[[nodiscard]] std::vector<ChallengePlan> make_traced_plans(const Observation& observation,
                                                           const CandidateViolation& candidate);

[[nodiscard]] std::vector<EncodingMatch> find_sink_encodings(ByteView input,
                                                             const CandidateViolation& candidate);
// With decodes_text, the service probably turns text into strings of Unicode characters.
[[nodiscard]] std::vector<ChallengePlan> make_encoding_plans(
    const Observation& observation, const CandidateViolation& candidate,
    const std::vector<EncodingMatch>& matches, bool decodes_text);

}  // namespace tocsin
