#pragma once

#include <set>
#include <vector>

#include "platform/windows/win32.h"

namespace tocsin {

using PortRange = std::pair<std::uint16_t, std::uint16_t>;  // Both ends are included.
// Returns the complement of `ports`.
[[nodiscard]] std::vector<PortRange> list_blocked_ranges(const std::set<std::uint16_t>& ports);

// Blocks all traffic of an AppContainer package, except that to `ports` on loopback, until the
// result is destroyed or this process ends. Windows Firewall's own block has exceptions, and ends
// if the firewall is disabled. Needs an administrator's rights.
[[nodiscard]] Result<std::shared_ptr<void>> block_package_traffic(
    PSID package_sid, const std::set<std::uint16_t>& ports);

}  // namespace tocsin
