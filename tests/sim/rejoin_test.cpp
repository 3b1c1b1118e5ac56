// P3 and P4.
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

using Rejoin = FleetFixture;

bool is_first_host(HostIndex host) { return host == 0; }
bool is_in_first_site(HostIndex host) { return host < 30; }
std::vector<HostSpec> make_hosts() { return make_sites({30, 20, 60, 40}); }

TEST_P(Rejoin, crashed_host_catches_up_before_it_serves) {
  for (const std::size_t host_count : {2, 3, 10, 100}) {
    start_fleet(make_sites({host_count}));
    get_host(0).cut_power();
    get_host(1).send_trigger({});
    fleet_->run_for(100ms + random_.draw_index(5000) * 1ms);
    get_host(0).start_agent();
    EXPECT_TRUE(wait_until_rejoined(is_first_host, 1s)) << "host_count=" << host_count;
  }
}

TEST_P(Rejoin, host_with_an_empty_disk_catches_up_among_liars) {
  start_fleet(make_hosts());
  get_host(1).send_trigger({});
  ASSERT_TRUE(wait_until_protected());
  turn_hostile(GetParam() % 2 == 0 ? "mixed" : "lie,silent");
  get_host(0).kill_agent();
  get_host(0).erase_disk();
  fleet_->run_for(1s);
  get_host(0).start_agent();
  EXPECT_TRUE(wait_until_rejoined(is_first_host, 3s));
}

TEST_P(Rejoin, paused_host_catches_up_before_it_serves) {
  start_fleet(make_hosts());
  const Duration duration = 3s + random_.draw_index(12) * 1s;
  get_host(0).pause_host(duration);
  get_host(1).send_trigger({});
  fleet_->run_for(duration);
  EXPECT_FALSE(get_host(0).is_serving());
  EXPECT_TRUE(wait_until_rejoined(is_first_host, 1s));
}

TEST_P(Rejoin, site_serves_within_a_second_of_the_heal) {
  start_fleet(make_hosts());
  const Duration duration = 3s + random_.draw_index(15'000) * 1ms;
  isolate_hosts(is_in_first_site, duration);
  get_host(100).send_trigger({});
  fleet_->run_for(duration);
  EXPECT_TRUE(wait_until_rejoined(is_in_first_site, 1s));
}

TEST_P(Rejoin, site_with_liars_serves_within_three_seconds_of_the_heal) {
  start_fleet(make_hosts());
  turn_hostile("lie,silent,withhold", [](HostIndex host) { return host != 100; });
  isolate_hosts(is_in_first_site, 5s);
  get_host(100).send_trigger({});
  fleet_->run_for(5s);
  EXPECT_TRUE(wait_until_rejoined(is_in_first_site, 3s));
}

TEST_P(Rejoin, flapping_site_reopens_after_every_heal) {
  start_fleet(make_hosts());
  for (int cycle = 0; cycle < 4; ++cycle) {
    isolate_hosts(is_in_first_site, 4s);
    fleet_->run_for(4s);
    EXPECT_EQ(count_serving(is_in_first_site), 0);
    EXPECT_TRUE(wait_until_serving(1s));
  }
}

TEST_P(Rejoin, alert_raised_on_the_small_side_reaches_the_large_side) {
  start_fleet(make_hosts());
  isolate_hosts(is_in_first_site, 8s);
  fleet_->run_for(4s);
  get_host(0).send_trigger({});
  fleet_->run_for(4s);
  EXPECT_EQ(fleet_->count_hosts([](const SimulatedHost& host) { return host.has_filter(); }), 30);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Rejoin, halves_merge_after_a_long_partition) {
  start_fleet(make_sites({5, 5}));
  isolate_hosts([](HostIndex host) { return host < 5; }, 30min);
  get_host(0).send_trigger({});
  fleet_->run_for(30min);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Rejoin, origin_that_crashes_after_saving_spreads_its_alert) {
  start_fleet(make_hosts());
  isolate_hosts(is_first_host, 20s);
  fleet_->run_for(15s);
  get_host(0).send_trigger({});
  fleet_->run_for(40ms);
  get_host(0).cut_power();
  fleet_->run_for(5s);
  ASSERT_FALSE(get_host(1).has_filter());
  get_host(0).start_agent();
  EXPECT_TRUE(wait_until_rejoined(is_first_host, 1s));
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Rejoin, relays_offer_an_alert_whose_origin_is_gone) {
  auto hosts = make_hosts();
  for (std::size_t index = 2; index < hosts.size(); ++index) hosts[index].build = Build::Absent;
  start_fleet(hosts);
  get_host(0).kill_agent();
  get_host(1).send_trigger({});
  fleet_->run_for(1s);
  get_host(1).kill_agent();
  get_host(0).start_agent();
  EXPECT_TRUE(wait_until_rejoined(is_first_host, 1s));
}

TEST_P(Rejoin, rollback_checks_the_alert_that_the_patched_build_refuted) {
  auto hosts = make_sites({10});
  hosts[0].build = Build::Patched;
  start_fleet(hosts);
  get_host(1).send_trigger({});
  fleet_->run_for(3s);
  get_host(0).set_build(Build::Vulnerable);
  EXPECT_TRUE(wait_until_rejoined(is_first_host, 1s));
}

TEST_P(Rejoin, catch_up_cost_follows_the_difference) {
  create_fleet(make_sites({1, 4}));
  for (SimulatedHost& host : fleet_->get_hosts()) {
    for (std::uint32_t bug = host.get_index() == 0 ? 3 : 0; bug < 10'000; ++bug) {
      host.store_proof({bug, host.get_index()});
    }
  }
  fleet_->start_agents(0s);
  EXPECT_TRUE(wait_until_serving(1s));
  EXPECT_EQ(get_host(0).get_last_opening_filter_count(), 10'000);
  EXPECT_EQ(get_host(0).get_valid_check_count(), 3);
  // A full list from each peer would be 5 MB.
  EXPECT_LT(fleet_->get_world().get_uplink(1).wan_byte_count, 100'000);
}

TEST_P(Rejoin, empty_disk_receives_more_alerts_than_any_queue_holds) {
  create_fleet(make_sites({3}));
  for (std::uint32_t bug = 0; bug < 300; ++bug) {
    for (const HostIndex host : {1, 2}) get_host(host).store_proof({bug});
  }
  fleet_->start_agents(0s);
  EXPECT_TRUE(wait_until_serving(10s));
  EXPECT_EQ(get_host(0).get_last_opening_filter_count(), 300);
}

INSTANTIATE_TEST_SUITE_P(Seed, Rejoin, list_seeds());

}  // namespace
}  // namespace tocsin::sim
