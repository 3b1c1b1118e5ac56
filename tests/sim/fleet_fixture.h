#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <numeric>

#include "scenario/seeded_random.h"
#include "sim/simulated_fleet.h"

namespace tocsin::sim {

using namespace std::chrono_literals;
using overlay::Counters;

inline std::uint64_t read_environment_integer(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// Each test runs once per seed. TOCSIN_FIRST_SEED and TOCSIN_SEED_COUNT choose other seeds.
inline auto list_seeds(std::uint64_t default_count = 5, std::uint64_t default_first_seed = 0) {
  const std::uint64_t first_seed =
      read_environment_integer("TOCSIN_FIRST_SEED", default_first_seed);
  return testing::Range(first_seed,
                        first_seed + read_environment_integer("TOCSIN_SEED_COUNT", default_count));
}

inline std::vector<HostSpec> make_sites(const std::vector<std::size_t>& sizes) {
  std::vector<HostSpec> hosts;
  for (std::size_t site = 0; site < sizes.size(); ++site) {
    hosts.resize(hosts.size() + sizes[site], {static_cast<std::uint16_t>(site)});
  }
  return hosts;
}

// A simulated fleet on a WAN with an 80 ms round trip. The parameter is the seed.
class FleetFixture : public testing::TestWithParam<std::uint64_t> {
 protected:
  using IndexPredicate = std::function<bool(HostIndex)>;

  void create_fleet(const std::vector<HostSpec>& hosts) {
    fleet_ = std::make_unique<SimulatedFleet>(settings_, hosts);
  }

  void start_fleet(const std::vector<HostSpec>& hosts) {
    create_fleet(hosts);
    fleet_->start_agents(100ms);
    fleet_->run_for(100ms);
    EXPECT_TRUE(wait_until_serving(10s));
    fleet_->run_for(2s + random_.draw_index(1500) * 1ms);
  }

  [[nodiscard]] testing::AssertionResult wait_until_all(
      const SimulatedFleet::HostPredicate& predicate, Duration timeout) {
    if (fleet_->run_until_all(predicate, timeout)) return testing::AssertionSuccess();
    const std::size_t pending_count = fleet_->count_hosts(std::not_fn(predicate));
    const auto excess = fleet_->run_until_all(predicate, 10s);
    return testing::AssertionFailure() << "pending_count=" << pending_count
                                       << " excess_ms=" << to_milliseconds(excess.value_or(-1ms));
  }

  [[nodiscard]] testing::AssertionResult wait_until_serving(Duration timeout) {
    return wait_until_all(&SimulatedHost::is_serving, timeout);
  }

  // P2.
  [[nodiscard]] testing::AssertionResult wait_until_protected(const Exploit& exploit = {},
                                                              Duration timeout = 3s) {
    return wait_until_all(
        [&](const SimulatedHost& host) {
          return !exploit.triggers_build(host.get_build()) ||
                 host.get_protection_time(exploit.bug_index) != kNever;
        },
        timeout);
  }

  // P4: the selected hosts serve within `timeout`, and never without the filter.
  [[nodiscard]] testing::AssertionResult wait_until_rejoined(const IndexPredicate& is_selected,
                                                             Duration timeout) {
    bool was_exposed = false;
    auto result = wait_until_all(
        [&](const SimulatedHost& host) {
          if (!is_selected(host.get_index())) return true;
          was_exposed |= host.get_last_opening_filter_count() == 0 && host.is_serving();
          return host.is_serving();
        },
        timeout);
    return was_exposed ? testing::AssertionFailure() << "a host served without a filter" : result;
  }

  // Turns 30% of the hosts hostile, at random among those that `is_eligible` accepts.
  void turn_hostile(
      std::string_view behaviour_names,
      const IndexPredicate& is_eligible = [](HostIndex host) { return host > 1; }) {
    turn_hosts_hostile(fleet_->get_hosts().size() * 3 / 10, behaviour_names, is_eligible);
  }

  void turn_hosts_hostile(std::size_t hostile_count, std::string_view behaviour_names,
                          const IndexPredicate& is_eligible) {
    const auto behaviours = hostile::parse_behaviours(behaviour_names).value();
    std::vector<HostIndex> hosts(fleet_->get_hosts().size());
    std::iota(hosts.begin(), hosts.end(), 0);
    std::erase_if(hosts, std::not_fn(is_eligible));
    std::size_t rank = 0;
    for (const HostIndex host : random_.draw_sample(hosts, hostile_count)) {
      get_host(host).turn_hostile(behaviours[rank++ % behaviours.size()]);
    }
  }

  void isolate_hosts(const IndexPredicate& is_isolated, Duration duration) {
    fleet_->cut_links(duration, [is_isolated](HostIndex source, HostIndex destination) {
      return is_isolated(source) != is_isolated(destination);
    });
  }

  [[nodiscard]] std::size_t count_serving(const IndexPredicate& is_selected) const {
    return fleet_->count_hosts([&](const SimulatedHost& host) {
      return is_selected(host.get_index()) && host.is_serving();
    });
  }

  SimulatedHost& get_host(HostIndex index) { return fleet_->get_host(index); }

  WorldSettings settings_{.network = {.wan_round_trip = 80ms}, .seed = GetParam()};
  scenario::SeededRandom random_{GetParam(), "test"};
  std::unique_ptr<SimulatedFleet> fleet_;
};

}  // namespace tocsin::sim
