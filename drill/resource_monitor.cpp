#include "drill/resource_monitor.h"

#include <ctime>

namespace tocsin::drill {
namespace {

// Reading a PSS walks the process's page tables, so only the largest agents are measured.
constexpr std::size_t kPssHostCount = 16;

double read_available_mib() { return read_memory_mib("/proc/meminfo", "MemAvailable"); }

Duration read_own_cpu_time() {
  return std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>>(std::clock());
}

}  // namespace

ResourceMonitor::ResourceMonitor()
    : initial_available_mib_(read_available_mib()),
      minimum_available_mib_(initial_available_mib_) {}

void ResourceMonitor::start_cpu_window() {
  window_start_ = read_cpu_times();
  window_start_controller_time_ = read_own_cpu_time();
}

void ResourceMonitor::end_cpu_window() {
  if (!window_start_) return;
  const CpuTimes start = *std::exchange(window_start_, std::nullopt);
  const CpuTimes end = read_cpu_times();
  const double percent_per_tick = 100 / std::max(1.0, static_cast<double>(end.total - start.total));
  usage_["cpu_steal_percent"] = static_cast<double>(end.steal - start.steal) * percent_per_tick;
  usage_["cpu_busy_percent"] = 100 - static_cast<double>(end.idle - start.idle) * percent_per_tick;
  usage_["controller_cpu_ms"] =
      to_milliseconds(read_own_cpu_time() - window_start_controller_time_);
}

void ResourceMonitor::sample_memory() {
  minimum_available_mib_ = std::min(minimum_available_mib_, read_available_mib());
}

void ResourceMonitor::record_usage(DrillContext& context) {
  std::vector<std::pair<double, int>> agents;  // Peak RSS and process ID.
  for (const std::size_t host : context.list_local_agents()) {
    if (const std::optional<int> process_id = context.fleet.get_process_id(host)) {
      agents.emplace_back(read_memory_mib(fmt::format("/proc/{}/status", *process_id), "VmHWM"),
                          *process_id);
    }
  }
  std::sort(agents.rbegin(), agents.rend());
  agents.resize(std::min(agents.size(), kPssHostCount));

  double max_pss_mib = 0;
  for (const auto& agent : agents) {
    double pss_mib = 0;
    for (const int process_id : list_agent_processes(agent.second)) {
      pss_mib += read_memory_mib(fmt::format("/proc/{}/smaps_rollup", process_id), "Pss");
    }
    max_pss_mib = std::max(max_pss_mib, pss_mib);
  }
  usage_["agent_peak_rss_mib"] = agents.empty() ? 0 : agents.front().first;
  usage_["host_pss_mib"] = max_pss_mib;
  usage_["machine_peak_memory_mib"] = initial_available_mib_ - minimum_available_mib_;
  context.record.add_event("resources_measured", {{"machine", context.plan.options.machine_index},
                                                  {"core_count", count_usable_cores()},
                                                  {"resources", usage_}});
}

}  // namespace tocsin::drill
