#include "effects/linux/path_resolution.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "platform/files.h"

namespace tocsin {
namespace {

// The calling process stands in for a stopped task.
class PathResolutionTest : public testing::Test {
 protected:
  PathResolutionTest() {
    std::filesystem::create_directories(root_ + "/data/inner");
    std::filesystem::create_directory_symlink("data/inner", root_ + "/link");
    std::filesystem::create_symlink("../target", root_ + "/data/alias");
  }

  static std::uint64_t to_argument(const void* pointer) {
    return reinterpret_cast<std::uintptr_t>(pointer);
  }

  static std::optional<ResolvedPath> resolve_open(const std::string& path,
                                                  std::uint64_t flags = O_WRONLY) {
    return resolve_written_path(
        getpid(), {.rsi = flags, .rdi = to_argument(path.c_str()), .orig_rax = SYS_open});
  }

  TemporaryDirectory directory_;
  std::string root_ = std::filesystem::canonical(directory_.get_path());
};

TEST_F(PathResolutionTest, follows_symlinks_before_parent_references) {
  const ResolvedPath file = resolve_open(root_ + "/link/.././/new").value();
  EXPECT_EQ(file.path, root_ + "/data/new");
  EXPECT_EQ(file.branch_directory, root_ + "/data/inner");
  EXPECT_EQ(file.absent_directory, "");
  EXPECT_EQ(resolve_open(root_ + "/data/alias")->path, root_ + "/target");
  EXPECT_EQ(resolve_open(root_ + "/data/alias")->branch_directory, "");
  EXPECT_EQ(resolve_open(root_ + "/data/alias", O_WRONLY | O_NOFOLLOW)->path,
            root_ + "/data/alias");
  EXPECT_EQ(resolve_open("/../../proc/self/root" + root_ + "/new")->path, root_ + "/new");
}

TEST_F(PathResolutionTest, names_an_absent_directory_that_the_path_leaves) {
  EXPECT_EQ(resolve_open(root_ + "/report-../../new")->absent_directory, root_ + "/report-..");
}

TEST_F(PathResolutionTest, ignores_reads_devices_and_confined_opens) {
  EXPECT_FALSE(resolve_open(root_ + "/new", O_RDONLY));
  EXPECT_FALSE(resolve_open("/dev/null"));
  open_how how{.flags = O_WRONLY};
  const Registers registers{.rdx = to_argument(&how),
                            .rsi = to_argument("/new"),
                            .rdi = static_cast<std::uint64_t>(AT_FDCWD),
                            .orig_rax = SYS_openat2};
  EXPECT_EQ(resolve_written_path(getpid(), registers)->path, "/new");
  how.resolve = RESOLVE_IN_ROOT;
  EXPECT_FALSE(resolve_written_path(getpid(), registers));
}

}  // namespace
}  // namespace tocsin
