// P1, P2 and P5.
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

class Flooding : public FleetFixture {
 protected:
  // Hosts 0 to 4 form a small site.
  static std::vector<HostSpec> make_hosts() { return make_sites({5, 70, 45, 30}); }

  static std::vector<HostSpec> make_mixed_hosts(std::vector<HostSpec> hosts, Build other_build,
                                                std::size_t vulnerable_stride) {
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      if (index % vulnerable_stride != 0) hosts[index].build = other_build;
    }
    return hosts;
  }

  void send_variants() {
    for (std::uint32_t variant = 0; variant < 2000; ++variant) {
      SimulatedHost& host = get_host(random_.draw_index(fleet_->get_hosts().size()));
      if (host.is_honest()) host.send_trigger({.variant_index = variant});
      if (variant % 10 == 0) fleet_->run_for(1ms);
    }
  }
};

TEST_P(Flooding, protects_every_host_despite_hostile_peers_and_loss) {
  settings_.network.wan_loss = 0.05;
  settings_.costs.check_padding = 48ms;
  start_fleet(make_hosts());
  for (const HostIndex host : {2, 3, 4}) get_host(host).turn_hostile(hostile::Behaviour::Forge);
  turn_hostile("mixed", [](HostIndex host) { return host > 4; });
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
  EXPECT_EQ(fleet_->count_muted_honest_hosts(), 0);
}

TEST_P(Flooding, protects_every_host_when_forgeries_hang) {
  start_fleet(make_hosts());
  turn_hostile("forge-hanging");
  fleet_->run_for(random_.draw_index(300) * 1ms);
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Flooding, protects_every_host_when_forgers_collude) {
  start_fleet(make_hosts());
  turn_hostile("collude");
  fleet_->run_for(random_.draw_index(300) * 1ms);
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Flooding, forgeries_travel_one_hop_and_cost_a_bounded_number_of_checks) {
  start_fleet(make_sites({30, 30}));
  turn_hostile("forge,reconnect,forge-hanging");
  fleet_->run_for(20s);
  EXPECT_EQ(fleet_->count_hosts([](const SimulatedHost& host) { return host.has_filter(); }), 0);
  EXPECT_EQ(fleet_->count_muted_honest_hosts(), 0);
  EXPECT_EQ(fleet_->sum_counter(&Counters::relayed_alert_count), 0);
  // One check for each of the 18 forgers, and then one per 4 s.
  EXPECT_GT(get_host(0).get_status().counters.check_count, 0);
  EXPECT_LE(get_host(0).get_status().counters.check_count, 18 + 4 + 5);
}

TEST_P(Flooding, variants_cost_at_most_three_checks) {
  start_fleet(make_hosts());
  turn_hostile("mixed");
  send_variants();
  EXPECT_TRUE(wait_until_protected());
  fleet_->run_for(2s);
  EXPECT_LE(fleet_->get_max_valid_check_count(), 3);
}

TEST_P(Flooding, variants_cost_at_most_three_checks_on_mixed_builds) {
  auto hosts = make_hosts();
  for (std::size_t index = 0; index < hosts.size(); ++index) hosts[index].build = Build(index % 4);
  start_fleet(hosts);
  send_variants();
  EXPECT_TRUE(wait_until_protected());
  fleet_->run_for(10s);
  EXPECT_LE(fleet_->get_max_valid_check_count(), 3);
}

TEST_P(Flooding, second_bug_arrives_during_variants_and_sustained_forgeries) {
  start_fleet(make_hosts());
  turn_hostile("mixed");
  fleet_->run_for(2s);
  send_variants();
  get_host(1).send_trigger({.bug_index = 1});
  EXPECT_TRUE(wait_until_protected({.bug_index = 1}));
}

TEST_P(Flooding, protects_an_unpatched_twentieth_without_penalising_relays) {
  start_fleet(make_mixed_hosts(make_sites({100, 60, 40}), Build::Patched, 20));
  turn_hostile("mixed");
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
  EXPECT_EQ(fleet_->count_muted_honest_hosts(), 0);
  EXPECT_FALSE(get_host(1).has_filter());
}

// A refutation throttles without muting, so only penalty_count shows it.
TEST_P(Flooding, honest_fleet_of_mixed_builds_gives_no_penalty) {
  auto hosts = make_sites({100, 60, 40});
  for (std::size_t index = 0; index < hosts.size(); ++index) hosts[index].build = Build(index % 4);
  start_fleet(hosts);
  send_variants();
  EXPECT_TRUE(wait_until_protected());
  fleet_->run_for(10s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::penalty_count), 0);
}

TEST_P(Flooding, alert_crosses_a_site_that_cannot_verify_it) {
  auto hosts = make_sites({40, 60, 40});
  for (std::size_t index = 40; index < 100; ++index) {
    hosts[index].build = index % 2 == 0 ? Build::Patched : Build::Absent;
  }
  start_fleet(hosts);
  fleet_->cut_links(1h, [](HostIndex source, HostIndex destination) {
    return source < 40 && destination >= 100;
  });
  turn_hostile("forge-relayed");
  fleet_->run_for(random_.draw_index(2) * 2s);
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
  EXPECT_EQ(fleet_->count_muted_honest_hosts(), 0);
}

TEST_P(Flooding, other_build_is_protected_after_forgers_spend_its_checks) {
  start_fleet(make_mixed_hosts(make_hosts(), Build::LargerBuffer, 1000));
  turn_hostile("forge");
  fleet_->run_for(2s);
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Flooding, variant_covered_on_one_build_still_reaches_another) {
  auto hosts = make_hosts();
  hosts.back().build = Build::LargerBuffer;
  start_fleet(hosts);
  get_host(10).send_trigger({.variant_index = 1, .is_long = false});
  get_host(0).send_trigger({.variant_index = 2, .is_long = true});
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Flooding, repair_reaches_a_host_whose_site_is_entirely_hostile) {
  settings_.overlay.site_wan_link_count = 8;
  start_fleet(make_sites({45, 105}));
  for (HostIndex host = 1; host < 45; ++host)
    get_host(host).turn_hostile(hostile::Behaviour::Withhold);
  get_host(100).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Flooding, every_alert_is_on_time_after_a_mass_failure) {
  start_fleet(make_hosts());
  for (HostIndex host = 0; host < 150; ++host) {
    if (host % 10 >= 7) get_host(host).cut_power();
  }
  for (std::uint32_t bug = 0; bug < 10; ++bug) {
    get_host(10 * bug).send_trigger({.bug_index = bug});
    EXPECT_TRUE(wait_until_protected({.bug_index = bug}, 500ms));
    fleet_->run_for(1500ms);
  }
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(Flooding, largest_alert_is_fetched_despite_false_offers) {
  start_fleet(make_sites({10, 10}));
  turn_hostile("lie");
  get_host(0).send_trigger({}, kMaxSessionBytes);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Flooding, few_copies_of_a_large_alert_cross_the_wan) {
  start_fleet(make_sites({50, 50}));
  const Uplink& uplink = fleet_->get_world().get_uplink(0);
  const std::uint64_t initial_bytes = uplink.wan_byte_count;
  get_host(0).send_trigger({}, 100'000);
  EXPECT_TRUE(wait_until_protected());
  fleet_->run_for(3s);
  // The sites have about 64 flood links.
  EXPECT_LT(uplink.wan_byte_count - initial_bytes, 40 * 100'000);
}

TEST_P(Flooding, disabled_flooding_keeps_the_lease_and_spreads_nothing) {
  settings_.overlay.is_flooding_enabled = false;
  start_fleet(make_sites({10}));
  get_host(0).send_trigger({});
  fleet_->run_for(10s);
  EXPECT_EQ(fleet_->count_hosts([](const SimulatedHost& host) { return host.has_filter(); }), 1);
  EXPECT_EQ(fleet_->count_hosts(&SimulatedHost::is_serving), 10);
}

INSTANTIATE_TEST_SUITE_P(Seed, Flooding, list_seeds());

}  // namespace
}  // namespace tocsin::sim
