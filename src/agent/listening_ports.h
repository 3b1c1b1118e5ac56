#pragma once

#include <optional>
#include <set>

#include "common/endpoint.h"

namespace tocsin {

inline constexpr std::uint16_t kDefaultConsolePort = 17480;

using PortSet = std::set<std::pair<Protocol, std::uint16_t>>;

// The ports on which anything listens in the caller's network namespace, apart from those of UDP
// clients. Needs no privilege. Null if the system cannot tell.
[[nodiscard]] std::optional<PortSet> list_listening_ports();

}  // namespace tocsin
