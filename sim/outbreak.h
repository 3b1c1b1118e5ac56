#pragma once

#include <nlohmann/json_fwd.hpp>

#include "scenario/options.h"
#include "sim/service_model.h"
#include "sim/world.h"

namespace tocsin::sim {

struct OutbreakOptions {
  scenario::ScenarioOptions scenario;
  WorldSettings world;   // Its seed and is_flooding_enabled are taken from `scenario`.
  double scan_load = 0;  // Applies from the release of the worm.
  bool has_equal_sites = false;
  std::vector<std::size_t> site_machine_counts;  // Empty divides the machines equally.
  // The honest hosts of this site lose power, power_cut_delay after the first trigger.
  std::optional<std::size_t> power_cut_site;
  Duration power_cut_delay = std::chrono::milliseconds(50);
  Duration power_cut_duration = std::chrono::seconds(5);
  std::size_t session_bytes = kDefaultSessionBytes;
  // Sets scenario.initial_infected_count to the infections before the first probe of a detecting
  // host.
  bool uses_natural_detection = false;
  // The run lasts at least this long after the first trigger, and until every honest host is
  // protected or `timeout` has passed.
  Duration min_duration{};
  Duration timeout = std::chrono::seconds(30);
  // Larger fleets use World::set_batching outside the reported interval.
  std::size_t max_exact_host_count = 4000;
};

// Starts a simulated fleet, waits until it serves, releases the worm, and returns the drill's JSON
// report with the simulator's additional keys (docs/drill.md).
[[nodiscard]] Result<nlohmann::json> simulate_outbreak(OutbreakOptions options);

}  // namespace tocsin::sim
