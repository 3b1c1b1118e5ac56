#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <vector>

#include "common/replay_script.h"

namespace tocsin {

// The entry of AnalysisRequest::executed_programs for a program that follows another command of a
// script, as an injected one does.
[[nodiscard]] inline Bytes mark_as_later_command(ByteView file_name) {
  return '/' + Bytes(file_name) + '/';
}

struct AnalysisRequest {
  std::vector<ReplayScript> candidates;  // Most likely first.
  // The analysis stops once it has explained this many events. A candidate that reaches a known bug
  // explains one, and so does each of exec_signatures that a candidate produces by design.
  std::size_t event_count = 1;
  std::vector<Bytes> exec_signatures;
  // Also traces the candidates that show nothing natively, to find a hijack that does not crash.
  bool traces_harmless_runs = false;
  // Set if the candidates have reached the live service: the file names of all programs that it has
  // tried to run meanwhile.
  std::optional<std::set<Bytes>> executed_programs{};
  bool follows_crash = false;  // Of the live service.
};

}  // namespace tocsin
