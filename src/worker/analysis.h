#pragma once

#include <span>
#include <string>

#include "verifier/replayer.h"
#include "worker/analysis_request.h"
#include "worker/job_results.h"

namespace tocsin {

// Replays the candidates in order. The first that commits a violation other than a known bug is
// minimised, proven like a received alert, and returned as the finding. Runs in the worker.
[[nodiscard]] AnalysisResult analyse_candidates(Replayer& replayer, const std::string& service,
                                                const AnalysisRequest& request,
                                                std::span<const Bug> known_bugs);

}  // namespace tocsin
