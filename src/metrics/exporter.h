#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "common/endpoint.h"

// Publishes an agent's status to Prometheus. It runs outside the agent, so that the process that
// holds the key parses no HTTP, and so that a dead agent is reported.
namespace tocsin {

// Called once for each scrape, from any thread.
using StatusSource = std::function<Result<nlohmann::json>()>;

// Returns the Prometheus text format.
[[nodiscard]] std::string format_metrics(const StatusSource& get_status);

// Serves GET /metrics until SIGINT or SIGTERM.
[[nodiscard]] Result<> serve_metrics(const Endpoint& listen_endpoint,
                                     const StatusSource& get_status);

}  // namespace tocsin
