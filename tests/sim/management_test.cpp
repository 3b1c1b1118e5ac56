#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

using overlay::HostReport;

class Management : public FleetFixture {
 protected:
  Result<> start_query(std::size_t host_count, Duration timeout) {
    std::vector<HostIndex> hosts(host_count);
    std::iota(hosts.begin(), hosts.end(), 0);
    return get_host(0).get_node().start_fleet_query(
        hosts, overlay::ReportDetail::Full, timeout,
        [this](std::vector<HostReport> reports) { reports_ = std::move(reports); },
        fleet_->get_time());
  }

  std::vector<HostReport> reports_;
};

TEST_P(Management, newer_roster_spreads_and_disconnects_a_removed_host) {
  // The hosts that are not installed make the roster longer than one chunk.
  auto hosts = make_sites({50, 30, 20});
  hosts.resize(3000, {.site_index = 3, .is_counted = false});
  create_fleet(hosts);
  for (HostIndex host = 0; host < 100; ++host) get_host(host).start_agent();
  ASSERT_TRUE(wait_until_serving(3s));
  const std::uint64_t initial_dial_count = get_host(1).get_status().counters.dial_count;
  std::vector<overlay::Member> members;
  for (HostIndex host = hosts.size() - 1; host > 0; --host) {
    members.push_back(fleet_->get_world().get_membership()->get_member(host));
  }
  get_host(99).install_roster(fleet_->sign_roster(members));
  EXPECT_TRUE(wait_until_all(
      [](const SimulatedHost& host) {
        return host.get_index() == 0 || host.get_roster_version() == 2;
      },
      30s));
  fleet_->run_for(4s);
  EXPECT_EQ(get_host(0).get_status().peer_count, 0);
  get_host(0).kill_agent();
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  EXPECT_LE(get_host(1).get_status().counters.dial_count, initial_dial_count + 4);
  get_host(1).send_trigger({});
  EXPECT_TRUE(wait_until_protected({}, 200ms));
}

TEST_P(Management, roster_reaches_every_honest_host_and_then_a_returning_site) {
  start_fleet(make_sites({200, 60, 30, 9, 1}));
  turn_hostile("silent");
  const auto is_away = [](HostIndex host) { return host >= 260 && host < 290; };
  isolate_hosts(is_away, 60s);
  std::vector<overlay::Member> members;
  for (HostIndex host = 0; host < 300; ++host)
    members.push_back(fleet_->get_world().get_membership()->get_member(host));
  get_host(0).install_roster(fleet_->sign_roster(members));
  EXPECT_TRUE(wait_until_all(
      [&](const SimulatedHost& host) {
        return host.get_roster_version() == (is_away(host.get_index()) ? 1 : 2);
      },
      30s));
  fleet_->run_for(60s);
  EXPECT_TRUE(wait_until_all(
      [](const SimulatedHost& host) { return host.get_roster_version() == 2; }, 60s));
}

TEST_P(Management, directive_reaches_every_honest_host_and_then_a_returning_site) {
  start_fleet(make_sites({200, 60, 30, 9, 1}));
  turn_hostile("silent");
  const auto is_away = [](HostIndex host) { return host >= 260 && host < 290; };
  fleet_->cut_links(
      20s, [&](HostIndex source, HostIndex target) { return is_away(source) != is_away(target); });
  get_host(0).issue_directive("directive");
  EXPECT_TRUE(wait_until_all(
      [&](const SimulatedHost& host) {
        return host.get_directive_count() == (is_away(host.get_index()) ? 0 : 1);
      },
      5s));
  fleet_->run_for(20s);
  EXPECT_TRUE(wait_until_all(&SimulatedHost::get_directive_count, 10s));
}

TEST_P(Management, fleet_query_reports_every_host) {
  start_fleet(make_sites({200, 100}));
  const std::size_t initial_peer_count = get_host(0).get_status().peer_count;
  get_host(7).kill_agent();
  get_host(8).cut_power();
  get_host(9).turn_hostile(hostile::Behaviour::Silent);
  ASSERT_TRUE(start_query(300, 10s));
  EXPECT_FALSE(start_query(300, 10s));
  fleet_->run_for(5s);
  ASSERT_EQ(reports_.size(), 300);
  for (const HostReport& report : reports_) {
    const bool is_reachable = report.host < 7 || report.host > 9;
    EXPECT_EQ(report.state,
              is_reachable ? HostReport::State::Answered : HostReport::State::Unreachable);
    const Bytes expected = std::to_string(report.host) + Bytes(std::size_t{16} * report.host, ' ');
    EXPECT_EQ(report.report, is_reachable ? expected.substr(0, overlay::kMaxReportBytes) : "");
  }
  EXPECT_LE(get_host(0).get_status().peer_count, initial_peer_count + 6);
}

TEST_P(Management, fleet_query_ends_at_its_timeout) {
  create_fleet(make_sites({1, 299}));
  get_host(0).start_agent();
  fleet_->run_for(1s);
  EXPECT_FALSE(start_query(301, 10ms));
  ASSERT_TRUE(start_query(300, 10ms));
  fleet_->run_for(11ms);
  ASSERT_EQ(reports_.size(), 300);
  EXPECT_EQ(reports_.back().state, HostReport::State::NotAsked);
}

TEST_P(Management, fleet_query_asks_installed_hosts_first) {
  std::vector<HostSpec> hosts(1000, {.is_counted = false});
  hosts.front().is_counted = hosts.back().is_counted = true;
  create_fleet(hosts);
  for (const HostIndex host : {0, 999}) get_host(host).start_agent();
  fleet_->run_for(1s);
  ASSERT_TRUE(start_query(1000, 1s));
  fleet_->run_for(2s);
  ASSERT_EQ(reports_.size(), 1000);
  EXPECT_EQ(reports_.back().state, HostReport::State::Answered);
}

INSTANTIATE_TEST_SUITE_P(Seed, Management, list_seeds());

}  // namespace
}  // namespace tocsin::sim
