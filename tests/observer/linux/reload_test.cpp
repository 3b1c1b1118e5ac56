// Replicas have the scripts and configuration that the service has read, not those on disk.
#include <gmock/gmock.h>

#include <csignal>

#include "observer/linux/read_watch.h"
#include "platform/clock.h"
#include "tests/observer/linux/observed_service.h"

namespace tocsin {
namespace {

class ReloadTest : public ObservedServiceTest {
 protected:
  // SIGHUP and the request "reload" read the configuration again.
  std::string write_script(std::string_view version) {
    return write_service_file("server.py", fmt::format(R"(#!/usr/bin/python3 -B
import pathlib, signal, socket
def reload(*_):
    global setting
    setting = pathlib.Path(__file__).with_name("server.conf").read_bytes()
reload()
signal.signal(signal.SIGHUP, reload)
signal.signal(signal.SIGUSR1, lambda *_: None)
listener = socket.create_server(("", 7000))
while True:
    with listener.accept()[0] as client:
        if client.recv(64) == b"reload":
            pathlib.Path(__file__).read_text()  # As for a traceback.
            reload()
        client.sendall(b"{} " + setting)
)",
                                                       version));
  }

  std::string write_setting(ByteView value) {
    return write_service_file("server.conf", value, 0644);
  }

  // A directory is watched from the scan after the first recording, which precedes the report.
  RunningService attach_and_replace_files() {
    write_setting("first");
    RunningService service = attach_after_start({write_script("old")}, "a");
    write_script("new");
    write_setting("second");
    return service;
  }

  Bytes ask_next_build(const RunningService& previous) {
    EXPECT_TRUE(
        wait_until(io_context_, [&] { return starts_.back().build_id != previous.build_id; }));
    return FixturePool(starts_.back().replica_spec).run_command("a");
  }
};

TEST_F(ReloadTest, signal_replaces_only_the_scripts_that_the_service_reads) {
  const RunningService first = attach_and_replace_files();
  signal_process(first.process_id, SIGHUP);
  EXPECT_EQ(ask_next_build(first), "old second");
  const RunningService restarted = restart_service({directory_.get_path() / "server.py"});
  EXPECT_EQ(FixturePool(restarted.replica_spec).run_command("a"), "new second");
}

TEST_F(ReloadTest, reload_needs_no_signal) {
  const RunningService first = attach_and_replace_files();
  EXPECT_EQ(run_command("reload"), "old second");
  EXPECT_EQ(ask_next_build(first), "old second");
}

// It may read through a kept descriptor, or in a child that ends at once.
TEST_F(ReloadTest, signal_replaces_configuration_without_a_visible_open) {
  const RunningService first = attach_and_replace_files();
  signal_process(first.process_id, SIGUSR1);
  EXPECT_EQ(ask_next_build(first), "old second");
}

TEST_F(ReloadTest, read_does_not_count_for_the_same_name_in_another_directory) {
  const Path root = directory_.get_path();
  std::filesystem::create_directory(root / "other");
  write_setting("first");
  write_service_file("other/server.conf", "first", 0644);
  ReadWatch watch;
  watch.update("/", {root, root / "other"}, getpid());
  require_value(read_file(root / "other/server.conf"));
  watch.update("/", {root, root / "other"}, getpid());
  EXPECT_TRUE(watch.has_read(root / "other/server.conf"));
  EXPECT_FALSE(watch.has_read(root / "server.conf"));
}

TEST_F(ReloadTest, edit_before_the_adoption_is_a_substitute_until_it_is_read) {
  write_setting("first");
  start_service({write_script("old")});
  ASSERT_TRUE(wait_until([&] { return run_command("a") == "old first"; }));
  // An earlier edit can be that of a start script.
  const TimePoint edit_time = get_current_time() + std::chrono::milliseconds(1100);
  ASSERT_TRUE(wait_until([&] { return get_current_time() > edit_time; }));
  const std::string path = write_setting("second");
  attach_service();
  EXPECT_THAT(ReplicaSpec(wait_for_start().replica_spec).substituted_paths,
              testing::ElementsAre(path));
  EXPECT_EQ(run_command("reload"), "old second");
  EXPECT_TRUE(wait_until(io_context_, [&] {
    return ReplicaSpec(starts_.back().replica_spec).substituted_paths.empty();
  }));
}

}  // namespace
}  // namespace tocsin
