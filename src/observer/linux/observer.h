#pragma once

#include "observer/linux/observer_process.h"

namespace tocsin {

// The main loop of tocsin-observer. Accepts the agent's channel on `listener`, and reports the
// service's starts, builds, crashes and execs in the messages of supervisor/linux/protocol.h.
// Returns after stop_observer, once the execution filters have been removed from the service.
[[nodiscard]] Result<> run_observer(const ObserverOptions& options, FileDescriptor listener);

}  // namespace tocsin
