#pragma once

#include <string>

#include "platform/files.h"

// The drop-in file of a unit in enforce mode. Changing it leaves the unit running. Both functions
// are idempotent, and ignore a unit that is no service.
namespace tocsin {

// Makes systemd restart the unit after every crash, because an execution filter ends the process
// that it stops. A unit with Type=oneshot keeps its own policy.
// Keeps the unit in cgroup_directory, because the gate and the filters follow that path.
// With a gate_marker_directory the file survives a reboot, and the unit starts only while that
// directory has a file with its name.
[[nodiscard]] Result<> write_unit_drop_in(const std::string& unit, const Path& cgroup_directory,
                                          const Path& gate_marker_directory);
[[nodiscard]] Result<> remove_unit_drop_in(const std::string& unit);

}  // namespace tocsin
