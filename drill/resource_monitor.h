#pragma once

#include "drill/context.h"
#include "drill/machine.h"

namespace tocsin::drill {

// Measures CPU use between the first caught trigger and the last local filter, and peak memory.
class ResourceMonitor {
 public:
  // Construct it before the fleet starts: memory is counted from this moment.
  ResourceMonitor();

  void start_cpu_window();
  // Only the first call after start_cpu_window has an effect.
  void end_cpu_window();
  void sample_memory();
  // Measures the agents' memory and records all the figures.
  void record_usage(DrillContext& context);

 private:
  double initial_available_mib_;
  double minimum_available_mib_;
  std::optional<CpuTimes> window_start_;
  Duration window_start_controller_time_{};
  Json usage_ = Json::object();
};

}  // namespace tocsin::drill
