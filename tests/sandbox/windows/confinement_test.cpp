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

}  // namespace
}  // namespace tocsin
