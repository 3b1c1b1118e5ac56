#pragma once

#include <string>

#include "adoption/linux/adoption.h"

// Units whose drop-in file starts them through `tocsin exec`.
namespace tocsin {

[[nodiscard]] bool is_wrapped_unit(const std::string& unit_name);
// Removes the unit's table and drop-in file, and restarts it on its own ports. The guard keeps its
// drop-in file.
[[nodiscard]] Result<> unwrap_unit(const std::string& unit_name, const AdoptionContext& context);

// Returns the unit whose main process is the process, its tracer or the tracer's proxy, or "".
[[nodiscard]] std::string find_supervised_unit(int process_id);
// Like `systemctl restart`, but earlier starts do not count against the unit's start rate limit.
[[nodiscard]] Result<> restart_unit(const std::string& unit_name);

}  // namespace tocsin
