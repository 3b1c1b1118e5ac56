#pragma once

#include "sandbox/windows/broker/broker_protocol.h"

namespace tocsin {

// Blocks the package's traffic and creates its desktop. Both need an administrator's rights.
[[nodiscard]] Result<ContainerResources> create_container_resources(
    const std::string& account_sid, const std::string& package_name,
    const std::set<std::uint16_t>& ports);

}  // namespace tocsin
