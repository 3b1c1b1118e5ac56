#pragma once

#include <string_view>

namespace tocsin {

// The `stop_reason` in the status of an attached service that may listen, and has no build yet.
inline constexpr std::string_view kUnrecordedStopReason = "its build is not recorded yet";
inline constexpr std::string_view kNoProcessStopReason = "the service has no process";
// The last report of an observer that exits to close the files of a stopped service.
inline constexpr std::string_view kReleasedStopReason = "the files of its build are released";

}  // namespace tocsin
