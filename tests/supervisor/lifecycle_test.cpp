// A supervised service must stop, time out, recover and upgrade itself as it does without Tocsin.

#include <asio/ip/tcp.hpp>
#include <csignal>

#include "platform/linux/network/service_socket.h"
#include "platform/shared_flag.h"
#include "tests/supervisor/supervised_service.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class LifecycleTest : public testing::TestWithParam<std::string> {
 protected:
  std::string install_version(int version, const std::string& name) {
    const Path source =
        get_sibling_path(fmt::format("sandbox-fixtures/lifecycle_service_{}", version));
    const Path path = directory_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    require_value(write_file_atomically(path, require_value(read_file(source)), 0755));
    return path;
  }

  [[nodiscard]] std::size_t read_save_count() const {
    return read_file(directory_.get_path() / "saved").value_or("").size();
  }

  // Returns the build that follows `command`, which must execute version 2.
  static RunningService expect_upgrade(SupervisedService& service, const std::string& command) {
    service.run_command(command);
    EXPECT_EQ(service.run_command("version"), "2");
    EXPECT_FALSE(service.starts[0].build_flag->is_set());
    RunningService upgraded = service.wait_for_start(1);
    EXPECT_NE(upgraded.build_id, service.starts[0].build_id);
    EXPECT_EQ(FixturePool(upgraded.replica_spec).run_command("version"), "2");
    return upgraded;
  }

  const TemporaryDirectory directory_;
  const std::string program_ = install_version(1, "1/server");
  SupervisorSettings settings_{.name = "lifecycle",
                               .command = {program_, "{port}"},
                               .working_directory = directory_.get_path(),
                               .instance_directory = directory_.get_path()};
};

Endpoint find_free_endpoint(const std::string& address) {
  return {address, get_bound_endpoint(require_value(reserve_port(Protocol::Tcp, 0)).get())->port};
}

TEST_F(LifecycleTest, service_saves_its_data_at_a_restart_and_at_the_end_unless_forced) {
  {
    SupervisedService service(settings_);
    service.wait_for_start();
    service.client->restart_service();
    service.wait_for_start(1);
    EXPECT_EQ(service.run_command("save-count"), "1");
    service.client->restart_service(/*is_forced=*/true);
    service.wait_for_start(2);
    EXPECT_EQ(service.run_command("save-count"), "1");
  }
  EXPECT_EQ(read_save_count(), 2);
}

TEST_F(LifecycleTest, service_behind_a_wrapper_script_saves_its_data) {
  settings_.command = {"sh", "-c", "$0 {port}; exit", program_};
  SupervisedService(settings_).wait_for_start();
  EXPECT_EQ(read_save_count(), 1);
}

TEST_F(LifecycleTest, successor_starts_after_its_predecessor_has_saved_and_released_the_port) {
  settings_.backend = find_free_endpoint("127.0.0.1");
  SupervisedService predecessor(settings_);
  predecessor.wait_for_start();
  predecessor.client.reset();
  EXPECT_EQ(SupervisedService(settings_).run_command("save-count"), "1");
}

TEST_F(LifecycleTest, service_that_ignores_sigterm_is_killed_after_stop_timeout) {
  settings_.stop_timeout = 50ms;
  SupervisedService service(settings_);
  service.run_command("ignore-sigterm");
  service.client->restart_service();
  service.wait_for_start(1);
  EXPECT_EQ(service.run_command("save-count"), "0");
}

TEST_F(LifecycleTest, ignored_signals_neither_fail_nor_prolong_nor_shorten_a_timeout) {
  SupervisedService service(settings_);
  for (const std::string call : {"epoll_wait", "sigtimedwait", "recv"}) {
    // The signals never end, so a call that restarted its timeout would give no reply.
    EXPECT_GE(std::stol(service.run_command("measure " + call)), 299) << call;
  }
}

TEST_F(LifecycleTest, first_ignored_signal_does_not_restart_a_timeout) {
  SupervisedService service(settings_);
  const long duration_ms = std::stol(service.run_command("measure-late-signal"));
  RecordProperty("duration_ms", std::to_string(duration_ms));
  EXPECT_GE(duration_ms, 999);
  EXPECT_LT(duration_ms, 1900);  // A restart takes at least this long.
}

TEST_F(LifecycleTest, only_a_handled_signal_shortens_a_blocking_transfer) {
  constexpr long kTransferBytes = 4 << 20;
  SupervisedService service(settings_);
  for (const std::string call : {"write", "writev", "sendmsg", "sendfile", "recv", "recvmsg"})
    EXPECT_EQ(std::stol(service.run_command("transfer " + call)), kTransferBytes) << call;
  EXPECT_THAT(std::stol(service.run_command("transfer-with-handler write")),
              testing::AllOf(testing::Gt(0), testing::Lt(kTransferBytes)));
}

TEST_F(LifecycleTest, input_waits_for_the_build_that_any_reload_signal_brings) {
  const Path config_path = directory_.get_path() / "server.conf";
  require_value(write_file(config_path, "0"));
  settings_.replica.files = {config_path};
  SupervisedService service(settings_);
  int reload_count = 0;
  for (const int signal_number : {SIGHUP, SIGUSR1}) {
    const RunningService previous =
        service.starts.empty() ? service.wait_for_start() : service.starts.back();
    const std::string count_text = std::to_string(++reload_count);
    require_value(write_file_atomically(config_path, count_text));
    signal_process(previous.process_id, signal_number);
    ASSERT_TRUE(wait_until([&] { return service.run_command("reload-count") == count_text; }));
    EXPECT_FALSE(previous.build_flag->is_set());
    ASSERT_TRUE(wait_until(service.io_context,
                           [&] { return service.starts.back().build_id != previous.build_id; }));
  }
}

TEST_F(LifecycleTest, replicas_follow_a_reload_that_enables_or_disables_a_file_by_a_symlink) {
  const Path link = directory_.get_path() / "server.conf";
  const Path target = directory_.get_path() / "available.conf";
  require_value(write_file(target, "0"));
  settings_.replica.files = {target};
  SupervisedService service(settings_);
  const int process_id = service.wait_for_start().process_id;
  const auto has_link = [&] {
    return ReplicaSpec(service.starts.back().replica_spec).symlinks.contains(link);
  };
  std::filesystem::create_symlink(target, link);
  signal_process(process_id, SIGHUP);
  ASSERT_TRUE(wait_until(service.io_context, has_link));
  std::filesystem::remove(link);
  signal_process(process_id, SIGHUP);
  EXPECT_TRUE(wait_until(service.io_context, std::not_fn(has_link)));
}

TEST_F(LifecycleTest, helper_with_the_file_name_of_the_server_keeps_the_build) {
  const Path helper = install_version(2, "tools/server");
  require_value(write_file_atomically(helper, require_value(read_file("/bin/true")), 0755));
  SupervisedService service(settings_);
  EXPECT_EQ(service.run_command("run-helper " + helper.native()), "1");
  EXPECT_TRUE(service.starts[0].build_flag->is_set());
}

TEST_F(LifecycleTest, fault_whose_handler_returns_is_no_crash_even_if_the_service_exits_next) {
  SupervisedService service(settings_);
  EXPECT_EQ(service.run_command("handle-fault"), "0");
  service.run_command("exit");
  service.wait_for_start(1);
  EXPECT_TRUE(service.crashes.empty());
}

TEST_F(LifecycleTest, fault_whose_handler_exits_is_one_crash) {
  SupervisedService service(make_fixture_settings());
  service.run_command("handle-faults");
  service.run_command("store 0");
  service.wait_for_start(1);
  EXPECT_EQ(service.crashes.size(), 1);
}

TEST_P(LifecycleTest, replicas_follow_the_execution_of_a_replaced_binary) {
  SupervisedService service(settings_);
  service.wait_for_start();
  const RunningService upgraded =
      expect_upgrade(service, GetParam() + " " + install_version(2, "1/server"));
  EXPECT_EQ(SupervisedService(settings_).wait_for_start().build_id, upgraded.build_id);
}

TEST_P(LifecycleTest, replicas_follow_the_execution_of_a_successor_in_another_directory) {
  SupervisedService service(settings_);
  expect_upgrade(service, GetParam() + " " + install_version(2, "2/server"));
}

TEST_P(LifecycleTest, replicas_follow_the_execution_of_a_switched_symlink) {
  const Path link = directory_.get_path() / "current";
  std::filesystem::create_symlink(program_, link);
  settings_.command[0] = link;
  SupervisedService service(settings_);
  service.wait_for_start();
  std::filesystem::remove(link);
  std::filesystem::create_symlink(install_version(2, "server-2"), link);
  expect_upgrade(service, GetParam() + " " + link.native());
}

TEST_P(LifecycleTest, execution_of_the_unchanged_binary_keeps_the_build) {
  SupervisedService service(settings_);
  service.run_command(GetParam() + " " + program_);
  EXPECT_EQ(service.run_command("version"), "1");
  EXPECT_TRUE(service.starts[0].build_flag->is_set());
}

INSTANTIATE_TEST_SUITE_P(Methods, LifecycleTest, testing::Values("exec", "fork-exec"));

TEST(BackendTest, moves_a_service_with_a_fixed_port_to_a_private_port) {
  const FileDescriptor guard = require_value(listen_on_ipv4({"127.0.0.1", 0}));
  const std::uint16_t port = get_bound_endpoint(guard.get()).value().port;
  const std::string script = fmt::format(R"(import socket
server = socket.create_server(("", {}))
while client := server.accept()[0]: client.recv(1); client.send(b"%d" % client.getsockname()[1]))",
                                         port);
  SupervisedService service(
      {.name = "fixed", .command = {"/usr/bin/python3", "-c", script}, .service_port = port});
  EXPECT_EQ(service.run_command("?"), std::to_string(port));
  EXPECT_EQ(FixturePool(service.starts[0].replica_spec).run_command("?"), std::to_string(port));
}

TEST(BackendTest, translated_getsockname_respects_page_protection) {
  const std::uint16_t port = find_free_endpoint("127.0.0.1").port;
  const std::string script = R"(import ctypes, socket
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
read_only_page = ctypes.c_void_p(libc.mmap(None, 4096, 1, 0x22, -1, None))
server = socket.create_server(("", {port}))
length = ctypes.byref(ctypes.c_int(16))
while client := server.accept()[0]:
  client.recv(1)
  client.send(b"%d" % libc.getsockname(client.fileno(), read_only_page, length)))";
  SupervisedService service(
      {.name = "fixed", .command = {"/usr/bin/python3", "-c", script}, .service_port = port});
  EXPECT_EQ(service.run_command("?"), "-1");
}

TEST(BackendTest, binds_an_ipv6_backend) {
  SupervisorSettings settings = make_fixture_settings("ipv6");
  settings.backend = find_free_endpoint("::1");
  SupervisedService service(settings);
  EXPECT_EQ(service.wait_for_start().backend, settings.backend);
  asio::ip::tcp::socket client(service.io_context);
  EXPECT_NO_THROW(client.connect({asio::ip::address_v6::loopback(), settings.backend->port}));
  EXPECT_EQ(FixturePool(service.starts[0].replica_spec).run_command("echo a"), "a");
}

TEST(BackendTest, explains_that_an_ipv6_backend_needs_an_ipv6_socket) {
  SupervisorSettings settings = make_fixture_settings();
  settings.backend = find_free_endpoint("::1");
  SupervisedService service(settings);
  EXPECT_THAT(service.wait_for_event(service.stop_reasons), HasSubstr("has no IPv6 socket"));
}

}  // namespace
}  // namespace tocsin
