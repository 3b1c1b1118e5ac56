// Catch-up while hostile hosts forge alerts and compete for the witnesses' replies.
#include "overlay/wan/datagrams.h"
#include "tests/sim/fleet_fixture.h"

namespace tocsin::sim {
namespace {

using CatchUp = FleetFixture;

constexpr HostIndex kFirstSiteSize = 20;

bool is_in_first_site(HostIndex host) { return host < kFirstSiteSize; }

TEST_P(CatchUp, forgery_under_the_claim_of_another_build_does_not_replace_the_true_alert) {
  auto hosts = make_sites({kFirstSiteSize, 60, 60});
  for (HostSpec& host : std::span(hosts).first(kFirstSiteSize - 1))
    host.build = Build::LargerBuffer;
  start_fleet(hosts);
  isolate_hosts(is_in_first_site, 8s);
  get_host(kFirstSiteSize - 1).turn_hostile(hostile::Behaviour::Forge);
  get_host(100).send_trigger({});
  fleet_->run_for(8s);
  EXPECT_TRUE(wait_until_rejoined(is_in_first_site, 3s));
}

TEST_P(CatchUp, patched_site_reopens_when_witnesses_hold_different_variants) {
  auto hosts = make_sites({200, 250, 250});
  for (HostSpec& host : std::span(hosts).first(200)) host.build = Build::Patched;
  start_fleet(hosts);
  isolate_hosts([](HostIndex host) { return host < 200; }, 8s);
  for (std::uint32_t variant = 0; variant < 10; ++variant)
    get_host(200 + 50 * variant).send_trigger({.variant_index = variant});
  fleet_->run_for(8s);
  EXPECT_TRUE(wait_until_serving(3s));
}

TEST_P(CatchUp, host_reopens_while_hostile_hosts_exhaust_the_reply_budgets) {
  auto hosts = make_sites({3, 60, 60});
  for (HostSpec& host : std::span(hosts).first(3)) host.build = Build::Patched;
  create_fleet(hosts);
  // Each witness has a digest of its own, which no partner can resolve.
  for (HostIndex host = 3; host < hosts.size(); ++host)
    get_host(host).store_proof({.variant_index = host});
  fleet_->start_agents(0s);
  ASSERT_TRUE(wait_until_serving(10s));
  turn_hostile("withhold");
  for (const HostIndex host : {1, 2}) get_host(host).turn_hostile(hostile::Behaviour::Withhold);
  std::vector<HostIndex> hostile_hosts;
  for (const SimulatedHost& host : fleet_->get_hosts()) {
    if (!host.is_honest()) hostile_hosts.push_back(host.get_index());
  }
  const Bytes request = overlay::wan::encode_datagram(overlay::wan::ClaimRequest{
      overlay::compute_claim_key(make_claim(Build::Vulnerable, 0)), kMaxEncodedAlertBytes});
  const auto flood_requests = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2ms) {
      for (SimulatedHost& host : fleet_->get_hosts()) {
        const HostIndex sender = hostile_hosts[random_.draw_index(hostile_hosts.size())];
        if (host.is_running() &&
            !fleet_->get_world().get_membership()->is_same_site(sender, host.get_index()))
          host.get_node().handle_datagram(sender, request, fleet_->get_world().get_time());
      }
      fleet_->run_for(2ms);
    }
  };
  get_host(0).kill_agent();
  flood_requests(10s);
  get_host(0).start_agent();
  for (Duration elapsed{}; elapsed < 30s && !get_host(0).is_serving(); elapsed += 1s)
    flood_requests(1s);
  EXPECT_TRUE(get_host(0).is_serving());
}

TEST_P(CatchUp, host_reopens_among_forgers_when_honest_peers_hold_several_variants) {
  for (const char* behaviour_names :
       {"mixed", "forge,flood-variants", "forge-hanging,flood-variants,garble"}) {
    create_fleet(make_sites({20}));
    for (SimulatedHost& host : fleet_->get_hosts()) {
      for (std::uint32_t index = 0; index < 6; ++index)
        host.store_proof({index / 2, 2 * host.get_index() + index % 2});
    }
    fleet_->start_agents(0s);
    fleet_->run_for(3s);
    turn_hostile(behaviour_names);
    get_host(0).kill_agent();
    get_host(0).erase_disk();
    get_host(1).send_trigger({3});
    fleet_->run_for(3s);
    get_host(0).start_agent();
    EXPECT_TRUE(wait_until_serving(3s)) << "behaviour_names=" << behaviour_names;
    EXPECT_EQ(get_host(0).get_last_opening_filter_count(), 4);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, CatchUp, list_seeds(2));

}  // namespace
}  // namespace tocsin::sim
