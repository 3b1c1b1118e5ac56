#pragma once

#include <cstdint>
#include <optional>

#include "common/result.h"

namespace tocsin {

// Decides whether the process that connected `socket` may supervise a service. It must run as root,
// as the agent's user or as service_user_id, and must not be traced. Every process of a supervised
// service is traced for its whole life, so an exploited service cannot pass, even by executing the
// real tocsin-supervisor.
[[nodiscard]] Result<> authenticate_supervisor(int socket,
                                               std::optional<std::uint32_t> service_user_id);

// Returns the process ID of the peer's MainProcessProxy, or 0 if it has none.
[[nodiscard]] int find_proxy_id(int socket);

}  // namespace tocsin
