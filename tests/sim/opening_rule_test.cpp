// P4 with mixed builds, minority services, slow checks and simultaneous restarts.
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

class OpeningRule : public FleetFixture {
 protected:
  // Only the hosts of `builds` run the service.
  static std::vector<HostSpec> make_minority(const std::vector<std::size_t>& site_sizes,
                                             const std::map<HostIndex, Build>& builds) {
    auto hosts = make_sites(site_sizes);
    for (HostSpec& host : hosts) host.build = Build::Absent;
    for (const auto& [index, build] : builds) hosts[index].build = build;
    return hosts;
  }

  void raise_alerts(HostIndex origin, std::uint32_t bug_count) {
    for (std::uint32_t bug = 0; bug < bug_count; ++bug) {
      get_host(origin).send_trigger({bug});
      fleet_->run_for(50ms);
    }
    fleet_->run_for(3s);
  }

  void expect_safe_restart(HostIndex host, std::size_t bug_count, Duration timeout = 10s) {
    get_host(host).start_agent();
    EXPECT_TRUE(wait_until_serving(timeout));
    EXPECT_EQ(get_host(host).get_min_opening_bug_count(), bug_count);
  }
};

TEST_P(OpeningRule, holds_at_every_opening_of_random_fleets) {
  for (int round = 0; round < 8; ++round) {
    std::vector<std::size_t> site_sizes(1 + random_.draw_index(4));
    for (std::size_t& size : site_sizes) size = 3 + random_.draw_index(6);
    auto hosts = make_sites(site_sizes);
    const std::size_t absent_percent = random_.draw_index(90);
    const std::size_t build_count = 1 + random_.draw_index(4);
    for (HostSpec& host : hosts) {
      const bool is_absent = &host != &hosts.back() && random_.draw_index(100) < absent_percent;
      host.build = is_absent ? Build::Absent : make_distinct_build(random_.draw_index(build_count));
    }
    start_fleet(hosts);
    const HostIndex origin = hosts.size() - 1;
    raise_alerts(origin, random_.draw_index(2));
    std::vector<HostIndex> restarted_hosts;
    const std::size_t restarted_percent = random_.draw_index(100);
    for (HostIndex host = 0; host < origin; ++host) {
      if (random_.draw_index(100) >= restarted_percent) continue;
      restarted_hosts.push_back(host);
      get_host(host).kill_agent();
      get_host(host).slow_down_checks(random_.draw_index(2000) * 1ms, random_.draw_index(3));
    }
    const std::uint32_t bug_count = 2 + random_.draw_index(3);
    raise_alerts(origin, bug_count);
    if (random_.draw_index(3) == 0) get_host(origin).set_build(Build::Patched);
    for (const HostIndex host : restarted_hosts)
      get_host(host).start_agent(random_.draw_index(100) * 1ms);
    fleet_->run_for(100ms);
    EXPECT_TRUE(wait_until_serving(60s)) << "round=" << round;
    for (const HostIndex host : restarted_hosts) {
      if (hosts[host].build == Build::Absent) continue;
      EXPECT_EQ(get_host(host).get_min_opening_bug_count(), bug_count)
          << "round=" << round << " host=" << host;
    }
  }
}

TEST_P(OpeningRule, waits_for_more_alerts_than_relays_carry) {
  start_fleet(make_minority({5, 5}, {{0, Build::Vulnerable}, {9, Build::Vulnerable}}));
  get_host(0).kill_agent();
  raise_alerts(9, 80);
  expect_safe_restart(0, 80, 30s);
}

TEST_P(OpeningRule, waits_for_another_builds_alert_that_only_relays_of_other_sites_hold) {
  start_fleet(make_minority({1, 5}, {{0, Build::LargerBuffer}, {5, Build::Vulnerable}}));
  get_host(0).kill_agent();
  raise_alerts(5, 1);
  get_host(5).cut_power();
  expect_safe_restart(0, 1);
}

TEST_P(OpeningRule, waits_for_the_alert_of_a_removed_host) {
  start_fleet(make_minority({6}, {{0, Build::Vulnerable}, {5, Build::Vulnerable}}));
  get_host(0).kill_agent();
  raise_alerts(5, 1);
  get_host(5).cut_power();
  std::vector<overlay::Member> members;
  for (HostIndex host = 0; host < 5; ++host)
    members.push_back(fleet_->get_world().get_membership()->get_member(host));
  const Bytes roster = fleet_->sign_roster(members);
  for (HostIndex host = 0; host < 5; ++host) get_host(host).install_roster(roster);
  expect_safe_restart(0, 1);
}

TEST_P(OpeningRule, new_build_checks_every_variant_of_a_bug_that_the_old_build_proved) {
  for (const bool holds_long_variant : {false, true}) {
    create_fleet(make_sites({1, 2, 2}));
    for (SimulatedHost& host : fleet_->get_hosts()) {
      host.store_proof({.is_long = false});
      if (host.get_index() > 0 || holds_long_variant) host.store_proof({.variant_index = 1});
      if (host.get_index() > 0) host.start_agent();
    }
    fleet_->run_for(3s);
    get_host(0).set_build(Build::LargerBuffer);
    expect_safe_restart(0, 1);
  }
}

TEST_P(OpeningRule, witness_with_unstored_variants_delivers_the_stored_one) {
  start_fleet(make_sites({1, 2}));
  get_host(0).kill_agent();
  raise_alerts(1, 1);
  for (const HostIndex host : {1, 2}) {
    for (std::uint32_t variant = 1; variant <= 60; ++variant) {
      get_host(host).get_node().publish_alert(make_claim(Build::Vulnerable, 0),
                                              encode_alert(make_exploit_alert({0, variant})),
                                              fleet_->get_time());
    }
  }
  fleet_->run_for(5s);
  expect_safe_restart(0, 1);
}

TEST_P(OpeningRule, brief_sandbox_failure_is_awaited_and_a_lasting_one_is_not) {
  for (const Duration duration : {1s, 3600s}) {
    start_fleet(make_sites({5}));
    get_host(0).kill_agent();
    raise_alerts(1, 4);
    get_host(0).break_sandbox(duration);
    expect_safe_restart(0, duration == 1s ? 4 : 0, 4s);
    EXPECT_EQ(fleet_->sum_counter(&overlay::Counters::penalty_count), 0);
  }
}

TEST_P(OpeningRule, alerts_that_only_this_host_refutes_neither_mute_peers_nor_delay_opening) {
  for (const auto& site_sizes : {std::vector<std::size_t>{3}, {1, 1, 1}}) {
    start_fleet(make_sites(site_sizes));
    get_host(0).kill_agent();
    raise_alerts(1, 6);
    get_host(0).set_replica_misconfiguration(true);
    expect_safe_restart(0, 0, 3s);
    const auto has_muted_peer = [](const SimulatedHost& host) {
      return !host.get_status().muted_hosts.empty();
    };
    EXPECT_EQ(fleet_->count_hosts(has_muted_peer), 0);
  }
}

TEST_P(OpeningRule, fleet_with_a_build_for_each_host_reopens_within_ten_seconds) {
  constexpr std::uint32_t kBugCount = 16;
  settings_.network.wan_round_trip = 2ms;
  auto hosts = make_sites({12, 12, 12});
  for (std::size_t index = 0; index < hosts.size(); ++index)
    hosts[index].build = make_distinct_build(index);
  create_fleet(hosts);
  for (SimulatedHost& host : fleet_->get_hosts()) {
    for (std::uint32_t bug = 0; bug < kBugCount; ++bug) host.store_proof({bug});
  }
  fleet_->start_agents(500ms);
  fleet_->run_for(500ms);
  EXPECT_TRUE(wait_until_serving(9500ms));
}

TEST_P(OpeningRule, restart_of_a_protected_host_does_not_depend_on_the_number_of_variants) {
  for (const std::size_t site_size : {8, 16}) {
    auto hosts = make_sites({site_size, site_size, site_size});
    for (std::size_t index = 0; index < hosts.size(); ++index)
      hosts[index].build = make_distinct_build(index % 2);
    start_fleet(hosts);
    for (SimulatedHost& host : fleet_->get_hosts())
      host.send_trigger({.variant_index = host.get_index()}, 100'000);
    fleet_->run_for(10s);
    get_host(1).kill_agent();
    expect_safe_restart(1, 1, 4s);
  }
}

TEST_P(OpeningRule, known_alert_under_the_claim_of_a_new_bug_does_not_hide_that_bug) {
  auto hosts = make_sites({2, 8, 8});
  hosts[0].build = Build::LargerBuffer;
  create_fleet(hosts);
  for (SimulatedHost& host : fleet_->get_hosts()) {
    host.store_proof({0});
    // Host 1, the only neighbour, lists the first bug's alert as its proof of the second bug.
    if (host.get_index() == 0) continue;
    host.store_proof({1}, encode_alert(make_exploit_alert({host.get_index() == 1 ? 0U : 1U})));
    host.start_agent();
  }
  fleet_->cut_links(1h, [](HostIndex source, HostIndex destination) {
    return std::min(source, destination) == 1;
  });
  fleet_->run_for(3s);
  get_host(0).start_agent();
  fleet_->run_for(5s);
  EXPECT_EQ(get_host(0).get_min_opening_bug_count(), 2);
}

TEST_P(OpeningRule, alert_in_a_newer_format_causes_a_warning_and_holds_no_gate) {
  for (const std::size_t session_bytes : {256, 3000}) {
    for (const auto& site_sizes : {std::vector<std::size_t>{4}, {1, 3}}) {
      Bytes encoded_alert = encode_alert(make_exploit_alert({}, session_bytes));
      encoded_alert[4] = kMaxAlertVersion + 1;
      create_fleet(make_sites(site_sizes));
      for (const HostIndex host : {1, 2, 3}) get_host(host).store_proof({}, encoded_alert);
      fleet_->start_agents(0s);
      fleet_->run_for(1ms);
      EXPECT_TRUE(wait_until_serving(1s));
      fleet_->run_for(10s);
      EXPECT_EQ(get_host(0).get_status().newer_format_services.size(), 1);
      EXPECT_EQ(fleet_->sum_counter(&Counters::penalty_count), 0);
    }
  }
}

// Host 9 holds an alert and reaches only host 0, which starts last.
class LoneWitness : public FleetFixture {
 protected:
  static constexpr HostIndex kWitness = 9;

  void start_other_hosts(std::uint64_t seed, double loss) {
    settings_.network.wan_round_trip = 680ms;
    settings_.network.wan_loss = loss;
    settings_.seed = seed;
    create_fleet(make_sites({1, 8, 1}));
    fleet_->cut_links(1h, [](HostIndex source, HostIndex destination) {
      return (source == kWitness || destination == kWitness) && source != 0 && destination != 0;
    });
    get_host(kWitness).store_proof({});
    for (HostIndex host = 1; host <= kWitness; ++host) get_host(host).start_agent();
    fleet_->run_for(5s);
  }

  // Returns whether host 0 had the filter when it opened.
  bool start_last_host() {
    get_host(0).start_agent();
    fleet_->run_for(1us);
    const auto has_rejoined = [](const SimulatedHost& host) {
      return host.get_index() != 0 || (host.is_serving() && host.has_filter());
    };
    EXPECT_TRUE(wait_until_all(has_rejoined, 60s)) << "seed=" << settings_.seed;
    return get_host(0).get_min_opening_bug_count() > 0;
  }

  // Of 200 fleets.
  std::size_t count_unprotected_openings(double loss) {
    constexpr std::uint64_t kFleetCount = 200;
    std::size_t unprotected_count = 0;
    for (std::uint64_t index = 0; index < kFleetCount; ++index) {
      start_other_hosts(kFleetCount * GetParam() + index, loss);
      unprotected_count += start_last_host() ? 0 : 1;
    }
    return unprotected_count;
  }
};

TEST_P(LoneWitness, opening_awaits_its_alert_without_loss) {
  EXPECT_EQ(count_unprotected_openings(0), 0);
}

TEST_P(LoneWitness, opening_awaits_its_alert_at_15_percent_loss) {
  EXPECT_EQ(count_unprotected_openings(0.15), 0);
}

TEST_P(LoneWitness, opening_awaits_its_alert_at_50_percent_loss) {
  EXPECT_EQ(count_unprotected_openings(0.5), 0);
}

// With one copy every 1.5 s and deferrals for the other requests, the first four seeds lose every
// copy for 20 s. The time limit detects that also if other changes alter their random draws.
TEST_P(LoneWitness, repeats_its_alert_while_it_has_spare_budget) {
  for (const std::uint64_t seed : {1164, 1524, 2060, 2343, 1, 2, 3, 4, 5, 6, 7, 8}) {
    start_other_hosts(seed, 0.5);
    const TimePoint start_time = fleet_->get_time();
    EXPECT_TRUE(start_last_host()) << "seed=" << seed;
    EXPECT_LT(fleet_->get_time() - start_time, 5s) << "seed=" << seed;
  }
}

// The boundary of P4 in docs/lease.md. Host 0 cannot tell the two fleets apart before it opens.
TEST_P(LoneWitness, whose_datagrams_are_all_lost_is_awaited_exactly_as_long_as_a_dead_one) {
  start_other_hosts(GetParam(), 0);
  get_host(kWitness).cut_power();
  get_host(0).start_agent();
  fleet_->run_for(3s);
  ASSERT_TRUE(get_host(0).is_serving());
  const TimePoint opening_time = get_host(0).get_openings().front().time;

  start_other_hosts(GetParam(), 0);
  fleet_->cut_links(3s,
                    [](HostIndex source, HostIndex /*destination*/) { return source == kWitness; });
  EXPECT_FALSE(start_last_host());
  EXPECT_EQ(get_host(0).get_openings().front().time, opening_time);
}

INSTANTIATE_TEST_SUITE_P(Seed, OpeningRule, list_seeds(3));
INSTANTIATE_TEST_SUITE_P(Seed, LoneWitness, list_seeds(1));

}  // namespace
}  // namespace tocsin::sim
