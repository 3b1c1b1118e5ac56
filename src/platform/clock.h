#pragma once

#include <cstdint>

#include "common/time.h"

namespace tocsin {

[[nodiscard]] TimePoint get_current_time();

// Wall-clock time, for records and display only: it can be wrong or step in either direction.
[[nodiscard]] inline std::int64_t get_unix_time_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}
[[nodiscard]] inline std::int64_t get_unix_time_ms() { return get_unix_time_ns() / 1'000'000; }

}  // namespace tocsin
