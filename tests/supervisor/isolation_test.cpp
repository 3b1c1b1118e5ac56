#include <unistd.h>

#include <csignal>

#include "platform/linux/process/procfs.h"
#include "platform/local_socket.h"
#include "tests/supervisor/supervised_service.h"

namespace tocsin {
namespace {

class LiveIsolationTest : public testing::Test {
 protected:
  LiveIsolationTest() {
    std::filesystem::create_directories(host_ + "/data");
    require_value(write_file(key_, "secret"));
    require_value(write_file(store_, "filters"));
    control_listener_ = require_value(listen_local_socket(control_socket_));
    settings_.private_paths = {key_, host_ + "/data", control_socket_};
  }

  const TemporaryDirectory directory_;
  const std::string host_ = directory_.get_path() / "host";
  const std::string key_ = host_ + "/host.key";
  const std::string store_ = host_ + "/data/store";
  const std::string control_socket_ = host_ + "/control.sock";
  FileDescriptor control_listener_;
  SupervisorSettings settings_ = make_fixture_settings("forking");
};

TEST_F(LiveIsolationTest, service_cannot_reach_the_files_socket_or_processes_of_the_agent) {
  SupervisedService service(settings_);
  for (const std::string& command : {"read " + key_,
                                     "write " + key_,
                                     "remove " + key_,
                                     "unmount " + key_,
                                     "read " + store_,
                                     "write " + store_,
                                     "write " + store_ + "-journal",
                                     "unmount " + host_ + "/data",
                                     "rename " + host_ + " " + host_ + "-moved",
                                     "connect " + control_socket_,
                                     fmt::format("signal {}", getpid()),
                                     fmt::format("read /proc/{}/root{}", getpid(), key_),
                                     {"read /proc/1/environ"},
                                     {"clone-untraced"}}) {
    EXPECT_EQ(service.run_command(command), "failed") << command;
  }
  EXPECT_EQ(read_file(key_), "secret");
  EXPECT_EQ(read_file(store_), "filters");
}

TEST_F(LiveIsolationTest, restart_after_a_crash_keeps_the_namespaces_and_no_old_process) {
  settings_.command = make_fixture_settings("single").command;
  settings_.command.insert(settings_.command.begin(),
                           {"/bin/sh", "-c", R"(sleep 600 & exec "$0" "$@")"});
  SupervisedService service(settings_);
  const int process_id = service.wait_for_start().process_id;
  const int init_process_id = read_status_number(process_id, "PPid");
  const int child_id =
      std::stoi(require_value(read_file(fmt::format("/proc/{0}/task/{0}/children", process_id))));

  service.run_command("fill 64");
  service.wait_for_event(service.stop_reasons);
  std::size_t start_index = 1;
  while (service.wait_for_start(start_index).process_id == process_id) ++start_index;
  EXPECT_EQ(read_status_number(service.wait_for_start(start_index).process_id, "PPid"),
            init_process_id);
  EXPECT_FALSE(std::filesystem::exists(fmt::format("/proc/{}", child_id)));
  // The first connection after the report of a start can be refused.
  ASSERT_TRUE(
      wait_until(service.io_context, [&] { return !service.run_command("echo a").empty(); }));
  EXPECT_EQ(service.run_command("read " + key_), "failed");
  EXPECT_EQ(service.run_command("unmount " + key_), "failed");
}

TEST_F(LiveIsolationTest, service_inherits_no_descriptor_of_the_supervisor) {
  SupervisedService service(settings_);
  const Path descriptors = fmt::format("/proc/{}/fd", service.wait_for_start().process_id);
  // The standard streams and the service's listener.
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(descriptors), {}), 4);
}

TEST_F(LiveIsolationTest, service_keeps_its_network_files_and_environment) {
  settings_.environment = {"DEPOT=north"};
  settings_.working_directory = host_;
  SupervisedService service(settings_);
  EXPECT_EQ(service.run_command("write own.log"), "ok");
  EXPECT_EQ(service.run_command("rename own.log ../own.log"), "ok");
  EXPECT_EQ(read_file(directory_.get_path() / "own.log"), "marker");
  EXPECT_EQ(service.run_command("getenv DEPOT"), "north");
  SupervisedService backend(make_fixture_settings());
  EXPECT_EQ(service.run_command("connect " + to_string(backend.wait_for_start().backend)), "ok");
}

TEST_F(LiveIsolationTest, private_file_is_hidden_again_after_it_is_replaced) {
  SupervisedService service(settings_);
  service.wait_for_start();
  require_value(write_file_atomically(key_, "rotated"));
  EXPECT_TRUE(wait_until([&] { return service.run_command("read " + key_) == "failed"; }));
}

TEST_F(LiveIsolationTest, replica_gets_no_private_file_from_a_listed_directory) {
  require_value(write_file(host_ + "/service.conf", "public"));
  std::filesystem::create_symlink(key_, host_ + "/alias");
  settings_.replica.files = {host_};
  SupervisedService service(settings_);
  FixturePool pool(service.wait_for_start().replica_spec);
  EXPECT_EQ(pool.run_command("read " + host_ + "/service.conf"), "public");
  for (const std::string& path : {key_, store_, host_ + "/alias"}) {
    EXPECT_EQ(pool.run_command("read " + path), "failed") << path;
  }
}

TEST_F(LiveIsolationTest, listing_a_private_file_is_an_error_that_leaves_the_service_running) {
  settings_.replica.files = {key_};
  SupervisedService service(settings_);
  EXPECT_TRUE(has_error(ReplicaPool::create(service.wait_for_start().replica_spec), "is private"));
  EXPECT_EQ(service.run_command("echo a"), "a");
}

TEST_F(LiveIsolationTest, daemonised_service_does_not_survive_sigkill_of_the_agent) {
  const auto kill_agent = [&] {
    SupervisedService service(make_fixture_settings("daemon"));
    require_value(write_file(store_, to_string(service.wait_for_start().backend)));
    raise(SIGKILL);
  };
  EXPECT_EXIT(kill_agent(), testing::KilledBySignal(SIGKILL), "");
  const Endpoint backend = require_value(read_file(store_).and_then(parse_endpoint));
  EXPECT_TRUE(wait_until([&] { return listen_on_ipv4(backend).has_value(); }));
}

TEST_F(LiveIsolationTest, service_cannot_remove_a_private_file_from_another_mount_namespace) {
  settings_.working_directory = host_;
  EXPECT_EQ(SupervisedService(settings_).run_command("remove-unmounted host.key"), "failed");
  EXPECT_EQ(read_file(key_), "secret");
}

}  // namespace
}  // namespace tocsin
