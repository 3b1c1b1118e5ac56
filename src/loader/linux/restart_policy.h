#pragma once

#include <string>

#include "common/result.h"

namespace tocsin {

// Makes systemd restart the unit after every crash, or returns it to its own policy. An execution
// filter ends the process that it stops, so an enforced unit needs the former. The drop-in file is
// below /run, and the unit keeps running. Idempotent. A unit with Type=oneshot keeps its own
// policy.
[[nodiscard]] Result<> set_restart_policy(const std::string& unit, bool restarts_after_crash);

}  // namespace tocsin
