#pragma once

#include <functional>

#include "execution_filter/execution_filter.h"
#include "execution_filter/linux/code/module_image.h"
#include "sandbox/linux/replay/replica.h"

namespace tocsin {

// Replays the proven input in an unused replica, with `handler` as ReplayOptions::stop_handler.
using TrialRunner = std::function<Result<ReplayOutcome>(StopHandler& handler)>;

// Chooses the templates for a violation of the build and tries them in a replay, rarely in three.
// If none fits, the result says why. An error means that the sandbox failed, and a retry may
// succeed.
[[nodiscard]] Result<ExecutionFilter> derive_execution_filter(
    const Violation& violation, const std::shared_ptr<BuildImages>& images,
    const TrialRunner& run_trial);

}  // namespace tocsin
