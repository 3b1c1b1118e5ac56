// Summaries through collectors. TOCSIN_HOST_COUNT and TOCSIN_SITE_COUNT select a larger fleet.
#include <thread>

#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

using overlay::HostReport;

// The querier is host 1, which has no exemption, in a small site.
class SummaryQuery : public FleetFixture {
 protected:
  void SetUp() override {
    const std::size_t site_count = read_environment_integer("TOCSIN_SITE_COUNT", 8);
    std::vector<std::size_t> sizes(site_count,
                                   read_environment_integer("TOCSIN_HOST_COUNT", 560) / site_count);
    sizes.front() = 3;
    settings_.network.wan_loss = 0.05;
    if (site_count > 8) settings_.thread_count = std::thread::hardware_concurrency();
    start_fleet(make_sites(sizes));
    for (SimulatedHost& host : fleet_->get_hosts())
      host.set_summary(make_summary(host.get_index()));
  }

  // One host in 100 has a summary of its own, and the others share five.
  [[nodiscard]] Bytes make_summary(HostIndex host) const {
    return fmt::format("{:<500}",
                       fmt::format("{} {}", host % 100 == 0 ? host : host % 5, version_));
  }

  void start_query() {
    std::vector<HostIndex> hosts(fleet_->get_hosts().size());
    std::iota(hosts.begin(), hosts.end(), 0);
    reports_.clear();
    ASSERT_TRUE(get_host(1).get_node().start_fleet_query(
        hosts, overlay::ReportDetail::Summary, 2min,
        [this](std::vector<HostReport> reports) { reports_ = std::move(reports); },
        fleet_->get_time()));
  }

  // Returns how many chunks of reports the querier received.
  std::uint64_t finish_query() {
    const TimePoint start_time = fleet_->get_time();
    const std::uint64_t initial_count = get_host(1).get_datagram_counts()[0x79];
    const auto initial_traffic = fleet_->get_world().get_honest_wan_traffic()[0];
    for (auto before = initial_traffic; reports_.empty();) {
      for (int step = 0; step < 10 && reports_.empty(); ++step) fleet_->run_for(100ms);
      const auto after = fleet_->get_world().get_honest_wan_traffic()[0];
      EXPECT_LT(after.sent_bytes - before.sent_bytes, 125'000);
      EXPECT_LT(after.received_bytes - std::exchange(before, after).received_bytes, 125'000);
    }
    fmt::print("query_ms={} received_bytes={}\n", to_milliseconds(fleet_->get_time() - start_time),
               fleet_->get_world().get_honest_wan_traffic()[0].received_bytes -
                   initial_traffic.received_bytes);
    for (const HostReport& report : reports_) {
      const SimulatedHost& host = get_host(report.host);
      if (!host.is_honest()) continue;
      EXPECT_EQ(report.state,
                host.is_running() ? HostReport::State::Answered : HostReport::State::Unreachable);
      EXPECT_EQ(report.report, host.is_running() ? make_summary(report.host) : "") << report.host;
    }
    return get_host(1).get_datagram_counts()[0x79] - initial_count;
  }

  std::uint64_t run_query() {
    start_query();
    return finish_query();
  }

  int version_ = 0;
  std::vector<HostReport> reports_;
};

TEST_P(SummaryQuery, fetches_each_distinct_summary_once_and_again_only_after_a_change) {
  const std::size_t host_count = fleet_->get_hosts().size();
  // The querier's two neighbours are too few for a collector.
  EXPECT_LE(run_query(), 2 + 5 + host_count / 100 + 5);
  EXPECT_LE(run_query(), 2);
  ++version_;
  for (SimulatedHost& host : fleet_->get_hosts()) host.set_summary(make_summary(host.get_index()));
  EXPECT_GE(run_query(), 5);
}

TEST_P(SummaryQuery, hostile_collectors_cannot_drop_or_exchange_summaries) {
  get_host(50).cut_power();
  turn_hostile("withhold,garble", [](HostIndex host) { return host > 2 && host != 50; });
  run_query();
}

TEST_P(SummaryQuery, host_in_a_group_of_silent_hosts_answers) {
  for (HostIndex host = 3; host < 72; ++host)
    get_host(host).turn_hostile(hostile::Behaviour::Silent);
  run_query();
}

TEST_P(SummaryQuery, query_continues_after_a_revision_that_moves_every_index) {
  start_query();
  fleet_->run_for(50ms);
  std::vector<overlay::Member> members;
  for (HostIndex host = fleet_->get_hosts().size(); host-- > 0;)
    members.push_back(fleet_->get_world().get_membership()->get_member(host));
  const Bytes roster = fleet_->sign_revision(members);
  for (SimulatedHost& host : fleet_->get_hosts()) host.install_roster(roster);
  finish_query();
}

INSTANTIATE_TEST_SUITE_P(Seed, SummaryQuery, list_seeds(1));

}  // namespace
}  // namespace tocsin::sim
