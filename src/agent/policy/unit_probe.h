#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>

#include "config/config.h"

namespace tocsin {

enum class UnitState : std::uint8_t { NotInstalled, Stopped, Running, Unknown };

struct UnitProbe {
  UnitState state = UnitState::Unknown;
  std::string error;  // Empty if it runs.
  std::string unit;   // Without an alias, if it runs.
};

// Asks the loader whether a unit runs on this host and can be attached. `handler` runs from the
// event loop. Destroying the result cancels the call.
[[nodiscard]] std::shared_ptr<void> probe_unit(asio::io_context& io_context, const Config& config,
                                               const std::string& unit,
                                               std::function<void(UnitProbe)> handler);

}  // namespace tocsin
