#pragma once

#include "common/result.h"

namespace tocsin {

// Fails if a replica's crash would hand its memory to the host's core_pattern program, which runs
// as root. The kernel starts that program unless RLIMIT_CORE is 1, and no process of a replica can
// raise a hard limit of 0.
[[nodiscard]] Result<> check_core_limit();

}  // namespace tocsin
