#pragma once

#include <chrono>
#include <string_view>

#include "common/result.h"

namespace tocsin {

using Duration = std::chrono::nanoseconds;

// A monotonic clock that counts suspended time and is common to all processes of one machine.
// It has no now(): state machines receive the time, and platform/clock.h reads it.
struct BootClock {
  using duration = Duration;
};
using TimePoint = std::chrono::time_point<BootClock, Duration>;

// Parses a non-negative number with a unit: us, ms, s, m, h or d ("250ms", "1.5s"). The limit is
// 3650 days.
[[nodiscard]] Result<Duration> parse_duration(std::string_view text);

[[nodiscard]] inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace tocsin
