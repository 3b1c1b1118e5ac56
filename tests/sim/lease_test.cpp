#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

class Lease : public FleetFixture {
 protected:
  void expect_only_isolated_hosts_close(const IndexPredicate& is_isolated) {
    isolate_hosts(is_isolated, 1h);
    EXPECT_TRUE(wait_until_all(
        [&](const SimulatedHost& host) {
          return !is_isolated(host.get_index()) || !host.is_serving();
        },
        3s));
    fleet_->run_for(5s);
    EXPECT_EQ(count_serving(is_isolated), 0);
    EXPECT_EQ(fleet_->count_hosts([&](const SimulatedHost& host) {
      return host.get_status().counters.lease_lapse_count !=
             (is_isolated(host.get_index()) ? 1 : 0);
    }),
              0);
  }
};

TEST_P(Lease, small_fleet_opens_at_once_and_survives_the_loss_of_a_minority) {
  for (std::size_t host_count = 1; host_count <= 10; ++host_count) {
    SCOPED_TRACE(host_count);
    create_fleet(make_sites({host_count}));
    fleet_->start_agents(5ms);
    EXPECT_TRUE(wait_until_serving(200ms));
    for (HostIndex host = 0; host < (host_count - 1) / 2; ++host) {
      host % 2 == 0 ? get_host(host).kill_agent() : get_host(host).cut_power();
    }
    fleet_->run_for(30s);
    EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  }
}

TEST_P(Lease, lone_host_holds) {
  for (const std::size_t host_count : {2, 3, 10, 100}) {
    create_fleet(make_sites({host_count}));
    get_host(0).start_agent();
    fleet_->run_for(30s);
    EXPECT_FALSE(get_host(0).is_serving());
    EXPECT_EQ(get_host(0).get_status().lease_state, overlay::LeaseState::NoQuorum);
    EXPECT_LT(get_host(0).get_status().counters.dial_count, 64 + 30 * 10);
  }
}

TEST_P(Lease, hosts_that_are_not_counted_may_be_absent) {
  auto hosts = make_sites({100, 100});
  for (std::size_t index = 3; index < hosts.size(); ++index) hosts[index].is_counted = false;
  create_fleet(hosts);
  for (const HostIndex host : {0, 1, 2, 150}) get_host(host).start_agent();
  EXPECT_TRUE(wait_until_serving(1s));
  fleet_->run_for(20s);
  get_host(150).send_trigger({});
  EXPECT_TRUE(wait_until_protected({}, 200ms));
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(Lease, cut_off_host_closes) {
  start_fleet(make_sites({60}));
  expect_only_isolated_hosts_close([](HostIndex host) { return host == 0; });
}

TEST_P(Lease, cut_off_site_closes_despite_liars) {
  start_fleet(make_sites({40, 60, 50}));
  for (HostIndex host = 0; host < 12; ++host) get_host(host).turn_hostile(hostile::Behaviour::Lie);
  expect_only_isolated_hosts_close([](HostIndex host) { return host < 40; });
}

TEST_P(Lease, third_of_the_fleet_in_whole_sites_closes) {
  start_fleet(make_sites(std::vector<std::size_t>(12, 25)));
  expect_only_isolated_hosts_close([](HostIndex host) { return host < 100; });
}

TEST_P(Lease, third_of_the_fleet_closes_in_each_of_several_partitions) {
  start_fleet(make_sites(std::vector<std::size_t>(6, 75)));
  const auto is_isolated = [](HostIndex host) { return host < 150; };
  for (int cycle = 0; cycle < 3; ++cycle) {
    isolate_hosts(is_isolated, 4s);
    fleet_->run_for(3s);
    EXPECT_EQ(count_serving(is_isolated), 0) << "cycle=" << cycle;
    fleet_->run_for(4s);
  }
}

TEST_P(Lease, third_of_every_site_closes) {
  start_fleet(make_sites({150, 90, 60}));
  expect_only_isolated_hosts_close([](HostIndex host) { return host % 3 == 0; });
}

TEST_P(Lease, third_of_every_site_closes_although_it_holds_a_quorum_of_witnesses) {
  start_fleet(make_sites({150, 90, 60}));
  const auto& committee = fleet_->get_world().get_membership()->get_layout().get_committee(0);
  std::vector<bool> is_isolated(300);
  for (std::size_t index = 0; index < committee.witnesses.size(); ++index) {
    is_isolated[committee.witnesses[index]] = index % 9 % 2 == 1;
  }
  ASSERT_GE(std::ranges::count(is_isolated, true), committee.quorum);
  expect_only_isolated_hosts_close([&](HostIndex host) -> bool { return is_isolated[host]; });
}

TEST_P(Lease, delayed_quorum_reports_do_not_keep_a_third_open) {
  settings_.network.lan_round_trip = 80ms;
  settings_.network.wan_loss = settings_.network.lan_loss = 0.15;
  start_fleet(make_sites(std::vector<std::size_t>(9, 20)));
  expect_only_isolated_hosts_close([](HostIndex host) { return host < 60; });
}

TEST_P(Lease, tenth_of_every_site_closes_despite_liars) {
  for (const auto& hosts : {make_sites({150, 90, 60}), make_sites({300})}) {
    start_fleet(hosts);
    for (HostIndex host = 0; host < 270; host += 30)
      get_host(host).turn_hostile(hostile::Behaviour::Lie);
    expect_only_isolated_hosts_close([](HostIndex host) { return host % 10 == 0; });
  }
}

TEST_P(Lease, two_of_twenty_sites_close_despite_liars) {
  start_fleet(make_sites(std::vector<std::size_t>(20, 6)));
  for (HostIndex host = 0; host < 12; host += 4)
    get_host(host).turn_hostile(hostile::Behaviour::Lie);
  expect_only_isolated_hosts_close([](HostIndex host) { return host < 12; });
}

TEST_P(Lease, two_of_eight_sites_close_despite_a_liar) {
  start_fleet(make_sites(std::vector<std::size_t>(8, 50)));
  get_host(0).turn_hostile(hostile::Behaviour::Lie);
  expect_only_isolated_hosts_close([](HostIndex host) { return host < 100; });
}

TEST_P(Lease, three_fifths_of_the_fleet_keep_serving) {
  for (const std::size_t site_size : {10, 20, 60}) {
    start_fleet(make_sites({2 * site_size, site_size, site_size, site_size}));
    expect_only_isolated_hosts_close([=](HostIndex host) { return host < 2 * site_size; });
  }
}

TEST_P(Lease, majority_site_keeps_serving_without_the_wan) {
  start_fleet(make_sites({130, 70}));
  expect_only_isolated_hosts_close([](HostIndex host) { return host >= 130; });
}

TEST_P(Lease, hostile_peers_and_loss_close_no_gate) {
  settings_.network.wan_loss = settings_.network.lan_loss = 0.15;
  start_fleet(make_sites({5, 70, 45, 30}));
  turn_hostile(GetParam() % 2 == 0 ? "silent" : "silent,lie,trickle");
  fleet_->run_for(30s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(Lease, hosts_without_power_close_no_gate_on_a_long_path) {
  settings_.network.wan_round_trip = 500ms;
  start_fleet(make_sites({40, 40, 40}));
  fleet_->run_for(10s);
  for (HostIndex host = 0; host < 120; ++host) {
    if (host % 10 < 3) get_host(host).cut_power();
  }
  fleet_->run_for(30s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(Lease, whole_fleet_reopens_after_a_restart) {
  start_fleet(make_sites({60, 40}));
  get_host(0).send_trigger({});
  ASSERT_TRUE(wait_until_protected());
  for (SimulatedHost& host : fleet_->get_hosts()) host.cut_power();
  fleet_->start_agents(5ms);
  EXPECT_TRUE(wait_until_rejoined([](HostIndex /*host*/) { return true; }, 1s));
  EXPECT_EQ(fleet_->sum_counter(&Counters::check_count), 0);
}

TEST_P(Lease, fleet_that_starts_gradually_opens_without_a_third_of_its_hosts) {
  create_fleet(make_sites({150, 90, 60}));
  std::vector<HostIndex> hosts(300);
  std::iota(hosts.begin(), hosts.end(), 0);
  for (const HostIndex host : random_.draw_sample(hosts, 200)) {
    get_host(host).start_agent();
    fleet_->run_for(10ms);
  }
  EXPECT_TRUE(wait_until_serving(5s));
}

TEST_P(Lease, fleet_opens_when_its_handshakes_congest_the_wan) {
  settings_.network.wan_megabits_per_second = 4;
  create_fleet(make_sites({120, 120}));
  fleet_->start_agents(5ms);
  EXPECT_TRUE(wait_until_serving(60s));
}

TEST_P(Lease, site_that_cannot_send_closes_when_its_statements_expire) {
  start_fleet(make_sites({4, 6, 6}));
  fleet_->cut_links(
      1h, [](HostIndex source, HostIndex destination) { return source < 4 && destination >= 4; });
  fleet_->run_for(123s);
  EXPECT_EQ(count_serving([](HostIndex /*host*/) { return true; }), 12);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 4);
}

TEST_P(Lease, hosts_that_cannot_send_close_or_get_alerts) {
  for (const auto& hosts : {make_sites({60, 9, 20}), make_sites({9, 9, 9}), make_sites({12})}) {
    SCOPED_TRACE(hosts.size());
    start_fleet(hosts);
    turn_hostile("withhold");
    const HostIndex stride = GetParam() % 2 == 0 ? 5 : 100;
    fleet_->cut_links(1h, [=](HostIndex source, HostIndex destination) {
      return source % stride == 0 && destination % stride != 0;
    });
    fleet_->run_for(3s + random_.draw_index(15) * 1s);
    get_host(1).send_trigger({});
    fleet_->run_for(3s);
    EXPECT_EQ(fleet_->count_hosts([](const SimulatedHost& host) {
      return host.is_serving() && !host.has_filter();
    }),
              0);
  }
}

TEST_P(Lease, roster_that_replaces_every_witness_closes_no_gate) {
  auto hosts = make_sites({40, 20, 10});
  for (std::size_t index = 0; index < hosts.size(); index += 2) hosts[index].is_counted = false;
  start_fleet(hosts);
  std::vector<overlay::Member> members;
  for (HostIndex host = 0; host < hosts.size(); ++host) {
    members.push_back(fleet_->get_world().get_membership()->get_member(host));
    members.back().is_counted = !hosts[host].is_counted;
  }
  get_host(0).install_roster(fleet_->sign_roster(members));
  fleet_->run_for(30s);
  for (HostIndex host = 1; host < hosts.size(); host += 2) get_host(host).cut_power();
  fleet_->run_for(10s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

using StaggeredStart = FleetFixture;

// On this seed, host 30 sends its first demand before the relays with the next turns have started.
TEST_P(StaggeredStart, repeated_demand_reaches_every_relay) {
  start_fleet(make_sites({60, 40}));
  get_host(0).send_trigger({});
  ASSERT_TRUE(wait_until_protected());
  for (SimulatedHost& host : fleet_->get_hosts()) host.cut_power();
  fleet_->start_agents(5ms);
  fleet_->run_for(700ms);
  EXPECT_GT(get_host(30).get_status().heard_witnesses.size(), 1);
}

using StandbyCommittee = FleetFixture;

TEST_P(StandbyCommittee, opens_without_any_other_host) {
  create_fleet(make_sites({2500}));
  const auto& layout = fleet_->get_world().get_membership()->get_layout();
  for (const HostIndex host : random_.draw_sample(layout.get_committee(1).witnesses, 72))
    get_host(host).start_agent(random_.draw_index(5000) * 1ms);
  fleet_->run_for(5s);
  const TimePoint start_time = fleet_->get_time();
  EXPECT_TRUE(wait_until_serving(30s));
  fmt::print("opening_ms={}\n", to_milliseconds(fleet_->get_time() - start_time));
}

using RollingRestart = FleetFixture;

TEST_P(RollingRestart, closes_no_other_host) {
  constexpr HostIndex kBatchSize = 50;
  start_fleet(make_sites({120, 40, 40}));
  fleet_->run_for(6s);
  for (HostIndex first = 0; first < fleet_->get_hosts().size(); first += kBatchSize) {
    for (HostIndex host = first; host < first + kBatchSize; ++host) get_host(host).kill_agent();
    fleet_->run_for(2s);
    EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
    for (HostIndex host = first; host < first + kBatchSize; ++host) get_host(host).start_agent();
    fleet_->run_for(10ms);
    ASSERT_TRUE(wait_until_serving(10s));
    EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  }
}

TEST_P(Lease, hosts_that_a_roster_adds_count_once_they_have_given_a_quorum) {
  auto hosts = make_sites({50, 30, 20});
  const auto is_added = [](HostIndex host) { return host % 5 != 0; };
  for (HostIndex host = 0; host < hosts.size(); ++host) hosts[host].is_counted = !is_added(host);
  create_fleet(hosts);
  for (HostIndex host = 0; host < hosts.size(); host += 5) get_host(host).start_agent();
  fleet_->run_for(10s);
  ASSERT_TRUE(wait_until_serving(1s));
  std::vector<overlay::Member> members;
  for (HostIndex host = 0; host < hosts.size(); ++host) {
    members.push_back(fleet_->get_world().get_membership()->get_member(host));
    members.back().is_counted = true;
  }
  const Bytes roster = fleet_->sign_roster(members);
  for (HostIndex host = 0; host < hosts.size(); ++host) get_host(host).install_roster(roster);
  fleet_->run_for(150s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  get_host(5).kill_agent();
  get_host(5).start_agent();
  fleet_->run_for(100ms);
  EXPECT_TRUE(wait_until_serving(10s));

  for (HostIndex host = 0; host < hosts.size(); ++host) {
    if (is_added(host)) get_host(host).start_agent();
  }
  fleet_->run_for(30s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  isolate_hosts(is_added, 10s);
  fleet_->run_for(3s);
  EXPECT_EQ(count_serving(std::not_fn(is_added)), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, Lease, list_seeds());
INSTANTIATE_TEST_SUITE_P(Seed, StaggeredStart, testing::Values(71001));
INSTANTIATE_TEST_SUITE_P(Seed, StandbyCommittee, list_seeds(3, 31));
INSTANTIATE_TEST_SUITE_P(Seed, RollingRestart, list_seeds(8));

}  // namespace
}  // namespace tocsin::sim
