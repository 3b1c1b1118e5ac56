// Alerts and catch-up on thin, lossy and congested links between sites.
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

constexpr HostIndex kLargeSiteSize = 700;
constexpr HostIndex kOrigin = 1450;  // In a site of five hosts.

bool is_in_large_site(HostIndex host) { return host < kLargeSiteSize; }
bool is_not_origin(HostIndex host) { return host != kOrigin; }

class WanFixture : public FleetFixture {
 protected:
  // Site 0's traffic in its busier direction while `action` runs.
  std::uint64_t measure_wan_bytes(const std::function<void()>& action) {
    const scenario::WanTraffic initial = fleet_->get_world().get_honest_wan_traffic()[0];
    action();
    const scenario::WanTraffic total = fleet_->get_world().get_honest_wan_traffic()[0];
    return std::max(total.sent_bytes - initial.sent_bytes,
                    total.received_bytes - initial.received_bytes);
  }

  void set_wan_loss(double loss_share) {
    fleet_->get_world().get_network().set_wan_loss(loss_share);
  }

  // Host 0 reaches only host 10, which lacks the service.
  testing::AssertionResult send_alerts_through_single_relay(double loss_share) {
    auto hosts = make_sites({5, 5, 5, 5});
    hosts[10].build = Build::Absent;
    start_fleet(hosts);
    for (const HostIndex host : {4, 9, 14, 19})
      get_host(host).turn_hostile(hostile::Behaviour::ForgeRelayed);
    fleet_->run_for(10s);
    set_wan_loss(loss_share);
    fleet_->cut_links(1h, [](HostIndex source, HostIndex destination) {
      return std::min(source, destination) == 0 && std::max(source, destination) != 10;
    });
    for (std::uint32_t bug = 0; bug < 3; ++bug) {
      get_host(5).send_trigger({bug});
      fleet_->run_for(50ms);
    }
    return wait_until_all(
        [](const SimulatedHost& host) {
          return host.get_index() != 0 ||
                 std::max({host.get_protection_time(0), host.get_protection_time(1),
                           host.get_protection_time(2)}) != kNever;
        },
        2850ms);
  }
};

class ThinWan : public WanFixture {
 protected:
  ThinWan() {
    settings_.network = {.wan_round_trip = 280ms, .wan_megabits_per_second = 2};
    start_fleet(make_sites({kLargeSiteSize, 250, 250, 250, 5}));
  }

  void TearDown() override { EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0); }
};

TEST_P(ThinWan, alert_arrives_at_half_loss_behind_full_queues) {
  turn_hostile("withhold,silent", is_not_origin);
  // The queues drop a further sixth.
  set_wan_loss(0.4);
  fleet_->get_world().set_scan_load(1);
  fleet_->run_for(2s);
  get_host(kOrigin).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
  fleet_->run_for(3s);
}

TEST_P(ThinWan, alert_reaches_a_site_that_is_three_quarters_hostile) {
  turn_hosts_hostile(kLargeSiteSize * 3 / 4, "withhold", is_in_large_site);
  set_wan_loss(0.15);
  get_host(kOrigin).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(ThinWan, alert_reaches_a_site_that_cannot_send) {
  turn_hostile("withhold", is_not_origin);
  fleet_->cut_links(1h, [](HostIndex source, HostIndex destination) {
    return is_in_large_site(source) && !is_in_large_site(destination);
  });
  get_host(kOrigin).send_trigger({}, 3000);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(ThinWan, alert_of_nine_datagrams_arrives_at_half_loss) {
  turn_hostile("withhold", is_not_origin);
  set_wan_loss(0.5);
  get_host(kOrigin).send_trigger({}, 8000);
  EXPECT_TRUE(wait_until_protected());
  fleet_->run_for(3s);
}

TEST_P(ThinWan, hostile_peers_do_not_raise_the_traffic_of_honest_hosts) {
  get_host(kOrigin).send_trigger({}, 800);
  fleet_->run_for(4s);
  const std::uint64_t idle_bytes = measure_wan_bytes([&] { fleet_->run_for(1s); });
  turn_hostile("lie,lie,lie,forge-relayed");
  fleet_->run_for(2s);
  constexpr std::uint64_t kQuarterMegabitBytes = 31'250;
  EXPECT_LT(measure_wan_bytes([&] { fleet_->run_for(2s); }) / 2, idle_bytes + kQuarterMegabitBytes);
}

TEST_P(ThinWan, hostile_fleet_queries_keep_the_ceiling_and_do_not_displace_an_authorised_one) {
  const auto query_hosts = [&](HostIndex querier, HostIndex first_host, std::size_t host_count,
                               overlay::FleetQueryHandler handler) {
    std::vector<HostIndex> hosts(host_count);
    std::iota(hosts.begin(), hosts.end(), first_host);
    EXPECT_TRUE(get_host(querier).get_node().start_fleet_query(
        hosts, overlay::ReportDetail::Full, 900ms, std::move(handler), fleet_->get_time()));
  };
  const auto flood_site = [&](HostIndex first_host, HostIndex host_count) {
    for (HostIndex index = 0; index < 200; ++index) {
      query_hosts(950 + index * 101 % 500, first_host + index * 50 % host_count, 50, [](auto) {});
      fleet_->run_for(50ms);
    }
  };
  constexpr std::uint64_t kMegabitBytes = 125'000;
  for (int round = 0; round < 2; ++round) {
    // The received bytes include the hostile requests.
    const std::uint64_t initial_bytes = fleet_->get_world().get_honest_wan_traffic()[0].sent_bytes;
    flood_site(0, kLargeSiteSize);
    const std::uint64_t sent_bytes =
        fleet_->get_world().get_honest_wan_traffic()[0].sent_bytes - initial_bytes;
    fmt::print("sent_bytes={}\n", sent_bytes);
    EXPECT_LT(sent_bytes, 10 * kMegabitBytes);
  }

  flood_site(kLargeSiteSize, 50);
  for (const HostIndex querier : {1, 0}) {
    std::ptrdiff_t answer_count = -1;
    query_hosts(querier, kLargeSiteSize, 5, [&](const std::vector<overlay::HostReport>& reports) {
      answer_count = std::ranges::count(reports, overlay::HostReport::State::Answered,
                                        &overlay::HostReport::state);
    });
    fleet_->run_for(1s);
    EXPECT_EQ(answer_count, querier == 0 ? 5 : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, ThinWan, list_seeds(2));

using Wan = WanFixture;

TEST_P(Wan, large_alerts_arrive_on_thin_lossy_links_and_close_no_gate) {
  settings_.network = {.wan_round_trip = 280ms, .wan_megabits_per_second = 2};
  for (const auto& [loss_share, session_bytes, timeout] :
       {std::tuple(0.5, std::size_t{100'000}, 25s), std::tuple(0.15, kMaxSessionBytes, 120s)}) {
    start_fleet(make_sites({30, 20, 20, 5}));
    set_wan_loss(loss_share);
    const TimePoint start_time = fleet_->get_time();
    get_host(70).send_trigger({}, session_bytes);
    EXPECT_TRUE(wait_until_protected({}, timeout)) << "session_bytes=" << session_bytes;
    fmt::print("session_bytes={} protection_ms={}\n", session_bytes,
               to_milliseconds(fleet_->get_time() - start_time));
    EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  }
}

TEST_P(Wan, largest_alert_crosses_fast_links_without_a_timeout) {
  settings_.network = {};
  start_fleet(make_sites({3, 3}));
  get_host(0).send_trigger({}, kMaxSessionBytes);
  EXPECT_TRUE(wait_until_protected({}, 250ms));
}

TEST_P(Wan, returning_site_fetches_few_copies_of_each_missed_alert) {
  constexpr std::uint32_t kAlertCount = 20;
  start_fleet(make_sites({200, 250, 250}));
  isolate_hosts([](HostIndex host) { return host < 200; }, 8s);
  for (std::uint32_t bug = 0; bug < kAlertCount; ++bug)
    get_host(300 + bug).send_trigger({bug}, 800);
  fleet_->run_for(8s);
  const std::uint64_t byte_count = measure_wan_bytes([&] { EXPECT_TRUE(wait_until_serving(4s)); });
  // A copy for each host would be 4.4 MB.
  EXPECT_LT(byte_count, 600'000);
  for (HostIndex host = 0; host < 200; ++host) {
    EXPECT_EQ(get_host(host).get_last_opening_filter_count(), kAlertCount);
  }
}

TEST_P(Wan, catch_up_covers_an_alert_that_only_relays_of_other_sites_hold) {
  settings_.network.wan_round_trip = 280ms;
  auto hosts = make_sites({60, 100, 100});
  for (HostSpec& host : std::span(hosts).subspan(1, hosts.size() - 2)) host.build = Build::Absent;
  start_fleet(hosts);
  isolate_hosts([](HostIndex host) { return host < 60; }, 10s);
  get_host(259).send_trigger({});
  fleet_->run_for(1s);
  get_host(259).cut_power();
  fleet_->run_for(9s);
  set_wan_loss(0.15);
  EXPECT_TRUE(wait_until_rejoined([](HostIndex host) { return host == 0; }, 5s));
}

TEST_P(Wan, host_whose_replicas_fail_at_first_opens_only_with_the_filter) {
  for (const Duration duration : {10s, 1200s}) {
    start_fleet(make_sites({5, 5}));
    get_host(0).cut_power();
    get_host(1).send_trigger({});
    fleet_->run_for(4s);
    get_host(0).break_replicas(duration);
    get_host(0).start_agent();
    EXPECT_TRUE(wait_until_rejoined([](HostIndex host) { return host == 0; }, duration + 60s));
  }
}

TEST_P(Wan, hostile_peers_cannot_keep_fetching_a_large_alert) {
  start_fleet(make_sites({40, 40, 40}));
  get_host(0).send_trigger({}, 16'000);
  fleet_->run_for(15s);
  const std::uint64_t idle_bytes = measure_wan_bytes([&] { fleet_->run_for(5s); }) / 5;
  turn_hostile("lie");
  fleet_->run_for(5s);
  constexpr std::uint64_t kMegabitBytes = 125'000;
  EXPECT_LT(measure_wan_bytes([&] { fleet_->run_for(10s); }) / 10, idle_bytes + kMegabitBytes);
}

TEST_P(Wan, lone_host_catches_up_on_several_large_alerts) {
  start_fleet(make_sites({1, 4}));
  get_host(0).cut_power();
  for (std::uint32_t bug = 0; bug < 4; ++bug) get_host(1 + bug).send_trigger({bug}, 50'000);
  fleet_->run_for(30s);
  get_host(0).start_agent();
  EXPECT_TRUE(wait_until_serving(10s));
  EXPECT_EQ(get_host(0).get_last_opening_filter_count(), 4);
}

TEST_P(Wan, three_alerts_of_one_origin_cross_a_single_relay_among_forgers) {
  EXPECT_TRUE(send_alerts_through_single_relay(0));
}

// One lossy path bounds only the probability of a late alert.
TEST_P(Wan, single_relay_repeats_alerts_at_half_loss) {
  int late_count = 0;
  for (int index = 0; index < 50; ++index) {
    settings_.seed = 50 * GetParam() + index;
    late_count += send_alerts_through_single_relay(0.5) ? 0 : 1;
  }
  EXPECT_EQ(late_count, 0);
}

TEST_P(Wan, host_of_a_small_fleet_gets_an_alert_from_any_relay_that_it_can_reach) {
  auto hosts = make_sites({10, 10, 10, 9, 9});
  const HostIndex relay = 20 + random_.draw_index(28);
  hosts[relay].build = Build::Patched;
  start_fleet(hosts);
  fleet_->cut_links(1h, [relay](HostIndex source, HostIndex destination) {
    return std::min(source, destination) == 0 && std::max(source, destination) != relay;
  });
  get_host(10).send_trigger({});
  EXPECT_TRUE(wait_until_protected({}, 2s));
}

TEST_P(Wan, rare_build_is_protected_in_many_sites_while_forgers_fill_the_relays) {
  auto hosts = make_sites(std::vector<std::size_t>(6, 60));
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (index % 20 != 0) hosts[index].build = Build::Absent;
  }
  start_fleet(hosts);
  turn_hostile("forge,forge-relayed");
  fleet_->run_for(200ms);
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Wan, alert_reaches_hosts_whose_neighbours_are_all_hostile) {
  settings_.overlay.neighbour_count = 2;
  settings_.overlay.cohort_link_count = 0;
  start_fleet(make_sites({200}));
  // The hosts that lose a link when host 0 stops are its neighbours.
  std::vector<std::size_t> peer_counts;
  for (const SimulatedHost& host : fleet_->get_hosts())
    peer_counts.push_back(host.get_status().peer_count);
  get_host(0).kill_agent();
  fleet_->run_for(5ms);
  HostIndex origin = 0;
  for (HostIndex host = 1; host < peer_counts.size(); ++host) {
    if (get_host(host).get_status().peer_count < peer_counts[host]) {
      get_host(host).turn_hostile(hostile::Behaviour::Withhold);
    } else {
      origin = host;
    }
  }
  get_host(0).start_agent();
  fleet_->run_for(3s);
  get_host(origin).send_trigger({});
  fleet_->run_for(500ms);
  EXPECT_TRUE(wait_until_protected({}, 2500ms));
}

TEST_P(Wan, alert_reaches_sites_of_one_host) {
  start_fleet(make_sites(std::vector<std::size_t>(40, 1)));
  turn_hostile("mixed");
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected());
}

INSTANTIATE_TEST_SUITE_P(Seed, Wan, list_seeds(2));

}  // namespace
}  // namespace tocsin::sim
