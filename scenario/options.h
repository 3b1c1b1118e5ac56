#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "common/time.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

// What the drill and the simulator share: options, fleet layout, worm and summary.
namespace tocsin::scenario {

// add_scenario_options describes each member.
struct ScenarioOptions {
  std::size_t host_count = 48;
  std::size_t site_count = 0;  // Zero selects one site per 12 hosts, and at most 8.
  std::uint64_t seed = 1;
  double hostile_share = 0;
  std::string behaviours = "mixed";
  double patched_share = 0;
  std::optional<std::size_t> patched_site;
  std::size_t origin_site_host_count = 0;  // Zero leaves the site sizes to Zipf's law.
  std::size_t origin_site_hostile_count = 0;

  std::size_t initial_infected_count = 1;
  double detecting_share = 0.25;
  Duration doubling_time = std::chrono::seconds(8);
  Duration detection_delay = std::chrono::seconds(2);
  std::size_t detector_count = 1;
  std::size_t variant_count = 1;
  Duration variant_period = std::chrono::seconds(1);
  std::optional<Duration> second_bug_delay;

  bool is_flooding_disabled = false;
  bool is_json = false;

  // Each detector catches a variant of its own.
  [[nodiscard]] std::size_t count_variants() const {
    return std::max(variant_count, detector_count);
  }
  // A scenario that asks for no attack on the overlay is quiet: infected hosts only withhold.
  [[nodiscard]] std::string get_behaviours() const {
    const bool is_quiet = hostile_share == 0 && origin_site_hostile_count == 0 &&
                          initial_infected_count <= 1 && behaviours == "mixed";
    return is_quiet ? "withhold" : behaviours;
  }
};

// Each site's link to the others. add_wan_options describes each member.
struct WanOptions {
  std::optional<double> rate_mbit;
  std::optional<Duration> round_trip;
  double loss_share = 0;
  double scan_load = 0;

  [[nodiscard]] double get_rate_mbit() const {
    return rate_mbit.value_or(scan_load > 0 ? 60 : 10'000);
  }
  bool operator==(const WanOptions&) const = default;
};

void add_wan_options(CLI::App& parser, WanOptions& options);
void add_scenario_options(CLI::App& parser, ScenarioOptions& options);

// Adds an option whose value is in 0..1.
void add_share_option(CLI::App& parser, const std::string& name, double& value,
                      const std::string& description);
// Adds an option whose value has a unit, such as 250ms.
CLI::Option* add_duration_option(CLI::App& parser, const std::string& name, Duration& value,
                                 const std::string& description);
CLI::Option* add_duration_option(CLI::App& parser, const std::string& name,
                                 std::optional<Duration>& value, const std::string& description);

}  // namespace tocsin::scenario
