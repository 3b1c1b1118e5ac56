#pragma once

#include "verifier/prover.h"
#include "worker/analysis_request.h"
#include "worker/job_results.h"

namespace tocsin {

struct ProvenAnalysis {
  AnalysisResult result;
  std::optional<Proof> proof;  // Of result.finding.
  ReplayScript script;         // That of its alert, with the credentials.
};

// Replays the candidates in order. The first that commits a violation other than a known bug is
// minimised, proven like a received alert, and returned as the finding, whose alert has no service
// name yet. Optional minimisation stops after minimisation_timeout. Runs in the worker.
[[nodiscard]] ProvenAnalysis analyse_candidates(Replayer& replayer, const AnalysisRequest& request,
                                                const KnownBugs& known_bugs,
                                                Duration minimisation_timeout);

}  // namespace tocsin
