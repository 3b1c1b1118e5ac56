#include "discovery/linux/service_names.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "alert/alert.h"

namespace tocsin {
namespace {

TEST(ServiceNames, omits_what_differs_between_hosts) {
  EXPECT_EQ(choose_service_name("postgresql@15-main.service", "postgres", {}), "postgresql");
  EXPECT_EQ(choose_service_name("docker-4f1c9e.scope", "nginx", {}), "nginx");
  EXPECT_EQ(choose_service_name("", "redis-server", {}), "redis-server");
  EXPECT_EQ(choose_service_name("systemd-nspawn@shop.service", "nginx", {}), "shop");
}

TEST(ServiceNames, adds_the_instance_or_a_number_to_a_used_name) {
  EXPECT_EQ(choose_service_name("redis@cache.service", "", {"redis"}), "redis-cache");
  EXPECT_EQ(choose_service_name("docker-4f1c9e.scope", "nginx", {"nginx"}), "nginx-2");
}

RC_GTEST_PROP(ServiceNames, are_valid_and_unused,
              (const std::string& unit_name, const std::string& program_name)) {
  std::set<std::string> used_names;
  for (int index = 0; index < 4; ++index) {
    const std::string name = choose_service_name(unit_name, program_name, used_names);
    RC_ASSERT(validate_service_name(name).has_value());
    RC_ASSERT(used_names.insert(name).second);
  }
}

}  // namespace
}  // namespace tocsin
