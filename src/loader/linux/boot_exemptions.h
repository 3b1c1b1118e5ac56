#pragma once

#include <optional>

#include "loader/linux/record_directory.h"

// After a boot the exempt networks of a service without alerts are served before any agent runs, so
// that a broken one locks no operator out.
namespace tocsin {

// Returns what the service's guard has last published, or nothing until it serves.
[[nodiscard]] std::optional<loader_wire::BootExemptions> read_boot_exemptions(
    const Path& pin_directory, ServiceId service_id);
// For a service that has just been attached, and has no guard yet.
void restore_boot_exemptions(const Path& pin_directory, ServiceId service_id,
                             const loader_wire::BootExemptions& exemptions);

}  // namespace tocsin
