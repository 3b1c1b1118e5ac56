// What a replica can reach through an interpreter's library directory.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/linux/process/process_control.h"
#include "platform/local_socket.h"
#include "sandbox/linux/spec/spec_builder.h"
#include "tests/sandbox/fixture_pool.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

class RuntimeDirectoryTest : public testing::Test {
 protected:
  RuntimeDirectoryTest() {
    filesystem::create_directories(program_.parent_path());
    filesystem::copy_file(kFixtureService, program_);
    create_directory("", 0755);
    create_file("module", 0444);
  }

  ~RuntimeDirectoryTest() override { chmod(library_.c_str(), 0755); }

  void create_directory(const std::string& name, unsigned mode) const {
    filesystem::create_directories(library_ + name);
    filesystem::permissions(library_ + name, static_cast<filesystem::perms>(mode));
  }

  // The content is the name.
  void create_file(const std::string& name, unsigned mode) const {
    require_value(write_file(library_ + name, name));
    filesystem::permissions(library_ + name, static_cast<filesystem::perms>(mode));
  }

  [[nodiscard]] ReplicaSpecBuilder make_builder(const ReplicaSettings& settings = {}) const {
    ReplicaSpecBuilder builder(
        require_value(make_replica_spec({program_, "single", "{port}"}, Protocol::Tcp, settings)));
    EXPECT_TRUE(builder.add_runtime_directory(library_ + "module"));
    return builder;
  }

  const TemporaryDirectory prefix_;
  const Path program_ = prefix_.get_path() / "bin/service";
  const std::string library_ = prefix_.get_path() / "lib/service,1:2/";
};

TEST_F(RuntimeDirectoryTest, sockets_and_fifos_lead_to_no_process_of_the_host) {
  FixturePool pool(make_builder().get_spec());
  EXPECT_EQ(pool.run_command("read " + library_ + "module"), "module");
  const FileDescriptor listener = require_value(listen_local_socket(library_ + "socket", 0666));
  ASSERT_EQ(mkfifo((library_ + "fifo").c_str(), 0666), 0);
  const FileDescriptor fifo(open((library_ + "fifo").c_str(), O_RDWR | O_CLOEXEC));
  EXPECT_EQ(pool.replay_session({"connect " + library_ + "socket"}).used_stub, library_ + "socket");
  pool.replay_session({"write " + library_ + "fifo"});
  EXPECT_FALSE(wait_until_readable(listener.get(), {}));
  EXPECT_FALSE(wait_until_readable(fifo.get(), {}));
}

TEST_F(RuntimeDirectoryTest, lock_that_bypasses_the_monitor_does_not_reach_the_host) {
  FixturePool pool(make_builder().get_spec());
  const Replica replica = require_value(pool.get_pool().acquire());
  const FileDescriptor replica_file = require_value(open_regular_file(
      fmt::format("/proc/{}/root{}module", replica.get_task_ids().at(0), library_)));
  const FileDescriptor host_file = require_value(open_regular_file(library_ + "module"));
  ASSERT_EQ(flock(replica_file.get(), LOCK_EX | LOCK_NB), 0);
  EXPECT_EQ(flock(host_file.get(), LOCK_EX | LOCK_NB), 0);
}

TEST_F(RuntimeDirectoryTest, private_and_written_files_are_hidden_even_after_replacement) {
  create_file("secret", 0600);
  create_file("database", 0644);
  create_directory("state", 0750);
  ReplicaSpecBuilder builder = make_builder();
  for (const char* name : {"database", "state/log"}) builder.add_written_file(library_ + name);
  FixturePool pool(builder.get_spec());
  for (const char* name : {"secret", "database", "state/later"}) {
    EXPECT_EQ(pool.run_command("read " + library_ + name), "failed") << name;
    require_value(write_file_atomically(library_ + name, "replaced"));
    EXPECT_EQ(pool.run_command("read " + library_ + name), "failed") << name;
  }
}

TEST_F(RuntimeDirectoryTest, private_directory_among_public_packages_is_data) {
  create_directory("../data", 0700);
  create_file("../data/index", 0600);
  ReplicaSpecBuilder builder = make_builder();
  EXPECT_FALSE(builder.add_runtime_directory(library_ + "../data/index"));
  FixturePool pool(builder.get_spec());
  EXPECT_EQ(pool.run_command("read " + library_ + "../data/index"), "failed");
}

TEST_F(RuntimeDirectoryTest, file_that_the_service_adds_to_its_own_package_is_absent) {
  if (geteuid() == 0) GTEST_SKIP() << "root owns every package";
  FixturePool pool(make_builder().get_spec());
  EXPECT_EQ(pool.run_command("read " + library_ + "module"), "module");
  create_file("session", 0600);
  EXPECT_EQ(pool.run_command("read " + library_ + "session"), "failed");
}

TEST_F(RuntimeDirectoryTest, file_that_is_added_to_an_own_package_with_a_library_is_absent) {
  filesystem::copy_file("/usr/lib/x86_64-linux-gnu/libseccomp.so.2", library_ + "plugin.so");
  FixturePool pool(make_builder().get_spec());
  EXPECT_EQ(pool.run_command("dlopen " + library_ + "plugin.so"), "ok");
  create_file("session", 0644);
  EXPECT_EQ(pool.run_command("read " + library_ + "session"), "failed");
}

TEST_F(RuntimeDirectoryTest, writable_entries_of_a_read_only_package_are_hidden) {
  if (geteuid() == 0) GTEST_SKIP() << "root can write every package";
  create_file("table", 0644);
  create_directory("uploads", 0755);
  create_file("uploads/first", 0444);
  create_directory("", 0555);
  FixturePool pool(make_builder().get_spec());
  EXPECT_EQ(pool.run_command("read " + library_ + "module"), "module");
  for (const char* name : {"table", "uploads/first"})
    EXPECT_EQ(pool.run_command("read " + library_ + name), "failed") << name;
}

TEST_F(RuntimeDirectoryTest,
       confined_owner_shows_only_listed_files_and_configuration_of_hidden_paths) {
  create_directory("state", 0700);
  for (const char* name : {"state/listed", "state/a.conf", "state/other"}) create_file(name, 0600);
  ReplicaSpecBuilder builder = make_builder({.files = {library_ + "state/listed"}});
  for (const char* name : {"state/a.conf", "state/other"}) {
    require_value(builder.add_access({library_ + name, AccessKind::Read},
                                     open_regular_file(library_ + name)));
  }
  const auto run_confined = [&] {
    const auto pool =
        require_value(ReplicaPool::create(builder.get_spec(), {.confine_caller = true}));
    Session session;
    for (const char* name : {"module", "state/listed", "state/a.conf", "state/other"})
      session.push_back("read " + library_ + name);
    const auto outcome = require_value(require_value(pool->acquire()).replay(session));
    fmt::print(stderr, "{}", fmt::join(outcome.replies, " "));
    std::_Exit(0);
  };
  EXPECT_EXIT(run_confined(), testing::ExitedWithCode(0),
              "module state/listed state/a.conf failed");
}

}  // namespace
}  // namespace tocsin
