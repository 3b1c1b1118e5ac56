#include <gmock/gmock.h>

#include "network_hooks/linux/network_hooks.h"
#include "tests/process_hooks/linux/hook_environment.h"

namespace tocsin {
namespace {

// scripts/test-debian-kernel provides such a kernel.
TEST(KernelLockdown, is_named_by_the_errors_of_the_hooks) {
  if (read_file("/sys/kernel/security/lockdown").value_or("").find("[confidentiality]") ==
      std::string::npos)
    GTEST_SKIP() << "the kernel lacks lockdown=confidentiality";
  const TemporaryDirectory pins;
  ASSERT_EQ(mount("bpf", pins.get_path().c_str(), "bpf", 0, nullptr), 0);
  const auto process_hooks = ProcessHooks::load(pins.get_path());
  ASSERT_FALSE(process_hooks);
  EXPECT_THAT(process_hooks.error().message, testing::HasSubstr("lockdown=confidentiality"));
  const auto network_hooks = NetworkHooks::load(pins.get_path(), "/sys/fs/cgroup");
  ASSERT_FALSE(network_hooks);
  EXPECT_THAT(network_hooks.error().message, testing::HasSubstr("lockdown=confidentiality"));
  EXPECT_EQ(umount(pins.get_path().c_str()), 0);
}

}  // namespace
}  // namespace tocsin
