#include "config/local_fleet.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "config/host_identity.h"
#include "tests/roster/sample_roster.h"
#include "tests/support/operating_system.h"

namespace tocsin {
namespace {

class LocalFleetTest : public testing::Test {
 public:
  LocalFleetTest() {
    require_value(write_local_fleet(directory.get_path(), make_sample_operator_key(), hosts));
    config = require_value(load_config(get_host_config_path(directory.get_path(), 10)));
  }

  TemporaryDirectory directory;
  std::vector<LocalHost> hosts = require_value(make_loopback_hosts(12, 20000));
  Config config;
};

TEST_F(LocalFleetTest, writes_hosts_that_load_in_order) {
  const auto paths = require_value(list_host_config_paths(directory.get_path()));
  ASSERT_EQ(paths.size(), hosts.size());
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const HostIdentity identity =
        require_value(load_config(paths[index]).and_then(load_host_identity));
    EXPECT_EQ(identity.index, index);
    EXPECT_EQ(identity.listen_endpoint.port, 20000 + index);
  }
}

TEST_F(LocalFleetTest, refuses_to_overwrite_fleet) {
  EXPECT_TRUE(has_error(write_local_fleet(directory.get_path(), make_sample_key(0), hosts),
                        "already exists"));
  EXPECT_TRUE(load_host_identity(config));
}

TEST_F(LocalFleetTest, refuses_ports_above_65535) {
  EXPECT_TRUE(make_loopback_hosts(2, 65534));
  EXPECT_TRUE(has_error(make_loopback_hosts(3, 65534), "base_port=65534 and host_count=3"));
}

TEST_F(LocalFleetTest, saves_readable_roster_under_strict_umask) {
  TOCSIN_SKIP_ON_WINDOWS("there is no umask");
  const mode_t previous_umask = umask(0077);
  EXPECT_TRUE(save_first_roster(config, *require_value(load_newest_roster(config))));
  umask(previous_umask);
  EXPECT_EQ(status(config.roster_file).permissions(), std::filesystem::perms{0644});
}

TEST_F(LocalFleetTest, uses_newest_valid_roster) {
  const auto entries = require_value(load_newest_roster(config))->list_hosts();
  require_value(save_roster_update(config, *make_sample_roster(entries, 2)));
  EXPECT_EQ(require_value(load_newest_roster(config))->get_version(), 2);
  require_value(write_file(config.roster_file, make_sample_roster(entries, 3)->get_encoding()));
  EXPECT_EQ(require_value(load_newest_roster(config))->get_version(), 3);
  require_value(write_file(config.roster_file, "damaged"));
  EXPECT_EQ(require_value(load_newest_roster(config))->get_version(), 2);
  std::filesystem::remove_all(config.data_directory);
  EXPECT_TRUE(has_error(load_newest_roster(config), "roster_file="));
}

}  // namespace
}  // namespace tocsin
