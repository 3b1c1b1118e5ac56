#pragma once

#include <string_view>

namespace tocsin {

// The `stop_reason` in the status of an attached service that may listen, and has no build yet.
inline constexpr std::string_view kUnrecordedStopReason = "its build is not recorded yet";

}  // namespace tocsin
