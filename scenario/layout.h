#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "scenario/options.h"

namespace tocsin::scenario {

enum class Role : std::uint8_t { Vulnerable, Patched, Hostile };

struct PlannedHost {
  std::size_t site = 0;
  Role role = Role::Vulnerable;
  bool is_detecting = false;  // A worm probe crashes its service instead of infecting it.
  // Once hostile, the host uses behaviours[behaviour_index % behaviours.size()].
  std::size_t behaviour_index = 0;
  bool is_windows = false;  // Only a drill sets it.
};

// Invariants: hosts are ordered by site, no site is empty, and both origins are vulnerable and
// detecting. Site sizes follow Zipf's law, so site 0 is the largest.
struct FleetLayout {
  std::vector<PlannedHost> hosts;
  std::size_t site_count = 0;
  // Catches the first trigger. It is in the worst-connected site: the smallest one that is not
  // fully patched, which is also a site where hostile hosts cluster.
  std::size_t origin = 0;
  std::size_t second_origin = 0;  // Catches the second bug. Differs from `origin` if possible.
  std::vector<std::size_t> initially_infected;

  [[nodiscard]] std::vector<std::size_t> list_hosts(Role role) const;
};

// The result depends only on `options`. Fails if they contradict each other.
[[nodiscard]] Result<FleetLayout> plan_fleet(const ScenarioOptions& options);
// The same with given site sizes, which are positive and sum to options.host_count.
[[nodiscard]] Result<FleetLayout> plan_fleet(const ScenarioOptions& options,
                                             const std::vector<std::size_t>& site_sizes);

// Returns share * total_count, rounded to the nearest integer.
[[nodiscard]] std::size_t apply_share(double share, std::size_t total_count);
[[nodiscard]] std::string_view to_string(Role role);

}  // namespace tocsin::scenario
