// Catch-up while hostile hosts forge alerts and compete for the witnesses' replies.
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

INSTANTIATE_TEST_SUITE_P(Seed, CatchUp, list_seeds(1));

}  // namespace
}  // namespace tocsin::sim
