#pragma once

#include "observer/linux/build_tracker.h"

namespace tocsin {

// With Accept=yes, or if the unit exits as soon as it is idle, systemd is the server, and no
// process of the service lasts. This describes a server that does the same in a replica:
// systemd-socket-activate with the unit's command.
// Fails unless the socket unit listens. The caller sets start_time.
[[nodiscard]] Result<ServerSnapshot> describe_activated_server(const std::string& unit_name,
                                                               const SupervisorSettings& settings);

}  // namespace tocsin
