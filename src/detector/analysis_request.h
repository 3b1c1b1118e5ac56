#pragma once

#include <cstddef>
#include <vector>

#include "common/session.h"

namespace tocsin {

// Bounds on one analysis job. The detector splits a longer list into several jobs.
inline constexpr std::size_t kMaxAnalysisCandidateCount = 16;

struct AnalysisRequest {
  std::vector<Session> candidates;  // Most likely first.
};

}  // namespace tocsin
