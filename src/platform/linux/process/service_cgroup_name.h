#pragma once

#include <string_view>

namespace tocsin {

// Starts the name of the cgroup in which an agent runs a service on the kernel path.
inline constexpr std::string_view kServiceCgroupPrefix = "tocsin-service-";

}  // namespace tocsin
