#pragma once

#include <cstddef>
#include <vector>

#include "common/session.h"

namespace tocsin {

struct AnalysisRequest {
  std::vector<Session> candidates;  // Most likely first.
  // The analysis stops once it has explained this many events. A candidate that reaches a known bug
  // explains one, and so does each of exec_signatures that a candidate produces by design.
  std::size_t event_count = 1;
  std::vector<Bytes> exec_signatures;
};

}  // namespace tocsin
