#pragma once

#include <functional>

#include "execution_filter/execution_filter.h"
#include "execution_filter/linux/code/module_image.h"
#include "sandbox/linux/replay/replica.h"

namespace tocsin {

// Replays a script in an unused replica, with `handler`, which may be null, as
// ReplayOptions::stop_handler.
using TrialRunner =
    std::function<Result<ReplayOutcome>(const ReplayScript& script, StopHandler* handler)>;

struct TrialSetup {
  const ReplayScript& exploit;
  ByteView probe_request;  // From ReplicaSettings. No client can influence it.
  TrialRunner run_trial;
};

// Chooses the templates for a violation of the build and tries them in a replay of the exploit,
// rarely in three. They must also accept the service's start and its probe_request. If none fits,
// the result says why. An error means that the sandbox failed, and a retry may succeed.
[[nodiscard]] Result<ExecutionFilter> derive_execution_filter(
    const Violation& violation, const std::shared_ptr<BuildImages>& images,
    const TrialSetup& setup);

[[nodiscard]] std::vector<CodeAddress*> list_code_addresses(Violation& violation);

}  // namespace tocsin
