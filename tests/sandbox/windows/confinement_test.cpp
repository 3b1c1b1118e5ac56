#include "platform/windows/security/access_control.h"
#include "sandbox/windows/confinement/network_filters.h"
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

std::set<std::string> list_privileges(const FileDescriptor& token) {
  const auto information = require_value(read_token_information(to_handle(token), TokenPrivileges));
  auto* privileges = reinterpret_cast<TOKEN_PRIVILEGES*>(information.get());
  std::set<std::string> names;
  for (auto& privilege : std::span(privileges->Privileges, privileges->PrivilegeCount)) {
    std::array<char, 64> name{};
    DWORD length = name.size();
    LookupPrivilegeNameA(nullptr, &privilege.Luid, name.data(), &length);
    names.insert(name.data());
  }
  return names;
}

TEST(WorkerToken, keeps_only_the_privileges_that_start_a_replica) {
  const auto own_token = require_value(open_process_token(GetCurrentProcess(), TOKEN_ALL_ACCESS));
  HANDLE copy = nullptr;
  ASSERT_TRUE(DuplicateTokenEx(to_handle(own_token), TOKEN_ALL_ACCESS, nullptr,
                               SecurityImpersonation, TokenPrimary, &copy));
  const FileDescriptor token = adopt_handle(copy);
  ASSERT_TRUE(list_privileges(token).contains("SeDebugPrivilege"));
  require_value(remove_unneeded_privileges(copy));
  std::set<std::string> names = list_privileges(token);
  names.erase("SeAssignPrimaryTokenPrivilege");  // Administrators lack it.
  EXPECT_EQ(names, (std::set<std::string>{"SeChangeNotifyPrivilege", "SeImpersonatePrivilege",
                                          "SeIncreaseQuotaPrivilege"}));
}

}  // namespace
}  // namespace tocsin
