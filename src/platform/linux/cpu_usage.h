#pragma once

#include <sched.h>

#include <cstdint>
#include <optional>
#include <string>

namespace tocsin {

// Clock ticks of /proc/stat, summed for the cores in a set and for the others.
struct CpuTicks {
  std::int64_t own_total = 0;
  std::int64_t own_busy = 0;  // Without the time of tasks that yield to the caller.
  std::int64_t other_busy = 0;

  [[nodiscard]] CpuTicks operator-(const CpuTicks& earlier) const {
    return {own_total - earlier.own_total, own_busy - earlier.own_busy,
            other_busy - earlier.other_busy};
  }
};

// With outranks_niced_tasks, tasks with a positive nice value keep no own core busy.
[[nodiscard]] CpuTicks parse_cpu_ticks(const std::string& statistics, const cpu_set_t& own_cores,
                                       bool outranks_niced_tasks);

struct CpuLoad {
  std::int64_t runnable_count = 0;  // Of the machine.
  std::int64_t core_count = 0;
  std::int64_t own_core_count = 0;
  std::optional<CpuTicks> recent_ticks;

  [[nodiscard]] bool is_saturated() const;
};

}  // namespace tocsin
