#include <gtest/gtest.h>

#include <map>

#include "resources/system_resources.h"

namespace tocsin {
namespace {

std::uint64_t read_available_from_files(std::map<std::string, std::string> files) {
  const TemporaryDirectory root;
  files.try_emplace("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable:    4000 kB\n");
  for (const auto& [path, content] : files) {
    std::filesystem::create_directories((root.get_path() / path).parent_path());
    EXPECT_TRUE(write_file(root.get_path() / path, content));
  }
  return read_available_memory(root.get_path());
}

TEST(AvailableMemory, is_that_of_the_machine_without_a_limit) {
  EXPECT_EQ(read_available_from_files({{"proc/self/cgroup", "0::/unit\n"},
                                       {"sys/fs/cgroup/unit/memory.max", "max\n"},
                                       {"sys/fs/cgroup/unit/memory.current", "100\n"}}),
            4000 << 10);
}

TEST(AvailableMemory, is_the_least_headroom_of_all_ancestors_in_version_2) {
  EXPECT_EQ(read_available_from_files({{"proc/self/cgroup", "0::/slice/unit\n"},
                                       {"sys/fs/cgroup/slice/memory.max", "max\n"},
                                       {"sys/fs/cgroup/slice/memory.high", "1000\n"},
                                       {"sys/fs/cgroup/slice/memory.current", "900\n"},
                                       {"sys/fs/cgroup/slice/memory.stat",
                                        "file_mapped 30\ninactive_file 200\nactive_file 50\n"},
                                       {"sys/fs/cgroup/slice/unit/memory.max", "800\n"},
                                       {"sys/fs/cgroup/slice/unit/memory.current", "100\n"}}),
            320);
}

TEST(AvailableMemory, follows_the_mount_point_of_a_container_in_version_1) {
  EXPECT_EQ(read_available_from_files({{"proc/self/cgroup", "4:memory:/containers/abc\n0::/\n"},
                                       {"sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n"},
                                       {"sys/fs/cgroup/memory/memory.usage_in_bytes", "1100\n"},
                                       {"sys/fs/cgroup/memory/memory.stat",
                                        "inactive_file 1\ntotal_inactive_file 150\n"}}),
            50);
}

}  // namespace
}  // namespace tocsin
