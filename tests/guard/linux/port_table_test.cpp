#include "guard/kernel/linux/port_table.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

TEST(PortTableTest, takes_tls_from_the_settings_only_for_a_port_that_they_name) {
  GuardServiceSettings settings;
  settings.tls.emplace();
  const std::vector<ListenerSettings> ports = {{.listen = {"::", 6379}},
                                               {.listen = {"::", 6380}, .uses_tls = true}};
  EXPECT_FALSE(PortTable(settings, ports).uses_tls(0));
  EXPECT_TRUE(PortTable(settings, ports).uses_tls(1));
  settings.listen.port = 6379;
  EXPECT_TRUE(PortTable(settings, ports).uses_tls(0));
}

}  // namespace
}  // namespace tocsin
