#pragma once

#include "common/endpoint.h"
#include "console/fleet_poller.h"

namespace tocsin::console {

// Serves the page and its data until SIGINT or SIGTERM. Prints the page's URL first.
[[nodiscard]] Result<> serve_console(const Endpoint& listen_endpoint, FleetPoller& poller);

}  // namespace tocsin::console
