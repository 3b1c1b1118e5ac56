#include "platform/linux/cpu_usage.h"

#include <sstream>

namespace tocsin {

CpuTicks parse_cpu_ticks(const std::string& statistics, const cpu_set_t& own_cores,
                         bool outranks_niced_tasks) {
  CpuTicks ticks;
  std::istringstream lines(statistics);
  std::string line;
  std::getline(lines, line);  // The sum of all cores.
  while (std::getline(lines, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    std::size_t core_index = 0;
    std::int64_t niced = 0;
    std::int64_t idle = 0;
    std::int64_t total = 0;
    fields >> core_index;
    // proc_stat(5): user, nice, system, idle, iowait, irq, softirq and steal.
    for (std::int64_t index = 0, count = 0; index < 8 && fields >> count; ++index) {
      total += count;
      niced += index == 1 ? count : 0;
      idle += index == 3 || index == 4 ? count : 0;
    }
    if (!CPU_ISSET(core_index, &own_cores)) {
      ticks.other_busy += total - idle;
      continue;
    }
    ticks.own_total += total;
    ticks.own_busy += total - idle - (outranks_niced_tasks ? niced : 0);
  }
  return ticks;
}

// The kernel counts runnable tasks only for the machine. Each other busy core is taken to have two.
bool CpuLoad::is_saturated() const {
  if (!recent_ticks || recent_ticks->own_total <= 0) return runnable_count > 2 * core_count;
  const std::int64_t other_count =
      (recent_ticks->other_busy * own_core_count + recent_ticks->own_total / 2) /
      recent_ticks->own_total;
  return 2 * recent_ticks->own_busy > recent_ticks->own_total &&
         runnable_count > 2 * (own_core_count + other_count);
}

}  // namespace tocsin
