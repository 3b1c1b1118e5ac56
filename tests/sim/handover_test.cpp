// Which committee a host keeps, in memory and on disk, after roster changes, and for how long.

#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

// The first roster counts the hosts 0 to 2.
class Handover : public FleetFixture {
 protected:
  static constexpr HostIndex kHostCount = 20;

  void SetUp() override {
    std::vector<HostSpec> hosts(3);
    hosts.resize(kHostCount, {.is_counted = false});
    create_fleet(hosts);
    start_agents({0, 1});
  }

  void start_agents(std::initializer_list<HostIndex> hosts) {
    for (const HostIndex host : hosts) get_host(host).start_agent();
    fleet_->run_for(15s);
    ASSERT_TRUE(wait_until_serving(1s));
  }

  void start_agent_and_wait_until_serving(HostIndex host) {
    get_host(host).start_agent();
    fleet_->run_for(1us);
    ASSERT_TRUE(fleet_->run_until_all(&SimulatedHost::is_serving, 10s, 100us));
  }

  void restart_agent(HostIndex host) {
    get_host(host).kill_agent();
    start_agent_and_wait_until_serving(host);
  }

  // Gives every host a roster that counts the hosts from `first_index` to before `end_index`.
  void install_roster(HostIndex first_index, HostIndex end_index) {
    std::vector<overlay::Member> members;
    for (HostIndex host = 0; host < kHostCount; ++host) {
      members.push_back(fleet_->get_world().get_membership()->get_member(host));
      members.back().is_counted = host >= first_index && host < end_index;
    }
    const Bytes roster = fleet_->sign_roster(members);
    for (SimulatedHost& host : fleet_->get_hosts()) host.install_roster(roster);
  }
};

TEST_P(Handover, committee_is_saved_if_the_roster_changes_at_the_first_opening) {
  start_agent_and_wait_until_serving(2);
  install_roster(0, kHostCount);
  fleet_->run_for(15s);
  restart_agent(2);
}

TEST_P(Handover, committee_is_saved_if_the_roster_changes_before_the_first_quorum) {
  get_host(2).start_agent();
  fleet_->run_for(1us);
  install_roster(0, kHostCount);
  ASSERT_TRUE(wait_until_serving(10s));
  fleet_->run_for(15s);
  restart_agent(2);
}

TEST_P(Handover, committee_is_saved_if_the_agent_stops_at_the_first_opening) {
  start_agent_and_wait_until_serving(2);
  get_host(2).kill_agent();
  install_roster(0, kHostCount);
  fleet_->run_for(15s);
  start_agent_and_wait_until_serving(2);
}

TEST_P(Handover, committee_that_has_just_opened_the_gate_replaces_the_saved_one) {
  start_agents({2, 3, 4, 5});
  get_host(2).kill_agent();
  install_roster(3, 6);
  fleet_->run_for(15s);
  start_agent_and_wait_until_serving(2);
  for (const HostIndex host : {0, 1}) get_host(host).kill_agent();
  install_roster(0, kHostCount);
  fleet_->run_for(15s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  restart_agent(2);
}

TEST_P(Handover, saved_committee_that_does_not_count_is_not_kept) {
  install_roster(0, 1);
  start_agents({3, 4, 5});
  get_host(0).kill_agent();
  install_roster(3, 6);
  fleet_->run_for(15s);
  start_agent_and_wait_until_serving(0);
  fleet_->run_for(2s);
  install_roster(0, kHostCount);
  fleet_->run_for(15s);
  EXPECT_EQ(get_host(0).get_status().counters.lease_lapse_count, 0);
}

TEST_P(Handover, two_rosters_of_absent_hosts_keep_the_fault_tolerance_across_a_restart) {
  start_agents({2});
  install_roster(0, 6);
  fleet_->run_for(4s);
  install_roster(0, 10);
  fleet_->run_for(15s);
  restart_agent(0);
  fleet_->run_for(2s);
  get_host(2).kill_agent();
  fleet_->run_for(130s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  get_host(1).kill_agent();
  fleet_->run_for(3s);
  EXPECT_FALSE(get_host(0).is_serving());
}

TEST_P(Handover, second_roster_keeps_a_committee_with_an_added_witness_that_was_heard) {
  start_agents({2, 3});
  install_roster(0, 6);
  fleet_->run_for(4s);
  install_roster(0, kHostCount);
  isolate_hosts([](HostIndex host) { return host < 2; }, 1h);
  fleet_->run_for(3s);
  EXPECT_FALSE(get_host(0).is_serving());
}

TEST_P(Handover, second_roster_keeps_a_committee_that_omits_witnesses) {
  install_roster(0, 1);
  fleet_->run_for(4s);
  install_roster(0, kHostCount);
  get_host(1).kill_agent();
  fleet_->run_for(15s);
  EXPECT_TRUE(get_host(0).is_serving());
}

// Host 3 gets four rosters before any quorum. Only the hosts 3 to 5 run, on the second of them.
TEST_P(Handover, new_host_joins_the_committee_that_its_peers_serve_on) {
  for (const HostIndex host : {0, 1}) get_host(host).kill_agent();
  get_host(3).start_agent();
  fleet_->run_for(1s);
  install_roster(3, 6);
  fleet_->run_for(1s);
  for (const HostIndex host : {4, 5}) get_host(host).start_agent();
  isolate_hosts([](HostIndex host) { return host == 3; }, 15s);
  fleet_->run_for(5s);
  install_roster(10, 12);
  fleet_->run_for(1s);
  install_roster(0, kHostCount);
  fleet_->run_for(8s);
  EXPECT_FALSE(get_host(3).is_serving());
  ASSERT_TRUE(wait_until_serving(10s));
  fleet_->run_for(1s);
  restart_agent(3);
  isolate_hosts([](HostIndex host) { return host == 3; }, 1h);
  fleet_->run_for(3s);
  EXPECT_FALSE(get_host(3).is_serving());
}

INSTANTIATE_TEST_SUITE_P(Seed, Handover, list_seeds());

// The roster of the hosts 0 to 2 has just replaced one that counted only the pilot host.
class PilotHandover : public Handover {
 protected:
  void SetUp() override {
    Handover::SetUp();
    install_roster(pilot_index_, pilot_index_ + 1);
    start_agents({2});
    kill_peers();
    install_roster(0, 3);
    for (const HostIndex host : peer_indexes_) get_host(host).erase_disk();
    start_peers();
  }

  void kill_peers() {
    for (const HostIndex host : peer_indexes_) get_host(host).kill_agent();
  }

  void start_peers() {
    for (const HostIndex host : peer_indexes_) start_agent_and_wait_until_serving(host);
    fleet_->run_for(2s);
  }

  void expect_closure_without_peers() {
    ASSERT_TRUE(get_host(pilot_index_).is_serving());
    kill_peers();
    fleet_->run_for(3s);
    EXPECT_FALSE(get_host(pilot_index_).is_serving());
  }

  const HostIndex pilot_index_ = GetParam() % 3;
  const std::array<HostIndex, 2> peer_indexes_{(pilot_index_ + 1) % 3, (pilot_index_ + 2) % 3};
};

TEST_P(PilotHandover, previous_committee_expires_after_10_s_of_quorum) {
  fleet_->run_for(11s);
  expect_closure_without_peers();
}

TEST_P(PilotHandover, second_roster_keeps_the_newest_committee_that_gave_a_quorum) {
  install_roster(0, kHostCount);
  fleet_->run_for(15s);
  expect_closure_without_peers();
}

TEST_P(PilotHandover, second_roster_during_a_peer_outage_does_not_extend_the_oldest_committee) {
  kill_peers();
  fleet_->run_for(4s);
  install_roster(0, kHostCount);
  fleet_->run_for(125s);
  EXPECT_FALSE(get_host(pilot_index_).is_serving());
}

TEST_P(PilotHandover, second_roster_after_a_pause_closes_no_host) {
  get_host(pilot_index_).pause_host(4s);
  fleet_->run_for(6s);
  const auto lapse_count = fleet_->sum_counter(&Counters::lease_lapse_count);
  install_roster(0, kHostCount);
  fleet_->run_for(25s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), lapse_count);
  expect_closure_without_peers();
}

TEST_P(PilotHandover, return_to_the_pilot_roster_during_a_peer_outage_closes_no_host) {
  kill_peers();
  fleet_->run_for(4s);
  const auto lapse_count = fleet_->sum_counter(&Counters::lease_lapse_count);
  install_roster(pilot_index_, pilot_index_ + 1);
  fleet_->run_for(15s);
  EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), lapse_count);
  EXPECT_TRUE(get_host(pilot_index_).is_serving());
}

INSTANTIATE_TEST_SUITE_P(Seed, PilotHandover, list_seeds(9));

// Hosts join by revisions of one roster version, and are not counted.
class Revision : public FleetFixture {
 protected:
  // The second roster lists the counted hosts.
  void start_counted_hosts(const std::vector<HostSpec>& hosts) {
    create_fleet(hosts);
    for (HostIndex host = 0; host < hosts.size(); ++host) {
      if (hosts[host].is_counted) members_.push_back(get_member(host));
    }
    install_roster(fleet_->sign_roster(members_));
    for (HostIndex host = 0; host < hosts.size(); ++host) {
      if (hosts[host].is_counted) get_host(host).start_agent();
    }
    fleet_->run_for(1us);
    ASSERT_TRUE(wait_until_serving(10s));
  }

  // Every other host gets a new index.
  void join_host(HostIndex host) {
    members_.insert(members_.begin(), get_member(host));
    install_roster(fleet_->sign_revision(members_));
    get_host(host).start_agent();
  }

  void install_roster(const Bytes& roster) {
    for (SimulatedHost& host : fleet_->get_hosts()) host.install_roster(roster);
  }

  [[nodiscard]] overlay::Member get_member(HostIndex host) const {
    return fleet_->get_world().get_membership()->get_member(host);
  }

  std::vector<overlay::Member> members_;
};

TEST_P(Revision, hosts_open_and_stay_open_while_revisions_are_faster_than_a_round_trip) {
  settings_.network = {.wan_round_trip = 680ms, .wan_loss = 0.05};
  for (const HostIndex counted_count : {1, 12}) {
    members_.clear();
    std::vector<HostSpec> hosts;
    for (HostIndex host = 0; host < 140; ++host) {
      const bool is_counted = host < counted_count;
      hosts.push_back({.site_index = static_cast<std::uint16_t>(host % (is_counted ? 2 : 3)),
                       .is_counted = is_counted});
    }
    start_counted_hosts(hosts);
    for (HostIndex host = counted_count; host < hosts.size(); ++host) {
      join_host(host);
      fleet_->run_for(120ms);
      EXPECT_TRUE(host < 50 || get_host(host - 50).is_serving()) << host;
    }
    EXPECT_EQ(fleet_->sum_counter(&Counters::lease_lapse_count), 0);
  }
}

TEST_P(Revision, restarted_host_uses_the_witnesses_of_an_earlier_revision) {
  std::vector<HostSpec> hosts(3);
  hosts.resize(20, {.is_counted = false});
  start_counted_hosts(hosts);
  fleet_->run_for(2s);
  for (HostIndex host = 3; host < hosts.size(); ++host)
    members_.emplace_back(get_member(host)).is_counted = true;
  install_roster(fleet_->sign_revision(members_));
  get_host(2).kill_agent();
  get_host(2).start_agent();
  fleet_->run_for(1us);
  EXPECT_TRUE(wait_until_serving(10s));
}

INSTANTIATE_TEST_SUITE_P(Seed, Revision, list_seeds(2));

}  // namespace
}  // namespace tocsin::sim
