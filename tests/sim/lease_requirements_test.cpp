// The lease on the worst link that it must survive. TOCSIN_HOST_COUNT=40000 runs these tests on a
// full fleet, TOCSIN_SITE_COUNT=600 on one with carriers, and they print what they measure.
#include <fmt/ranges.h>

#include <thread>

#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

constexpr double kCeilingMegabits = 1;

// The first site is the one under test. The others are uneven, and some are tiny.
std::vector<std::size_t> list_site_sizes(std::size_t min_host_count = 0) {
  const std::size_t host_count =
      std::max(min_host_count, read_environment_integer("TOCSIN_HOST_COUNT", 300));
  std::vector<std::size_t> sizes{std::min<std::size_t>(700, host_count / 4), 3, 12};
  const std::size_t other_count =
      read_environment_integer("TOCSIN_SITE_COUNT",
                               std::clamp<std::size_t>(host_count / 700, 4, 57) + 3) -
      3;
  const std::size_t unit = (host_count - sizes[0] - 15) * 2 / other_count;
  for (std::size_t site = 1; site < other_count; ++site) {
    sizes.push_back(std::max<std::size_t>(1, unit * site / (other_count + 1)));
  }
  sizes.push_back(host_count - std::reduce(sizes.begin(), sizes.end()));
  return sizes;
}

Duration get_soak_duration() { return read_environment_integer("TOCSIN_SOAK_SECONDS", 15) * 1s; }

class LeaseRequirement : public FleetFixture {
 protected:
  // A 280 ms round trip with 200 ms of queueing each way.
  void start_congested_fleet(double loss,
                             const std::vector<std::size_t>& site_sizes = list_site_sizes()) {
    settings_.network.wan_round_trip = 680ms;
    settings_.network.wan_megabits_per_second = 2;
    settings_.network.wan_loss = loss;
    start_sites(site_sizes);
  }

  void start_sites(const std::vector<std::size_t>& site_sizes) {
    site_sizes_ = site_sizes;
    const auto hosts = make_sites(site_sizes);
    if (hosts.size() > 2000)
      settings_.thread_count = std::min(8U, std::thread::hardware_concurrency());
    start_fleet(hosts);
  }

  [[nodiscard]] const overlay::Membership& get_membership() const {
    return *fleet_->get_world().get_membership();
  }

  [[nodiscard]] IndexPredicate select_first_site() const {
    return [size = site_sizes_[0]](HostIndex host) { return host < size; };
  }

  // The first site, and random others while they stay within a third of the fleet.
  [[nodiscard]] IndexPredicate select_third() {
    std::vector<std::size_t> sites(site_sizes_.size() - 1);
    std::iota(sites.begin(), sites.end(), 1);
    std::vector<bool> is_selected(site_sizes_.size());
    is_selected[0] = true;
    std::size_t host_count = site_sizes_[0];
    for (const std::size_t site : random_.draw_sample(sites, sites.size())) {
      is_selected[site] = 3 * (host_count + site_sizes_[site]) <= fleet_->get_hosts().size();
      if (is_selected[site]) host_count += site_sizes_[site];
    }
    return [this, is_selected](HostIndex host) {
      return is_selected[get_membership().get_member(host).site_index];
    };
  }

  // Turns `percent` of the selected hosts hostile, and others up to 30% of the fleet.
  void turn_hostile_in(const IndexPredicate& is_selected, std::size_t percent,
                       std::string_view behaviours, std::string_view other_behaviours) {
    const std::size_t count = percent * fleet_->count_hosts([&](const SimulatedHost& host) {
      return is_selected(host.get_index());
    }) / 100;
    turn_hosts_hostile(count, behaviours, is_selected);
    turn_hosts_hostile(fleet_->get_hosts().size() * 3 / 10 - count, other_behaviours,
                       std::not_fn(is_selected));
  }

  void expect_no_closure(Duration duration) {
    const std::uint64_t lapse_count = fleet_->sum_counter(&Counters::lease_lapse_count);
    expect_traffic_below(kCeilingMegabits, duration);
    EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), lapse_count);
    EXPECT_EQ(fleet_->count_hosts(std::not_fn(&SimulatedHost::is_serving)), 0);
  }

  // Checks the first site's WAN traffic, each way, in a sliding window.
  void expect_traffic_below(double megabits_per_second, Duration duration, Duration window = 1s) {
    constexpr Duration kStep = 250ms;
    std::deque<scenario::WanTraffic> samples(window / kStep,
                                             fleet_->get_world().get_honest_wan_traffic()[0]);
    double peak = 0;
    for (; duration > 0s; duration -= kStep, samples.pop_front()) {
      fleet_->run_for(kStep);
      const auto& after = samples.emplace_back(fleet_->get_world().get_honest_wan_traffic()[0]);
      const auto added_count = std::max(after.sent_bytes - samples.front().sent_bytes,
                                        after.received_bytes - samples.front().received_bytes);
      peak = std::max(peak, 0.008 * static_cast<double>(added_count) / to_milliseconds(window));
    }
    fmt::print("peak_megabits_per_second={:.3f}\n", peak);
    EXPECT_LT(peak, megabits_per_second);
  }

  void expect_closure(const IndexPredicate& is_isolated) {
    const TimePoint start_time = fleet_->get_time();
    EXPECT_TRUE(wait_until_all(
        [&](const SimulatedHost& host) {
          return !is_isolated(host.get_index()) || !host.is_serving();
        },
        3s));
    fmt::print("closure_ms={}\n", to_milliseconds(fleet_->get_time() - start_time));
  }

  // Returns when each site served, counted from now.
  std::vector<Duration> measure_openings() {
    std::vector<Duration> durations(site_sizes_.size());
    for (Duration elapsed = 50ms; elapsed <= 30s; elapsed += 50ms) {
      bool is_any_closed = false;
      for (const SimulatedHost& host : fleet_->get_hosts()) {
        if (!host.is_honest() || host.is_serving()) continue;
        durations[get_membership().get_member(host.get_index()).site_index] = elapsed;
        is_any_closed = true;
      }
      if (!is_any_closed) break;
      fleet_->run_for(50ms);
    }
    return durations;
  }

  void expect_opening_after_heal(double loss, Duration timeout, std::string_view behaviours) {
    start_congested_fleet(loss);
    turn_hostile_in(select_first_site(), 30, behaviours, behaviours);
    const Duration duration = 4s + random_.draw_index(12'000) * 1ms;
    isolate_hosts(select_first_site(), duration);
    fleet_->run_for(duration);
    ASSERT_EQ(count_serving(select_first_site()), 0);
    const Duration opening = measure_openings().front();
    fmt::print("opening_ms={}\n", to_milliseconds(opening));
    EXPECT_LE(opening, timeout);
  }

  // Each agent of the first site runs once per `interval`.
  void run_busy_site(Duration interval, HostIndex interval_count) {
    constexpr HostIndex kPhaseCount = 50;
    for (HostIndex step = 0; step < interval_count * kPhaseCount; ++step) {
      for (HostIndex host = step % kPhaseCount; host < site_sizes_[0]; host += kPhaseCount)
        get_host(host).pause_host(interval - 100us);
      fleet_->run_for(interval / kPhaseCount);
    }
  }

  void isolate_every_site(Duration duration) {
    fleet_->cut_links(duration, [&](HostIndex source, HostIndex destination) {
      return !get_membership().is_same_site(source, destination);
    });
  }

  void restart_fleet() {
    for (SimulatedHost& host : fleet_->get_hosts()) host.cut_power();
    fleet_->start_agents(100ms);
  }

  // No witness serves after either event, so the hostile ones resemble the main part of the fleet.
  void expect_opening_of_closed_fleet(std::string_view behaviour, Duration timeout_after_heal) {
    start_congested_fleet(0.15);
    turn_hostile(behaviour);
    isolate_every_site(6s);
    fleet_->run_for(6s);
    for (const bool is_restart : {false, true}) {
      if (is_restart) restart_fleet();
      const Duration opening = std::ranges::max(measure_openings());
      fmt::print("max_opening_ms={}\n", to_milliseconds(opening));
      EXPECT_LE(opening, is_restart ? 10s : timeout_after_heal);
    }
  }

  // Its own witnesses and the hostile ones are a quorum that reports no alert.
  void expect_third_to_wait_for_alert(std::size_t session_bytes, Duration cut_duration,
                                      Duration timeout) {
    start_congested_fleet(0.15);
    const IndexPredicate is_isolated = select_third();
    HostIndex origin = fleet_->get_hosts().size() - 1;
    while (is_isolated(origin)) --origin;
    turn_hostile("withhold", [&](HostIndex host) { return !is_isolated(host) && host != origin; });
    isolate_hosts(is_isolated, cut_duration);
    get_host(origin).send_trigger({}, session_bytes);
    fleet_->run_for(cut_duration);
    const TimePoint heal_time = fleet_->get_time();
    EXPECT_TRUE(wait_until_rejoined(is_isolated, timeout));
    fmt::print("opening_ms={}\n", to_milliseconds(fleet_->get_time() - heal_time));
  }

  std::vector<std::size_t> site_sizes_;
};

TEST_P(LeaseRequirement, cut_off_third_closes_and_stays_closed_despite_liars) {
  start_congested_fleet(0.15);
  const IndexPredicate is_isolated = select_third();
  turn_hostile_in(is_isolated, 30, "lie", "lie");
  fleet_->run_for(4s);
  isolate_hosts(is_isolated, 1h);
  expect_closure(is_isolated);
  const std::uint64_t lapse_count = fleet_->sum_counter(&Counters::lease_lapse_count);
  expect_traffic_below(kCeilingMegabits, get_soak_duration());
  EXPECT_EQ(count_serving(is_isolated), 0);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), lapse_count);
}

TEST_P(LeaseRequirement, third_that_returns_waits_for_a_slow_alert) {
  expect_third_to_wait_for_alert(20'000, 12s, 15s);
}

TEST_P(LeaseRequirement, third_that_returns_waits_for_a_transfer_of_any_duration) {
  expect_third_to_wait_for_alert(300'000, 60s, 5min);
}

TEST_P(LeaseRequirement, sites_that_cannot_receive_close) {
  start_congested_fleet(0);
  const IndexPredicate is_isolated = select_third();
  fleet_->cut_links(1h, [=](HostIndex source, HostIndex destination) {
    return !is_isolated(source) && is_isolated(destination);
  });
  expect_closure(is_isolated);
}

TEST_P(LeaseRequirement, site_that_cannot_send_gets_alerts) {
  start_congested_fleet(0.15);
  fleet_->cut_links(1h,
                    [is_isolated = select_first_site()](HostIndex source, HostIndex destination) {
                      return is_isolated(source) && !is_isolated(destination);
                    });
  fleet_->run_for(4s);
  fleet_->get_hosts().back().send_trigger({});
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(LeaseRequirement, half_of_all_packets_lost_closes_no_gate) {
  start_congested_fleet(0.5);
  fleet_->run_for(10s);
  turn_hostile_in(select_first_site(), 30, "silent", "silent");
  expect_no_closure(get_soak_duration());
}

TEST_P(LeaseRequirement, sudden_loss_queueing_and_hostility_close_no_gate) {
  settings_.network = {.wan_round_trip = 280ms, .wan_megabits_per_second = 2};
  start_sites(list_site_sizes());
  turn_hostile("withhold,silent");
  // The queues drop a further sixth.
  fleet_->get_world().get_network().set_wan_loss(0.4);
  fleet_->get_world().set_scan_load(1);
  expect_no_closure(5s);
}

TEST_P(LeaseRequirement, site_that_is_three_quarters_hostile_closes_no_gate) {
  start_congested_fleet(0.15);
  turn_hostile_in(select_first_site(), 75, "silent,withhold,garble,lie,flood-lease", "silent");
  expect_no_closure(get_soak_duration());
}

TEST_P(LeaseRequirement, agents_that_run_every_half_second_close_no_gate) {
  start_congested_fleet(0.15);
  run_busy_site(500ms, 30);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(LeaseRequirement, busy_agents_stay_open_when_the_root_and_half_of_their_site_fail) {
  settings_.network.wan_loss = 0.05;
  start_sites({200, 200, 200});
  const auto hosts = get_membership().get_layout().get_cell_hosts(0);
  for (std::size_t rank = 0; rank < hosts.size(); ++rank) {
    if (rank < 4 || random_.draw_index(2) == 0) get_host(hosts[rank]).cut_power();
  }
  run_busy_site(read_environment_integer("TOCSIN_BUSY_INTERVAL_MS", 500) * 1ms, 12);
  fmt::print("closure_count={}\n", fleet_->sum_counter(&Counters::lease_lapse_count));
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(LeaseRequirement, site_serves_within_three_seconds_of_a_heal_at_15_percent_loss) {
  expect_opening_after_heal(0.15, 3s, GetParam() % 2 == 0 ? "silent" : "silent,lie,flood-lease");
}

TEST_P(LeaseRequirement, site_serves_within_three_seconds_of_a_heal_among_liars) {
  expect_opening_after_heal(0.15, 3s, "silent,lie,flood-lease,invent-index");
}

TEST_P(LeaseRequirement, site_serves_within_five_seconds_of_a_heal_at_50_percent_loss) {
  expect_opening_after_heal(0.5, 5s,
                            GetParam() % 2 == 0 ? "silent" : "silent,lie,flood-lease,invent-index");
}

TEST_P(LeaseRequirement, sites_serve_within_ten_seconds_of_a_fleet_restart) {
  start_congested_fleet(GetParam() % 2 == 0 ? 0.15 : 0.5);
  turn_hostile_in(select_first_site(), 30, "silent", "silent");
  restart_fleet();
  std::vector<Duration> openings = measure_openings();
  std::ranges::sort(openings);
  fmt::print("median_opening_ms={} max_opening_ms={}\n",
             to_milliseconds(openings[openings.size() / 2]), to_milliseconds(openings.back()));
  EXPECT_LE(openings.back(), 10s);
}

TEST_P(LeaseRequirement, invented_digests_do_not_hold_the_fleet_closed) {
  expect_opening_of_closed_fleet("invent-digest", 3s);
}

TEST_P(LeaseRequirement, withheld_alerts_do_not_hold_the_fleet_closed) {
  expect_opening_of_closed_fleet("invent-index", 3s);
}

TEST_P(LeaseRequirement, deferred_and_trickled_alerts_hold_the_fleet_closed_only_for_a_poll) {
  start_congested_fleet(0.15);
  turn_hostile("stall-alert");
  isolate_every_site(6s);
  fleet_->run_for(6s);
  const TimePoint heal_time = fleet_->get_time();
  expect_traffic_below(kCeilingMegabits, 20s);
  EXPECT_TRUE(wait_until_serving(160s));
  fmt::print("opening_ms={}\n", to_milliseconds(fleet_->get_time() - heal_time));
}

TEST_P(LeaseRequirement, traffic_stays_below_the_ceiling_in_every_state) {
  settings_.network.wan_round_trip = 280ms;
  start_sites(list_site_sizes());
  fleet_->run_for(5s);
  expect_traffic_below(kCeilingMegabits / 2, 10s, 5s);
  restart_fleet();
  expect_traffic_below(kCeilingMegabits, 5s);
  isolate_every_site(4s);
  expect_traffic_below(kCeilingMegabits, 8s);
  turn_hostile("flood-lease", std::not_fn(select_first_site()));
  turn_hosts_hostile(1, "flood-lease", select_first_site());
  expect_no_closure(20s);
}

TEST_P(LeaseRequirement, large_site_with_many_tiny_sites_stays_below_the_ceiling) {
  std::vector<std::size_t> site_sizes(60, 2);
  site_sizes[0] = 280;
  settings_.network.wan_megabits_per_second = 2;
  settings_.network.wan_round_trip = 280ms;
  settings_.network.wan_loss = 0.15;
  start_sites(site_sizes);
  fleet_->run_for(20s);
  turn_hosts_hostile(84, "silent", select_first_site());
  expect_no_closure(15s);
}

TEST_P(LeaseRequirement, site_reopens_without_its_relays) {
  start_sites(list_site_sizes());
  const auto hosts = get_membership().get_layout().get_cell_hosts(0);
  for (const HostIndex host : hosts.first(std::min<std::size_t>(400, hosts.size() * 2 / 3))) {
    get_host(host).cut_power();
  }
  fleet_->run_for(3s);
  EXPECT_TRUE(wait_until_serving(20s));
  fleet_->run_for(10s);
  expect_no_closure(10s);
}

// The attacker spends 1% of the fleet, or enough for one committee, on the first committees.
TEST_P(LeaseRequirement, fleet_reopens_without_its_witnesses) {
  start_sites(list_site_sizes(2500));
  const std::size_t host_count = fleet_->get_hosts().size();
  std::size_t remaining_count = std::max<std::size_t>(host_count / 100, 80);
  overlay::Epoch epoch = 0;
  for (; remaining_count >= 80; remaining_count -= 80) {
    const auto& witnesses = get_membership().get_layout().get_committee(epoch++).witnesses;
    for (const HostIndex host : random_.draw_sample(witnesses, 80)) get_host(host).cut_power();
  }
  expect_closure([](HostIndex /*host*/) { return true; });
  expect_traffic_below(kCeilingMegabits, epoch * 10s);
  EXPECT_TRUE(wait_until_serving(15s));
  // A new roster starts from the first committee again.
  std::vector<overlay::Member> members(host_count);
  for (HostIndex host = 0; host < host_count; ++host)
    members[host] = get_membership().get_member(host);
  const Bytes roster = fleet_->sign_roster(members);
  for (SimulatedHost& host : fleet_->get_hosts()) host.install_roster(roster);
  expect_no_closure(epoch * 10s + 5s);
  EXPECT_TRUE(
      wait_until_all([](const SimulatedHost& host) { return host.get_status().epoch > 0; }, 10s));
}

TEST_P(LeaseRequirement, boosts_leave_budget_for_statements) {
  std::vector<std::size_t> sizes(8, 40);
  sizes.resize(40, 2);
  start_sites(sizes);
  // Every site has a host that asks for boosts.
  for (HostIndex host = 1; host < 384; host += host < 320 ? 4 : 2) {
    get_host(host).turn_hostile(hostile::Behaviour::FloodLease);
  }
  fleet_->run_for(60s);
  get_host(0).kill_agent();
  get_host(0).start_agent();
  EXPECT_TRUE(wait_until_serving(30s));
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(LeaseRequirement, restarted_third_waits_for_a_slow_alert) {
  start_congested_fleet(0.15);
  const IndexPredicate is_restarted = select_third();
  HostIndex origin = fleet_->get_hosts().size() - 1;
  while (is_restarted(origin)) --origin;
  turn_hostile("withhold", [&](HostIndex host) { return !is_restarted(host) && host != origin; });
  for (HostIndex host = 0; host < fleet_->get_hosts().size(); ++host)
    if (is_restarted(host)) get_host(host).kill_agent();
  get_host(origin).send_trigger({}, 20'000);
  fleet_->run_for(20s);
  for (HostIndex host = 0; host < fleet_->get_hosts().size(); ++host)
    if (is_restarted(host)) get_host(host).start_agent();
  EXPECT_TRUE(wait_until_rejoined(is_restarted, 35s));
}

TEST_P(LeaseRequirement, site_opens_without_its_honest_relays) {
  start_sites({200, 300, 300});
  const auto ranked_hosts = get_membership().get_layout().get_cell_hosts(0);
  for (std::size_t rank = 0; rank < 32; ++rank) {
    SimulatedHost& relay = get_host(ranked_hosts[rank]);
    rank % 3 == 2 ? relay.turn_hostile(hostile::Behaviour::Withhold) : relay.cut_power();
  }
  isolate_hosts(select_first_site(), 5s);
  fleet_->run_for(5s);
  EXPECT_TRUE(wait_until_serving(40s));
  fleet_->run_for(5s);
  EXPECT_EQ(count_serving(select_first_site()), 168);
}

TEST_P(LeaseRequirement, third_of_many_sites_closes) {
  start_sites(std::vector<std::size_t>(300, 2));
  const IndexPredicate is_isolated = [](HostIndex host) { return host < 200; };
  isolate_hosts(is_isolated, 1h);
  fleet_->run_for(6s);
  EXPECT_EQ(count_serving(is_isolated), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, LeaseRequirement, list_seeds(2));

class CatchUpTraffic : public LeaseRequirement {};

TEST_P(CatchUpTraffic, hundreds_of_restarted_sites_keep_lying_witnesses_below_the_ceiling) {
  settings_.network.wan_round_trip = 280ms;
  start_sites(std::vector<std::size_t>(260, 1));
  const overlay::FleetLayout& layout = get_membership().get_layout();
  ASSERT_TRUE(layout.has_carriers());
  const auto liars = std::span(layout.get_committee(0).witnesses).first(4);
  for (const HostIndex host : liars) get_host(host).turn_hostile(hostile::Behaviour::InventDigest);
  restart_fleet();
  fleet_->run_for(100ms);
  const auto count_received_bytes = [&] {
    return fleet_->get_world().get_honest_wan_traffic()[liars.front()].received_bytes;
  };
  for (Duration timeout = 10s; fleet_->count_hosts(std::not_fn(&SimulatedHost::is_serving)) > 0;
       timeout -= 1s) {
    ASSERT_GT(timeout, 0s);
    const std::uint64_t initial_bytes = count_received_bytes();
    fleet_->run_for(1s);
    const double megabits = 8e-6 * static_cast<double>(count_received_bytes() - initial_bytes);
    fmt::print("megabits_per_second={:.3f}\n", megabits);
    EXPECT_LT(megabits, kCeilingMegabits);
  }
}

// Enough sites for carriers.
class ManySites : public LeaseRequirement {
 protected:
  void SetUp() override {
    settings_.network = {.wan_round_trip = 280ms, .wan_loss = 0.05, .wan_megabits_per_second = 2};
    start_sites(std::vector<std::size_t>(400, 3));
    ASSERT_TRUE(get_membership().get_layout().has_carriers());
  }

  // Of each site, in the busier direction. Sorted.
  std::vector<double> measure_megabits_per_second(Duration duration) {
    const auto before = fleet_->get_world().get_honest_wan_traffic();
    fleet_->run_for(duration);
    std::vector<double> rates;
    for (const scenario::WanTraffic& after : fleet_->get_world().get_honest_wan_traffic()) {
      const auto byte_count = std::max(after.sent_bytes - before[rates.size()].sent_bytes,
                                       after.received_bytes - before[rates.size()].received_bytes);
      rates.push_back(0.008 * static_cast<double>(byte_count) / to_milliseconds(duration));
    }
    std::ranges::sort(rates);
    return rates;
  }

  void expect_opening_below_ceiling(Duration timeout) {
    for (; count_serving([](HostIndex /*host*/) { return true; }) < 1200; timeout -= 1s) {
      ASSERT_GT(timeout, 0s);
      EXPECT_LT(measure_megabits_per_second(1s).back(), kCeilingMegabits);
    }
  }
};

TEST_P(ManySites, traffic_is_low_while_open_and_below_the_ceiling_while_opening) {
  fleet_->run_for(3s);
  const std::vector<double> rates = measure_megabits_per_second(3s);
  fmt::print("median_megabits_per_second={:.3f} max={:.3f}\n", rates[200], rates.back());
  EXPECT_LT(rates[200], 0.15);
  EXPECT_LT(rates.back(), 0.3);
  isolate_every_site(4s);
  fleet_->run_for(4s);
  expect_opening_below_ceiling(5s);
  restart_fleet();
  expect_opening_below_ceiling(10s);
}

TEST_P(ManySites, loss_of_every_carrier_closes_no_gate) {
  const overlay::FleetLayout& layout = get_membership().get_layout();
  for (const overlay::CellIndex cell : layout.get_carried_cells()) {
    if (layout.get_stripe(cell)) get_host(layout.get_cell_hosts(cell).front()).cut_power();
  }
  expect_no_closure(8s);
}

TEST_P(ManySites, cut_off_third_closes_despite_liars_and_the_rest_serves) {
  const IndexPredicate is_isolated = select_third();
  turn_hostile_in(is_isolated, 30, "lie", "lie");
  fleet_->run_for(2s);
  isolate_hosts(is_isolated, 1h);
  expect_closure(is_isolated);
  fleet_->run_for(3s);
  EXPECT_EQ(count_serving(is_isolated), 0);
  EXPECT_EQ(fleet_->count_hosts([&](const SimulatedHost& host) {
    return !is_isolated(host.get_index()) && host.get_status().counters.lease_lapse_count > 0;
  }),
            0);
}

INSTANTIATE_TEST_SUITE_P(Seed, ManySites, list_seeds(1));
INSTANTIATE_TEST_SUITE_P(Seed, CatchUpTraffic, list_seeds(1));

// The witnesses of the ten larger sites share small budgets, so their statements come slowly.
class UnevenSites : public LeaseRequirement {};

TEST_P(UnevenSites, hosts_fetch_a_reserve_of_statements_and_stay_open_among_silent_neighbours) {
  settings_.network.wan_loss = 0.05;
  std::vector<std::size_t> site_sizes(10, 24);
  site_sizes.resize(300, 2);
  start_sites(site_sizes);
  fleet_->run_for(2s);
  const auto lacks_reserve = [](const SimulatedHost& host) {
    return host.get_status().heard_witnesses.size() < 115;
  };
  EXPECT_EQ(fleet_->count_hosts(lacks_reserve), 0);
  turn_hosts_hostile(230, "silent", [](HostIndex host) { return host < 240 && host % 24 != 0; });
  expect_no_closure(8s);
}

INSTANTIATE_TEST_SUITE_P(Seed, UnevenSites, list_seeds(1));

class ElectionTraffic : public LeaseRequirement {
 protected:
  // Voting starts 10 s after the closure.
  void measure_first_election() {
    const auto& witnesses = get_membership().get_layout().get_committee(0).witnesses;
    for (const HostIndex host : random_.draw_sample(witnesses, 80)) get_host(host).cut_power();
    expect_closure([](HostIndex /*host*/) { return true; });
    expect_traffic_below(kCeilingMegabits, 15s);
    EXPECT_EQ(fleet_->count_hosts(std::not_fn(&SimulatedHost::is_serving)), 0);
  }
};

TEST_P(ElectionTraffic, first_election_stays_below_the_ceiling) {
  start_sites(list_site_sizes(2500));
  measure_first_election();
}

TEST_P(ElectionTraffic, election_among_many_sites_stays_below_the_ceiling) {
  settings_.network = {.wan_round_trip = 280ms, .wan_megabits_per_second = 2};
  settings_.network.wan_loss = 0.15;
  std::vector<std::size_t> site_sizes(41, 50);
  site_sizes[0] = 500;
  start_sites(site_sizes);
  measure_first_election();
}

INSTANTIATE_TEST_SUITE_P(Seed, ElectionTraffic, list_seeds(1, 30001));

}  // namespace
}  // namespace tocsin::sim
