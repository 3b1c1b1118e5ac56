#pragma once

#include "sandbox/windows/helper_process.h"

namespace tocsin {

// Runs the agent's sandbox jobs until it closes the channel. Returns the exit status.
[[nodiscard]] int run_worker(const HelperContext& context);

}  // namespace tocsin
