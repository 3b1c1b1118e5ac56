// P4 and P8 for hosts that restart while the fleet's relays hold many forgeries.
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

using RestartAmongForgers = FleetFixture;

TEST_P(RestartAmongForgers, hosts_serve_with_the_filter_within_seconds) {
  const auto is_restarted = [](HostIndex host) { return host % 10 == 5; };
  settings_.costs.check_padding = 5ms;
  start_fleet(make_sites({150, 100, 50}));
  turn_hostile("mixed", [&](HostIndex host) { return host > 1 && !is_restarted(host); });
  fleet_->run_for(2s);
  for (HostIndex host = 5; host < 300; host += 10) get_host(host).cut_power();
  get_host(0).send_trigger({});
  fleet_->run_for(4s);
  for (HostIndex host = 5; host < 300; host += 10) get_host(host).start_agent();
  fleet_->run_for(1ms);
  EXPECT_TRUE(wait_until_rejoined(is_restarted, 4s));
}

INSTANTIATE_TEST_SUITE_P(Seed, RestartAmongForgers, list_seeds(1));

}  // namespace
}  // namespace tocsin::sim
