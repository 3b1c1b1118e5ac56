#pragma once

#include <string>

#include "common/result.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {

// The restart policy of tocsin-enforce.conf acts only if a signal ends the unit's main process.
// This restarts the unit after the other failures of its server: a crash handler exits with a
// status, a container's manager does, or systemd knows no main process. A stop that began before
// the server's end is final. Returns true if systemd has not finished with the failure, so that the
// caller must ask again.
[[nodiscard]] Result<bool> restart_after_crash(const std::string& unit, const ServerRecord& server);

}  // namespace tocsin
