#include "platform/clock.h"

#include <ctime>

namespace tocsin {

TimePoint get_current_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

std::int64_t get_unix_time_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace tocsin
