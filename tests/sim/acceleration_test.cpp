// The paths that only make a flood faster: unchecked alerts, compression and stripes. Times are
// simulated, so their limits do not depend on the machine.
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

constexpr std::size_t kLargeAlertBytes = std::size_t{768} << 10;

class Acceleration : public FleetFixture {
 protected:
  // The sum over all sites, of honest hosts.
  std::uint64_t count_wan_bytes() {
    std::uint64_t byte_count = 0;
    for (const auto& traffic : fleet_->get_world().get_honest_wan_traffic())
      byte_count += traffic.sent_bytes;
    return byte_count;
  }

  void start_fleet_on_thin_links(std::size_t site_count = 6, std::size_t site_size = 12) {
    settings_.network.wan_megabits_per_second = 10;
    settings_.network.wan_loss = 0.05;
    start_fleet(make_sites(std::vector(site_count, site_size)));
  }

  void publish_alert(HostIndex host, const Bytes& encoded_alert) {
    get_host(host).store_proof({}, encoded_alert);
    const overlay::Claim claim = make_claim(get_host(host).get_build(), 0);
    get_host(host).get_node().publish_alert(claim, encoded_alert, fleet_->get_time());
    get_host(host).get_node().handle_filter_enforced(claim, fleet_->get_time());
  }

  void TearDown() override {
    EXPECT_EQ(fleet_->count_muted_honest_hosts(), 0);
    EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  }
};

// Detection, one crossing and the filter take 76 ms.
TEST_P(Acceleration, slow_checks_run_in_parallel) {
  settings_.costs.check_padding = 200ms;
  start_fleet(make_sites({10, 100, 60}));
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected({}, 300ms));
  EXPECT_EQ(fleet_->get_max_valid_check_count(), 1);
}

TEST_P(Acceleration, two_checks_lie_in_sequence_among_forgers) {
  settings_.costs.check_padding = 200ms;
  start_fleet(make_sites({20, 100, 60}));
  turn_hostile("forge,withhold");
  fleet_->run_for(3s);
  get_host(0).send_trigger({});
  fleet_->run_for(510ms);
  // The others are checking a forgery.
  EXPECT_GT(fleet_->count_hosts([](const SimulatedHost& host) { return host.has_filter(); }), 100);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Acceleration, fast_checks_pass_nothing_on_unchecked) {
  std::vector<std::uint64_t> message_counts;
  for (const bool is_enabled : {false, true}) {
    settings_.overlay.forwards_before_verifying = is_enabled;
    random_ = {GetParam(), "test"};
    start_fleet(make_sites({30, 30}));
    get_host(0).send_trigger({});
    fleet_->run_for(1s);
    message_counts.push_back(fleet_->sum_counter(&Counters::sent_message_count));
  }
  EXPECT_EQ(message_counts[0], message_counts[1]);
}

TEST_P(Acceleration, proof_is_not_pushed_to_peers_that_are_checking_the_alert) {
  constexpr std::size_t kHostCount = 100;
  settings_.costs.check_padding = 100ms;
  start_fleet(make_sites({kHostCount}));
  fleet_->run_for(5s);
  const std::uint64_t initial_count = fleet_->sum_counter(&Counters::sent_message_count);
  get_host(0).send_trigger({});
  ASSERT_TRUE(wait_until_protected({}, 200ms));
  // Each host is the source of half of its 16 links. Proofs would add about 12 messages.
  EXPECT_LT(fleet_->sum_counter(&Counters::sent_message_count) - initial_count, 15 * kHostCount);
}

TEST_P(Acceleration, inconclusive_check_of_an_unchecked_alert_is_retried_without_a_repair) {
  settings_.costs.check_padding = 200ms;
  start_fleet(make_sites({100}));
  // Their checks end after those of their neighbours.
  for (HostIndex host = 10; host < 100; host += 10)
    get_host(host).slow_down_checks(30ms, /*first_attempt_index=*/1);
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected({}, 560ms));
}

TEST_P(Acceleration, host_that_ignores_unchecked_alerts_gets_a_proof_without_a_repair) {
  settings_.costs.check_padding = 100ms;
  start_fleet(make_sites({100}));
  // An inconclusive check makes it ignore them for 1 s.
  get_host(50).slow_down_checks({}, /*first_attempt_index=*/1);
  get_host(0).send_trigger({});
  ASSERT_TRUE(wait_until_protected({}, 500ms));
  get_host(50).slow_down_checks({});
  get_host(0).send_trigger({.bug_index = 1});
  EXPECT_TRUE(wait_until_protected({.bug_index = 1}, 270ms));
}

TEST_P(Acceleration, unchecked_forgeries_cost_few_checks_and_blame_nobody) {
  settings_.costs.check_padding = 50ms;
  start_fleet(make_sites({30, 30}));
  turn_hostile("forge-unchecked");
  fleet_->run_for(30s);
  // Pauses of 1, 2, 4, 8 and 16 s.
  for (const HostIndex host : {0, 1})
    EXPECT_EQ(get_host(host).get_status().counters.check_count, 5);
  EXPECT_EQ(fleet_->sum_counter(&Counters::penalty_count), 0);
  EXPECT_EQ(fleet_->count_hosts([](const SimulatedHost& host) { return host.has_filter(); }), 0);
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected({}, 500ms));
}

TEST_P(Acceleration, host_without_an_honest_neighbour_gets_the_alert_over_a_repair_link) {
  settings_.overlay.neighbour_count = 4;
  settings_.overlay.cohort_link_count = 0;
  start_fleet(make_sites({200}));
  turn_hostile("withhold");
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected({}, 150ms));
}

TEST_P(Acceleration, alert_with_filler_travels_as_a_small_one) {
  start_fleet_on_thin_links();
  Alert alert = make_exploit_alert({});
  alert.messages.front().resize(kLargeAlertBytes, 'A');
  const std::uint64_t initial_bytes = count_wan_bytes();
  publish_alert(0, encode_alert(alert));
  EXPECT_TRUE(wait_until_protected({}, 200ms));
  EXPECT_LT(count_wan_bytes() - initial_bytes, kLargeAlertBytes);
}

TEST_P(Acceleration, each_site_receives_about_one_copy_of_a_large_alert) {
  for (const std::size_t site_count : {2, 6, 30}) {
    start_fleet_on_thin_links(site_count, 4);
    const std::uint64_t initial_bytes = count_wan_bytes();
    get_host(0).send_trigger({}, kLargeAlertBytes);
    EXPECT_TRUE(wait_until_protected({}, 2s)) << "site_count=" << site_count;
    EXPECT_LT(count_wan_bytes() - initial_bytes, (site_count - 1) * kLargeAlertBytes * 3 / 2)
        << "site_count=" << site_count;
  }
}

TEST_P(Acceleration, stripes_pass_silent_collectors_and_a_dead_site) {
  start_fleet_on_thin_links();
  for (HostIndex host = 60; host < 72; ++host) get_host(host).cut_power();
  turn_hosts_hostile(15, "withhold", [](HostIndex host) { return host > 1 && host < 60; });
  get_host(0).send_trigger({}, kLargeAlertBytes);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Acceleration, spoiled_stripes_delay_a_large_alert_by_under_the_promised_time) {
  start_fleet(make_sites(std::vector<std::size_t>(6, 12)));
  turn_hostile("hoard-stripes");
  get_host(0).send_trigger({}, kLargeAlertBytes);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Acceleration, stripes_pass_collectors_that_corrupt_or_withhold_them_on_thin_links) {
  start_fleet_on_thin_links();
  turn_hostile("spoil-stripes");
  get_host(0).send_trigger({}, kLargeAlertBytes);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Acceleration, forged_stripes_cost_each_site_two_transfers) {
  start_fleet(make_sites(std::vector<std::size_t>(6, 12)));
  const auto measure_wan_bytes = [&] {
    const std::uint64_t initial_bytes = count_wan_bytes();
    fleet_->run_for(10s);
    return count_wan_bytes() - initial_bytes;
  };
  const std::uint64_t idle_bytes = measure_wan_bytes();
  turn_hostile("forge-stripes");
  constexpr std::uint64_t kForgeryBytes = 256 << 10;
  const std::uint64_t attack_bytes = measure_wan_bytes();
  EXPECT_GT(attack_bytes, idle_bytes + kForgeryBytes);
  EXPECT_LT(attack_bytes, idle_bytes + 6 * 2 * 2 * kForgeryBytes);
  EXPECT_LT(measure_wan_bytes(), idle_bytes + kForgeryBytes);
  get_host(0).send_trigger({}, kLargeAlertBytes);
  EXPECT_TRUE(wait_until_protected());
}

TEST_P(Acceleration, alert_of_an_unknown_version_or_type_is_relayed_and_closes_no_host) {
  constexpr std::size_t kVersionOffset = 4;
  for (const auto& [version, type] :
       {std::pair(kMaxAlertVersion + 1, 1), {kMaxAlertVersion, 200}}) {
    for (const std::size_t session_bytes : {256, 100'000}) {
      start_fleet(make_sites({3, 3, 3}));
      // Host 0 reaches only its own site and the second, and no other host can check its alert.
      fleet_->cut_links(1h, [](HostIndex source, HostIndex destination) {
        return std::min(source, destination) == 0 && std::max(source, destination) >= 6;
      });
      Bytes encoded_alert = encode_alert(make_exploit_alert({}, session_bytes));
      encoded_alert[kVersionOffset] = static_cast<char>(version);
      encoded_alert[kVersionOffset + 1] = static_cast<char>(type);
      publish_alert(0, encoded_alert);
      const auto has_warning = [](const SimulatedHost& host) {
        return host.get_index() == 0 || host.get_status().newer_format_services.size() == 1;
      };
      EXPECT_TRUE(wait_until_all(has_warning, 3s)) << "type=" << type;
      get_host(8).kill_agent();
      get_host(8).start_agent();
      fleet_->run_for(1ms);
      EXPECT_TRUE(wait_until_serving(3s)) << "type=" << type;
      EXPECT_EQ(fleet_->sum_counter(&Counters::check_count), 0);
      EXPECT_EQ(fleet_->sum_counter(&Counters::penalty_count), 0);
    }
  }
}

TEST_P(Acceleration, forgeries_of_an_unknown_format_keep_the_wan_ceiling_and_delay_no_alert) {
  start_fleet(make_sites({40, 40, 40}));
  turn_hostile("forge-format");
  fleet_->run_for(3s);
  const std::uint64_t initial_bytes = count_wan_bytes();
  fleet_->run_for(4s);
  constexpr std::uint64_t kMegabitBytes = 125'000;
  EXPECT_LT((count_wan_bytes() - initial_bytes) / 3 / 4, kMegabitBytes);
  EXPECT_EQ(fleet_->sum_counter(&Counters::check_count), 0);
  get_host(0).send_trigger({});
  EXPECT_TRUE(wait_until_protected({}, 200ms));
}

TEST_P(Acceleration, revisions_of_the_roster_add_no_wan_traffic_and_stop_no_transfer) {
  start_fleet(make_sites({40, 40}));
  fleet_->run_for(15s);
  std::vector<overlay::Member> members;
  for (HostIndex host = 0; host < 80; ++host)
    members.push_back(fleet_->get_world().get_membership()->get_member(host));
  const auto install_revision = [&] {
    std::ranges::reverse(members);
    const Bytes roster = fleet_->sign_revision(members);
    for (SimulatedHost& host : fleet_->get_hosts()) host.install_roster(roster);
  };
  const auto measure_wan_bytes = [&] {
    const std::uint64_t initial_bytes = count_wan_bytes();
    fleet_->run_for(5s);
    return count_wan_bytes() - initial_bytes;
  };
  const std::uint64_t idle_bytes = measure_wan_bytes();
  install_revision();
  // New introductions would be 80 kB.
  EXPECT_LT(measure_wan_bytes(), idle_bytes + 30'000);
  get_host(0).send_trigger({}, kLargeAlertBytes);
  fleet_->run_for(200ms);
  install_revision();
  EXPECT_TRUE(wait_until_protected({}, 1s));
}

INSTANTIATE_TEST_SUITE_P(Seed, Acceleration, list_seeds(2));

}  // namespace
}  // namespace tocsin::sim
