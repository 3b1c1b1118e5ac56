#include "platform/system_load.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <mutex>
#include <sstream>
#include <thread>

#include "platform/clock.h"
#include "platform/files.h"
#include "platform/linux/cpu_usage.h"

namespace tocsin {
namespace {

constexpr Duration kMinSampleInterval = std::chrono::milliseconds(100);
constexpr Duration kMaxSampleInterval = std::chrono::seconds(2);

// The ticks between the last two samples, if those are recent.
std::optional<CpuTicks> sample_cpu_ticks() {
  static std::mutex mutex;
  static TimePoint sample_time;
  static CpuTicks total_ticks;
  static std::optional<CpuTicks> recent_ticks;
  const std::scoped_lock lock(mutex);
  const TimePoint current_time = get_current_time();
  cpu_set_t cores;
  if (current_time < sample_time + kMinSampleInterval ||
      sched_getaffinity(0, sizeof cores, &cores) != 0)
    return recent_ticks;
  const CpuTicks ticks = parse_cpu_ticks(read_file("/proc/stat").value_or(""), cores,
                                         getpriority(PRIO_PROCESS, 0) <= 0);
  recent_ticks.reset();
  if (current_time < sample_time + kMaxSampleInterval) recent_ticks = ticks - total_ticks;
  sample_time = current_time;
  total_ticks = ticks;
  return recent_ticks;
}

}  // namespace

bool is_cpu_saturated() {
  // The format is "0.10 0.20 0.30 RUNNABLE/TOTAL LAST_PID".
  std::istringstream fields(read_file("/proc/loadavg").value_or(""));
  std::string average;
  CpuLoad load{.core_count = std::thread::hardware_concurrency(),
               .own_core_count = static_cast<std::int64_t>(count_usable_cores())};
  fields >> average >> average >> average >> load.runnable_count;
  if (load.runnable_count <= 2 * load.own_core_count) return false;
  load.recent_ticks = sample_cpu_ticks();
  return load.is_saturated();
}

std::size_t count_usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0) return CPU_COUNT(&cores);
  return std::max(std::thread::hardware_concurrency(), 1U);
}

}  // namespace tocsin
