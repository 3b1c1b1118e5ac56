#include "platform/system_load.h"

#include <sched.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "platform/files.h"

namespace tocsin {

bool is_cpu_saturated() {
  // The format is "0.10 0.20 0.30 RUNNABLE/TOTAL LAST_PID".
  std::istringstream fields(read_file("/proc/loadavg").value_or(""));
  std::string average;
  unsigned runnable_count = 0;
  fields >> average >> average >> average >> runnable_count;
  return runnable_count > 2 * std::thread::hardware_concurrency();
}

std::size_t count_usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0) return CPU_COUNT(&cores);
  return std::max(std::thread::hardware_concurrency(), 1U);
}

}  // namespace tocsin
