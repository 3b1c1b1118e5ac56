#pragma once

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include "common/text.h"
#include "platform/child_process.h"
#include "platform/random.h"
#include "process_hooks/linux/process_hooks.h"
#include "tests/support/result_matchers.h"
#include "tests/support/wait_until.h"

namespace tocsin {

// Loads the process hooks into a bpf file system of a private mount namespace, so that they end
// with the test's process, and creates a cgroup below the test's own.
class HookEnvironment : public testing::Test {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "kernel programs need root";
    ASSERT_EQ(unshare(CLONE_NEWNS), 0);
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    std::filesystem::create_directory(pin_directory_);
    ASSERT_EQ(mount("bpf", pin_directory_.c_str(), "bpf", 0, nullptr), 0);
    hooks_ = require_value(ProcessHooks::load(pin_directory_));
    cgroup_root_ = find_own_cgroup() / fmt::format("tocsin-test-{:x}", generate_random_uint64());
    std::filesystem::create_directory(cgroup_root_);
  }

  void TearDown() override {
    umount2(pin_directory_.c_str(), MNT_DETACH);
    if (!cgroup_root_.empty()) remove_cgroup(cgroup_root_);
  }

  // Kills its processes, and removes the cgroups below it too.
  static void remove_cgroup(const Path& directory) {
    std::ignore = write_file(directory / "cgroup.kill", "1");
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (entry.is_directory()) remove_cgroup(entry);
    }
    EXPECT_TRUE(wait_until([&] { return rmdir(directory.c_str()) == 0; })) << directory;
  }

  // Creates the cgroup if necessary. Only the execve of `command` takes place inside it.
  static ChildProcess start_in_cgroup(const Path& directory, std::vector<std::string> command) {
    std::filesystem::create_directories(directory);
    command.insert(command.begin(),
                   {"/bin/sh", "-c", R"(echo $$ >"$0"/cgroup.procs && exec "$@")", directory});
    return require_value(ChildProcess::spawn({command}));
  }

  TemporaryDirectory directory_;
  const Path pin_directory_ = directory_.get_path() / "pins";
  Path cgroup_root_;
  std::unique_ptr<ProcessHooks> hooks_;

 private:
  static Path find_own_cgroup() {
    const bool is_hybrid = std::filesystem::exists("/sys/fs/cgroup/unified");
    const std::string mount_directory = is_hybrid ? "/sys/fs/cgroup/unified" : "/sys/fs/cgroup";
    for (const std::string& line : split_words(require_value(read_file("/proc/self/cgroup")), "\n"))
      if (line.starts_with("0::")) return mount_directory + line.substr(3);
    return mount_directory;
  }
};

}  // namespace tocsin
