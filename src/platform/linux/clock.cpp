#include "platform/clock.h"

#include <ctime>

namespace tocsin {

TimePoint get_current_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace tocsin
