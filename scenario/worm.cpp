#include "scenario/worm.h"

#include <algorithm>
#include <numbers>

namespace tocsin::scenario {
namespace {

// These bound the probe rate when almost no host can be infected or doubling_time is near zero.
constexpr double kMinSusceptibleShare = 0.01;
constexpr double kMinDoublingSeconds = 0.1;

double compute_probes_per_second(const ScenarioOptions& options, const FleetLayout& layout) {
  const auto host_count = static_cast<double>(layout.hosts.size());
  const auto susceptible_count = static_cast<double>(std::count_if(
                                     layout.hosts.begin(), layout.hosts.end(),
                                     [](const PlannedHost& host) {
                                       return host.role == Role::Vulnerable && !host.is_detecting;
                                     })) -
                                 static_cast<double>(layout.initially_infected.size());
  const double doubling_seconds = std::chrono::duration<double>(options.doubling_time).count();
  return host_count * std::numbers::ln2 / std::max(doubling_seconds, kMinDoublingSeconds) /
         std::max(susceptible_count / host_count, kMinSusceptibleShare);
}

}  // namespace

ProbeSchedule::ProbeSchedule(const ScenarioOptions& options, const FleetLayout& layout)
    : options_(options),
      layout_(layout),
      random_(options.seed, "probes"),
      probes_per_second_(compute_probes_per_second(options, layout)) {}

Probe ProbeSchedule::draw_next_probe() {
  for (;;) {
    time_ += std::chrono::ceil<Duration>(
        std::chrono::duration<double>(random_.draw_exponential(probes_per_second_)));
    const Probe probe{time_, random_.draw_index(layout_.hosts.size()),
                      random_.draw_index(layout_.hosts.size())};
    if (time_ > options_.detection_delay || !layout_.hosts[probe.target].is_detecting) {
      return probe;
    }
  }
}

std::vector<PlannedTrigger> plan_triggers(const ScenarioOptions& options,
                                          const FleetLayout& layout) {
  SeededRandom random(options.seed, "triggers");
  std::vector<std::size_t> targets = layout.list_hosts(Role::Vulnerable);
  for (const std::size_t host : layout.initially_infected) {
    std::erase(targets, host);
  }
  const Duration interval = options.variant_period / static_cast<int>(options.variant_count);
  std::vector<PlannedTrigger> triggers{{options.detection_delay, layout.origin}};
  if (options.detector_count > 1) {
    std::vector<std::size_t> candidates = targets;
    std::erase(candidates, layout.origin);
    for (const std::size_t host : random.draw_sample(candidates, options.detector_count - 1))
      triggers.push_back({options.detection_delay, host});
  }
  while (triggers.size() < options.variant_count) {
    triggers.push_back(
        {triggers.back().time + interval, targets[random.draw_index(targets.size())]});
  }
  if (options.second_bug_delay) {
    const Duration time = options.detection_delay + *options.second_bug_delay;
    const auto later =
        std::find_if(triggers.begin(), triggers.end(),
                     [time](const PlannedTrigger& other) { return other.time > time; });
    triggers.insert(later, {time, layout.second_origin, 1});
  }
  return triggers;
}

}  // namespace tocsin::scenario
