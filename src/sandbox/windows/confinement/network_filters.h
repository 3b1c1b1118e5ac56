#pragma once

#include "platform/windows/win32.h"

namespace tocsin {

// Blocks all traffic of an AppContainer package, except that to `port` on loopback, until the
// result is destroyed or this process ends. Windows Firewall's own block has exceptions, and ends
// if the firewall is disabled. Needs an administrator's rights.
[[nodiscard]] Result<std::shared_ptr<void>> block_package_traffic(PSID package_sid,
                                                                  std::uint16_t port);

}  // namespace tocsin
