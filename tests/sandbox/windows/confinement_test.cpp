#include "sandbox/windows/broker/network_filters.h"
#include "sandbox/windows/confinement/self_test.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

TEST(ConfinementSelfTest, observes_every_access_of_an_unconfined_probe) {
  const TemporaryDirectory directory;
  const auto checks = require_value(test_confinement(make_null_confinement, directory.get_path()));
  EXPECT_GE(checks.size(), 9U);
  for (const auto& [resource, failure] : checks)
    EXPECT_EQ(failure, "a confined probe reached it") << resource;
  EXPECT_FALSE(require_confinement(make_null_confinement, directory.get_path()));
}

TEST(NetworkFilters, blocks_every_port_but_the_permitted_ones) {
  using Ranges = std::vector<PortRange>;
  EXPECT_EQ(list_blocked_ranges({80, 81, 83}), (Ranges{{0, 79}, {82, 82}, {84, 65535}}));
  EXPECT_EQ(list_blocked_ranges({65535}), (Ranges{{0, 65534}}));
}

}  // namespace
}  // namespace tocsin
