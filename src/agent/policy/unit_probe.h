#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>

#include "config/config.h"

namespace tocsin {

// Asks the loader whether a unit runs on this host and can be attached. `handler` gets the unit's
// name without an alias, from the event loop. Destroying the result cancels the call.
[[nodiscard]] std::shared_ptr<void> probe_unit(asio::io_context& io_context, const Config& config,
                                               const std::string& unit,
                                               std::function<void(Result<std::string>)> handler);

}  // namespace tocsin
