// P4 and P8 for sites that return while forgers keep every witness's relayed log different.
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

class HealAmongForgers : public FleetFixture {
 protected:
  void expect_sites_to_rejoin(std::string_view behaviour_names) {
    // Zipf's law, as in a drill. Each witness of the first site has a small reply budget.
    std::vector<std::size_t> site_sizes;
    for (std::size_t rank = 1; rank <= 30; ++rank) site_sizes.push_back(1 + 30 / rank);
    const std::vector<HostSpec> hosts = make_sites(site_sizes);
    const auto is_cut_off = [&](HostIndex host) {
      return hosts[host].site_index >= 3 && hosts[host].site_index < 9;
    };
    settings_.network.wan_loss = 0.05;
    settings_.costs.check_padding = 60ms;
    start_fleet(hosts);
    turn_hostile(behaviour_names);
    fleet_->run_for(2s);
    fleet_->cut_links(14s, [&](HostIndex source, HostIndex destination) {
      return (is_cut_off(source) || is_cut_off(destination)) &&
             hosts[source].site_index != hosts[destination].site_index;
    });
    fleet_->run_for(1s);
    get_host(0).send_trigger({});
    fleet_->run_for(13s);
    EXPECT_EQ(count_serving(is_cut_off), 0);
    EXPECT_TRUE(wait_until_rejoined(is_cut_off, 3s));
  }
};

TEST_P(HealAmongForgers, sites_serve_within_three_seconds_among_mixed_behaviours) {
  expect_sites_to_rejoin("mixed");
}

TEST_P(HealAmongForgers, sites_serve_within_three_seconds_among_few_forgers_of_other_builds) {
  expect_sites_to_rejoin("forge-relayed,silent,silent,withhold,withhold,withhold,lie");
}

// Open bugs, which tests/system/test_open_lease_bugs.py runs.

TEST_P(HealAmongForgers, DISABLED_sites_serve_within_three_seconds_among_stalled_alerts) {
  expect_sites_to_rejoin("stall-alert");
}

TEST_P(HealAmongForgers, DISABLED_closed_fleet_serves_within_ten_seconds_among_stalled_alerts) {
  start_fleet(make_sites({100, 100, 100}));
  turn_hosts_hostile(90, "stall-alert", [](HostIndex host) { return host > 1; });
  fleet_->cut_links(6s, [](HostIndex source, HostIndex destination) {
    return source / 100 != destination / 100;
  });
  fleet_->run_for(6s);
  EXPECT_TRUE(wait_until_serving(10s));
}

INSTANTIATE_TEST_SUITE_P(Seed, HealAmongForgers, list_seeds(1));

}  // namespace
}  // namespace tocsin::sim
