#include "drill/plan.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <asio/ip/network_v4.hpp>
#include <set>

#include "drill/traffic.h"
#include "scenario/worm.h"
#include "tests/support/result_matchers.h"

namespace tocsin::drill {
namespace {

using namespace std::chrono_literals;
using scenario::FleetLayout;
using scenario::Role;
using scenario::ScenarioOptions;

std::size_t count_hosts(const FleetLayout& layout, std::size_t site, Role role) {
  return std::count_if(layout.hosts.begin(), layout.hosts.end(),
                       [&](const auto& host) { return host.site == site && host.role == role; });
}

RC_GTEST_PROP(FleetLayout, keeps_its_invariants_or_is_refused, (std::uint64_t seed)) {
  const ScenarioOptions options{.host_count = *rc::gen::inRange<std::size_t>(1, 300),
                                .site_count = *rc::gen::inRange<std::size_t>(0, 12),
                                .seed = seed,
                                .hostile_share = *rc::gen::inRange(0, 11) / 10.0,
                                .patched_share = *rc::gen::inRange(0, 11) / 10.0,
                                .origin_site_host_count = *rc::gen::inRange<std::size_t>(0, 8)};
  const Result<FleetLayout> layout = plan_fleet(options);
  if (!layout) return;
  RC_ASSERT(layout->hosts.size() == options.host_count);
  RC_ASSERT(layout->hosts.back().site + 1 == layout->site_count);
  RC_ASSERT(layout->list_hosts(Role::Hostile).size() ==
            scenario::apply_share(options.hostile_share, options.host_count));
  for (const std::size_t origin : {layout->origin, layout->second_origin}) {
    RC_ASSERT(layout->hosts[origin].role == Role::Vulnerable);
    RC_ASSERT(layout->hosts[origin].is_detecting);
  }
}

TEST(FleetLayout, puts_the_origin_in_the_smallest_site_where_hostile_hosts_cluster) {
  const FleetLayout layout = require_value(
      scenario::plan_fleet({.host_count = 1000, .site_count = 8, .hostile_share = 0.3}));
  EXPECT_EQ(layout.hosts[layout.origin].site, 7U);
  EXPECT_GT(3 * count_hosts(layout, 7, Role::Hostile),
            2 * count_hosts(layout, 7, Role::Vulnerable));
}

TEST(FleetLayout, builds_the_requested_origin_site) {
  const FleetLayout layout = require_value(scenario::plan_fleet({.host_count = 1000,
                                                                 .hostile_share = 0.3,
                                                                 .origin_site_host_count = 5,
                                                                 .origin_site_hostile_count = 3}));
  EXPECT_EQ(count_hosts(layout, layout.hosts[layout.origin].site, Role::Hostile), 3U);
  EXPECT_EQ(count_hosts(layout, layout.hosts[layout.origin].site, Role::Vulnerable), 2U);
}

TEST(ProbeSchedule, doubles_the_infected_count_every_doubling_time) {
  const ScenarioOptions options{.host_count = 200'000, .initial_infected_count = 1000};
  const FleetLayout layout = require_value(plan_fleet(options));
  std::set<std::size_t> infected(layout.initially_infected.begin(),
                                 layout.initially_infected.end());
  scenario::ProbeSchedule schedule(options, layout);
  for (auto probe = schedule.draw_next_probe(); probe.time < 16s;
       probe = schedule.draw_next_probe()) {
    const bool is_detected = layout.hosts[probe.target].is_detecting;
    ASSERT_FALSE(is_detected && probe.time <= options.detection_delay);
    if (infected.contains(probe.source) && !is_detected) infected.insert(probe.target);
  }
  EXPECT_NEAR(static_cast<double>(infected.size()), 4000, 400);
}

TEST(ProbeSchedule, keeps_the_growth_rate_when_a_third_of_the_fleet_is_infected) {
  const ScenarioOptions options{.host_count = 200'000, .initial_infected_count = 60'000};
  const FleetLayout layout = require_value(plan_fleet(options));
  std::set<std::size_t> infected(layout.initially_infected.begin(),
                                 layout.initially_infected.end());
  scenario::ProbeSchedule schedule(options, layout);
  for (scenario::Probe probe; (probe = schedule.draw_next_probe()).time < 400ms;) {
    if (infected.contains(probe.source) && !layout.hosts[probe.target].is_detecting)
      infected.insert(probe.target);
  }
  EXPECT_NEAR(static_cast<double>(infected.size()), 60'000 * std::exp2(0.4 / 8), 200);
}

TEST(Traffic, variants_are_distinct_valid_alerts) {
  std::set<Bytes> encodings;
  for (std::size_t index = 0; index < 2000; ++index) {
    const Alert alert = make_alert(generate_numbered_variant(1, index, index % kMaxBugCount));
    require_value(validate_alert(alert));
    encodings.insert(encode_alert(alert));
  }
  EXPECT_EQ(encodings.size(), 2000U);
}

TEST(Fault, parses_target_and_anchored_times) {
  const FleetLayout layout = require_value(scenario::plan_fleet({.host_count = 50}));
  const Fault fault = require_value(parse_fault("pause:10%:250ms:protected+1s", layout, 1));
  EXPECT_EQ(fault.type.kind, FaultKind::Pause);
  EXPECT_EQ(fault.target_hosts.size(), 5U);
  EXPECT_THAT(fault.target_hosts, testing::Not(testing::Contains(layout.origin)));
  EXPECT_EQ(fault.start.delay, 250ms);
  EXPECT_EQ(fault.end.anchor, Anchor::Protected);
  EXPECT_EQ(fault.end.delay, 1s);
  EXPECT_TRUE(has_error(parse_fault("melt:all:0s:1s", layout, 1), "kind=melt"));
  EXPECT_TRUE(has_error(parse_fault("crash:host-50:0s:1s", layout, 1), "target=host-50"));
  EXPECT_TRUE(has_error(parse_fault("crash:all:2s:1s", layout, 1), "end=1s precedes start=2s"));
}

RC_GTEST_PROP(Fault, names_the_option_or_selects_hosts_after_any_insertion,
              (const std::string& insertion)) {
  static const FleetLayout layout = require_value(scenario::plan_fleet({}));
  std::string text = "crash:1%:saved+1s:protected";
  text.insert(*rc::gen::inRange<std::size_t>(0, text.size()), insertion);
  const Result<Fault> fault = parse_fault(text, layout, 1);
  RC_ASSERT((fault ? !fault->target_hosts.empty() : fault.error().message.starts_with("--fault=")));
}

TEST(DrillPlan, gives_each_host_to_one_machine_of_its_site) {
  DrillOptions options{.scenario = {.host_count = 100},
                       .machines = {"192.0.2.1@a", "192.0.2.2@b", "192.0.2.3@a"}};
  std::multiset<std::size_t> assigned_hosts;
  for (options.machine_index = 0; options.machine_index < 3; ++options.machine_index) {
    const DrillPlan plan = require_value(make_plan(options));
    for (const std::size_t host : plan.local_hosts) {
      assigned_hosts.insert(host);
      EXPECT_EQ(assigned_hosts.count(host), 1U);
      EXPECT_EQ(plan.layout.hosts[host].site, options.machine_index % 2);
      EXPECT_TRUE(is_loopback(plan.placements[host].service_endpoint));
    }
  }
  EXPECT_EQ(assigned_hosts.size(), 100U);
  EXPECT_TRUE(has_error(make_plan(options), "--machine-index=3"));
  options.machine_index = 0;
  options.base_port = 16380;
  EXPECT_TRUE(has_error(make_plan(options), "ports above 16383"));
}

TEST(DrillPlan, divides_machines_into_sites_if_sites_outnumber_them) {
  DrillOptions options{.scenario = {.host_count = 100, .site_count = 7},
                       .machines = {"192.0.2.1", "192.0.2.2", "192.0.2.3"}};
  const DrillPlan plan = require_value(make_plan(options));
  std::map<std::size_t, std::set<std::size_t>> machines_by_site;
  for (std::size_t host = 0; host < plan.placements.size(); ++host)
    machines_by_site[plan.layout.hosts[host].site].insert(plan.placements[host].machine);
  EXPECT_EQ(machines_by_site,
            (decltype(machines_by_site){
                {0, {0}}, {1, {0}}, {2, {1}}, {3, {1}}, {4, {2}}, {5, {2}}, {6, {2}}}));
  options.scenario.site_count = 101;
  EXPECT_TRUE(has_error(make_plan(options), "--sites=101 with --hosts=100 leaves a site"));
}

TEST(DrillPlan, gives_each_of_1000_sites_its_own_network) {
  const DrillPlan plan =
      require_value(make_plan({.scenario = {.host_count = 4000, .site_count = 1000}}));
  std::set<std::uint32_t> addresses;
  for (std::size_t host = 0; host < plan.placements.size(); ++host) {
    const std::size_t site = plan.layout.hosts[host].site;
    const auto address = asio::ip::make_address_v4(plan.placements[host].peer_endpoint.address);
    const auto network = asio::ip::make_network_v4(get_site_network(site));
    ASSERT_EQ(asio::ip::network_v4(address, network.prefix_length()).canonical(), network);
    ASSERT_EQ(find_address_site(address.to_uint()), site);
    addresses.insert(address.to_uint());
  }
  EXPECT_EQ(addresses.size(), 4000U);
}

}  // namespace
}  // namespace tocsin::drill
