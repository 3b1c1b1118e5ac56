#include "sim/churn.h"

#include "overlay/wan/partner_table.h"
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

class ChurnTest : public FleetFixture {
 protected:
  void start_churn(const std::vector<HostSpec>& hosts, const ChurnSettings& settings) {
    churn_ = std::make_unique<Churn>(settings_, hosts, settings);
    churn_->start_agents();
    get_fleet().run_for(200ms);
    ASSERT_TRUE(get_fleet().run_until_all(&SimulatedHost::is_serving, 20s));
  }

  void run_revisions(int count) {
    for (; count > 0; --count) {
      churn_->publish_revision();
      churn_->run_interval();
    }
  }

  bool wait_until_current(Duration timeout) {
    return get_fleet()
        .run_until_all(std::bind_front(&Churn::has_newest_revision, churn_.get()), timeout)
        .has_value();
  }

  SimulatedFleet& get_fleet() { return churn_->get_fleet(); }

  std::unique_ptr<Churn> churn_;
};

TEST_P(ChurnTest, five_hundred_joins_a_minute_close_no_gate_and_stay_within_the_ceiling) {
  settings_.network = {.wan_round_trip = 280ms, .wan_loss = 0.05, .wan_megabits_per_second = 2};
  start_churn(make_sites({120, 60, 40, 30, 20, 20, 9, 1}),
              {.replaces_hosts = false, .revision_interval = 4s, .duration = 16s});
  for (HostIndex host = 1; host < 299; host += 4)
    get_fleet().get_host(host).turn_hostile(hostile::Behaviour::Silent);
  const auto initial_traffic = get_fleet().get_world().get_honest_wan_traffic();
  run_revisions(4);
  const auto traffic = get_fleet().get_world().get_honest_wan_traffic();
  constexpr std::size_t kCeilingBytes = 16 * 125'000;
  for (std::size_t site = 0; site < traffic.size(); ++site) {
    EXPECT_LT(traffic[site].sent_bytes - initial_traffic[site].sent_bytes, kCeilingBytes);
    EXPECT_LT(traffic[site].received_bytes - initial_traffic[site].received_bytes, kCeilingBytes);
  }
  EXPECT_TRUE(wait_until_current(30s));
  EXPECT_TRUE(get_fleet().run_until_all(&SimulatedHost::is_serving, 20s));
  EXPECT_EQ(get_fleet().sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(ChurnTest, alert_reaches_every_host_while_hosts_are_replaced) {
  start_churn(make_sites({100, 40, 30, 20, 20, 9}),
              {.joins_per_minute = 150, .revision_interval = 2s, .duration = 12s});
  run_revisions(5);
  churn_->publish_revision();
  get_fleet().get_host(0).send_trigger({});
  EXPECT_TRUE(get_fleet().run_until_all(
      [](const SimulatedHost& host) { return host.get_protection_time() != kNever; }, 3s));
  EXPECT_EQ(get_fleet().sum_counter(&Counters::lease_lapse_count), 0);
}

TEST_P(ChurnTest, alert_reaches_a_site_that_is_several_revisions_behind) {
  start_churn(make_sites(std::vector<std::size_t>(60, 5)),
              {.joins_per_minute = 150, .revision_interval = 2s, .duration = 8s});
  for (HostIndex host = 275; host < 300; ++host) churn_->freeze_revision(host);
  run_revisions(4);
  get_fleet().get_host(0).send_trigger({});
  // A host that has joined such a site is unknown there, and stays closed.
  EXPECT_TRUE(get_fleet().run_until_all(
      [](const SimulatedHost& host) {
        return host.get_index() >= 300 || host.get_protection_time() != kNever;
      },
      250ms));
}

TEST_P(ChurnTest, hosts_that_announce_junk_hold_no_revision_back) {
  churn_ = std::make_unique<Churn>(settings_, make_sites({90, 40, 20}),
                                   ChurnSettings{.joins_per_minute = 60,
                                                 .replaces_hosts = false,
                                                 .revision_interval = 2s,
                                                 .duration = 6s});
  for (HostIndex host = 1; host < 150; host += 3) churn_->make_liar(host);
  churn_->start_agents();
  churn_->run_interval();
  run_revisions(3);
  EXPECT_TRUE(wait_until_current(15s));
}

TEST_P(ChurnTest, returning_site_catches_up_although_chunks_are_lost) {
  settings_.network.wan_loss = 0.15;
  start_churn(
      make_sites({150, 100, 10}),
      {.joins_per_minute = 60, .replaces_hosts = false, .revision_interval = 1s, .duration = 8s});
  const auto& membership = *get_fleet().get_world().get_membership();
  get_fleet().cut_links(8s, [&](HostIndex source, HostIndex destination) {
    return (membership.get_member(source).site_index == 2) !=
           (membership.get_member(destination).site_index == 2);
  });
  run_revisions(8);
  EXPECT_FALSE(churn_->has_newest_revision(get_fleet().get_host(255)));
  EXPECT_TRUE(wait_until_current(120s));
}

TEST(ChurnPartners, include_those_that_release_0_5_0_computes_without_the_new_site) {
  overlay::RandomGenerator random(1);
  std::vector<overlay::Member> members;
  members.reserve(301);
  for (int host = 0; host < 300; ++host)
    members.push_back({random.draw_integer(), static_cast<std::uint16_t>(host % 30)});
  const auto base = std::make_shared<overlay::Membership>(1, members);
  members.push_back({random.draw_integer(), 30, false});
  const overlay::Membership revision(1, members, overlay::Membership::RingLookup::Scan, 2, base);
  const auto partners = overlay::wan::list_partners(revision, 7);
  const auto old_partners = overlay::wan::list_partners(*base, 7);
  ASSERT_FALSE(old_partners.empty());
  for (const overlay::wan::Partner& partner : old_partners)
    EXPECT_EQ(std::ranges::count(partners, partner.host, &overlay::wan::Partner::host), 1);
}

INSTANTIATE_TEST_SUITE_P(Seed, ChurnTest, list_seeds(1));

}  // namespace
}  // namespace tocsin::sim
