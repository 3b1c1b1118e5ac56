#pragma once

#include <vector>

#include "scenario/layout.h"
#include "scenario/seeded_random.h"

// The synthetic worm as data: who would probe whom, and when. Times count from its release.
namespace tocsin::scenario {

struct Probe {
  Duration time{};
  std::size_t source = 0;
  std::size_t target = 0;
};

// An endless Poisson sequence of candidate probes between uniformly random hosts. The caller sends
// a probe only if its source is infected, so runs with and without flooding share one sequence.
// At the release the infected count grows by ln(2) per doubling_time, however large it is.
// Probes of detecting hosts are left out before detection_delay, so that the origin is the first.
class ProbeSchedule {
 public:
  // Both arguments must outlive the schedule.
  ProbeSchedule(const ScenarioOptions& options, const FleetLayout& layout);
  [[nodiscard]] Probe draw_next_probe();

 private:
  const ScenarioOptions& options_;
  const FleetLayout& layout_;
  SeededRandom random_;
  double probes_per_second_;
  Duration time_{};
};

// A trigger that crashes an unprotected target, whatever the worm does.
struct PlannedTrigger {
  Duration time{};
  std::size_t target = 0;
  std::size_t bug_index = 0;  // 0, or 1 for the second bug.
};

// Returns one trigger for each variant and one for the second bug, ordered by time. The first go
// to the origin and to detector_count - 1 other hosts, all at detection_delay.
[[nodiscard]] std::vector<PlannedTrigger> plan_triggers(const ScenarioOptions& options,
                                                        const FleetLayout& layout);

}  // namespace tocsin::scenario
