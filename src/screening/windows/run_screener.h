#pragma once

#include "sandbox/windows/helper_process.h"

namespace tocsin {

// Runs the guard's input in a long-lived replica until it closes the channel. Returns the exit
// status.
[[nodiscard]] int run_screener(const HelperContext& context);

}  // namespace tocsin
