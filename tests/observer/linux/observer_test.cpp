#include <csignal>

#include "platform/linux/process/procfs.h"
#include "tests/observer/linux/observed_service.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;

const std::vector<std::string> kFixtureCommand = {kFixtureService, "single", "7000"};
constexpr const char* kHttpRequest = "GET / HTTP/1.0\r\n\r\n";

class ServerModelTest : public ObservedServiceTest,
                        public testing::WithParamInterface<std::string> {};

TEST_P(ServerModelTest, reports_start_and_crash) {
  const Protocol protocol = GetParam() == "udp" ? Protocol::Udp : Protocol::Tcp;
  attach_service();
  EXPECT_THAT(stop_reasons_, ElementsAre("the service has no process"));
  start_fixture(GetParam());
  const RunningService service = wait_for_start();
  EXPECT_THAT(stop_reasons_, testing::Contains("its build is not recorded yet"));
  ASSERT_EQ(service.routes.size(), 1);
  EXPECT_EQ(service.routes[0].protocol, protocol);
  EXPECT_EQ(service.backend.port, kPort);
  EXPECT_EQ(FixturePool(service.replica_spec).run_command("echo a"), "a");
  EXPECT_EQ(send_request({"127.0.0.1", kPort}, "handle-faults", protocol), "ok");

  const FileDescriptor client = require_value(create_replay_client(protocol));
  require_value(connect_to_ipv4(client.get(), {"127.0.0.1", kPort}));
  const std::string trigger = fmt::format("return {}", kNonCanonicalAddress);
  ASSERT_TRUE(wait_until([&] { return send_available(client.get(), trigger) == trigger.size(); }));
  const ServiceCrash crash = wait_for_event(crashes_);
  EXPECT_EQ(crash.signal_number, SIGSEGV);
  EXPECT_EQ(crash.transfer.value_or(BadControlTransfer{}).target, kNonCanonicalAddress);
}

INSTANTIATE_TEST_SUITE_P(Observer, ServerModelTest,
                         testing::Values("single", "epoll", "threaded", "forking", "udp", "ipv6",
                                         "daemon", "leaderless"),
                         [](const auto& parameter) { return parameter.param; });

TEST_F(ObservedServiceTest, attaches_without_tracing_and_reports_execs) {
  const RunningService service = attach_after_start(kFixtureCommand, "echo a");
  EXPECT_TRUE(is_untraced_process(service.process_id));
  EXPECT_EQ(ReplicaSpec(service.replica_spec).arguments, kFixtureCommand);
  EXPECT_EQ(run_command("system exit 1"), "failed");
  const ServiceExec exec = wait_for_event(execs_);
  EXPECT_EQ(exec.call.path, "/bin/sh");
  EXPECT_EQ(exec.call.arguments.back(), "exit 1");
}

TEST_F(ObservedServiceTest, keeps_the_build_across_a_crash_and_a_new_cgroup) {
  const RunningService first = attach_after_start(kFixtureCommand, "echo a");
  run_command(fmt::format("return {}", kUnmappedAddress));
  EXPECT_EQ(wait_for_event(crashes_).transfer.value_or(BadControlTransfer{}).target,
            kUnmappedAddress);
  wait_for_event(stop_reasons_);
  EXPECT_FALSE(first.build_flag->is_set());
  start_fixture();
  EXPECT_EQ(wait_for_start(1).build_id, first.build_id);
  const RunningService third = restart_service(kFixtureCommand);
  EXPECT_EQ(third.build_id, first.build_id);
  EXPECT_TRUE(third.build_flag->is_set());
}

TEST_F(ObservedServiceTest, replica_runs_the_program_that_an_update_has_replaced) {
  const std::string program =
      write_service_file("service", require_value(read_file(kFixtureService)));
  start_fixture("single", program);
  ASSERT_TRUE(wait_until([&] { return run_command("echo a") == "a"; }));
  write_service_file("service", require_value(read_file(kStaticFixtureService)));
  attach_service();
  const ReplicaSpec spec = wait_for_start().replica_spec;
  EXPECT_EQ(require_value(read_open_file(spec.files.at(program).descriptor->get())),
            require_value(read_file(kFixtureService)));
  EXPECT_EQ(FixturePool(spec).run_command("echo a"), "a");

  const RunningService updated = restart_service({program, "single", "7000"});
  EXPECT_NE(updated.build_id, starts_[0].build_id);
  EXPECT_EQ(FixturePool(updated.replica_spec).run_command("echo a"), "a");
}

// As with a unit's ExecPaths=.
TEST_F(ObservedServiceTest, replica_runs_a_mounted_program_that_an_update_has_replaced) {
  const std::string program =
      write_service_file("service", require_value(read_file(kFixtureService)));
  start_service({"unshare", "--mount", "sh", "-c",
                 R"(mount --bind "$0" "$0" && exec "$0" single 7000)", program});
  ASSERT_TRUE(wait_until([&] { return run_command("echo a") == "a"; }));
  write_service_file("service", require_value(read_file(kStaticFixtureService)));
  attach_service();
  const ReplicaSpec spec = wait_for_start().replica_spec;
  ASSERT_EQ(spec.program, program);
  EXPECT_EQ(require_value(read_open_file(spec.files.at(program).descriptor->get())),
            require_value(read_file(kFixtureService)));
  EXPECT_EQ(FixturePool(spec).run_command("echo a"), "a");
}

TEST_F(ObservedServiceTest, replica_has_the_interface_that_the_service_names) {
  const std::string script = write_service_file("server.py", R"(#!/usr/bin/python3 -B
import socket
socket.socket().setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"uplink0")
listener = socket.create_server(("", 7000))
while True:
    with listener.accept()[0] as client:
        client.sendall(client.recv(64))
)");
  const RunningService service = attach_after_start(
      {"sh", "-c", R"(ip link add uplink0 type veth peer name peer0 && exec "$0")", script}, "a");
  EXPECT_EQ(FixturePool(service.replica_spec).run_command("a"), "a");
}

TEST_F(ObservedServiceTest, next_agent_gets_the_state_and_the_crash_that_it_missed) {
  const RunningService first = attach_after_start({kFixtureService, "forking", "7000"}, "echo a");
  client_.reset();
  run_command("abort");
  connect_agent();
  EXPECT_EQ(wait_for_start(1).build_id, first.build_id);
  EXPECT_EQ(wait_for_event(crashes_).signal_number, SIGABRT);
}

TEST_F(ObservedServiceTest, service_outlives_its_observer) {
  const RunningService first = attach_after_start(kFixtureCommand, "echo a");
  observer_.reset();
  EXPECT_THAT(wait_for_event(stop_reasons_), HasSubstr("observer was lost"));
  observer_ = require_value(spawn_observer(options_));
  EXPECT_EQ(wait_for_start(1).build_id, first.build_id);
  stop_observer(options_.socket_path);
  EXPECT_EQ(observer_->wait_for_exit(kTestTimeout), 0);
  EXPECT_EQ(run_command("echo a"), "a");
}

TEST_F(ObservedServiceTest, names_a_configured_port_that_does_not_listen) {
  settings_.service_port = kPort + 1;
  attach_service();
  start_fixture();
  EXPECT_TRUE(wait_until(io_context_, [&] { return stop_reasons_.back().ends_with("port=7001"); }));
  EXPECT_THAT(starts_, IsEmpty());
}

TEST_F(ObservedServiceTest, agent_cannot_read_root_files_through_its_settings) {
  options_.agent_identity = kNobodyIdentity;
  const std::string program =
      write_service_file("service", require_value(read_file(kFixtureService)));
  const std::string secret = write_service_file("secret.conf", "secret", 0600);
  settings_.replica.files = {secret};
  const ReplicaSpec spec = attach_after_start({program, "single", "7000"}, "echo a").replica_spec;
  EXPECT_THAT(spec.setup_error, HasSubstr(secret));
  EXPECT_FALSE(spec.files.contains(secret));

  settings_.replica.files = {write_service_file("public.conf", "public", 0644)};
  client_->update_replica_settings(settings_.replica);
  const ReplicaSpec next_spec = wait_for_start(1).replica_spec;
  EXPECT_EQ(next_spec.files.at(settings_.replica.files[0]).content, "public");
  EXPECT_EQ(FixturePool(next_spec).run_command("echo a"), "a");
}

TEST_F(ObservedServiceTest, late_library_joins_the_build_only_if_it_was_installed) {
  const Bytes content = require_value(read_file(kSampleLibrary));
  const std::string plugin = write_service_file("libplugin.so", content);
  attach_after_start(kFixtureCommand, "echo a");
  const std::string upload = write_service_file("libupload.so", content);
  EXPECT_EQ(run_command("dlopen " + upload), "ok");
  EXPECT_EQ(run_command("dlopen " + plugin), "ok");
  const RunningService extended = wait_for_start(1);
  EXPECT_EQ(FixturePool(extended.replica_spec).run_command("dlopen " + plugin), "ok");

  run_command("abort");
  wait_for_event(stop_reasons_);
  start_fixture();
  EXPECT_EQ(wait_for_start(2).build_id, extended.build_id);
  EXPECT_EQ(run_command("dlopen " + upload), "ok");
  client_->update_replica_settings({.requested_libraries = {upload}});
  ASSERT_TRUE(wait_until(io_context_, [&] {
    return !starts_.back().replica_spec.settings.requested_libraries.empty();
  }));
  EXPECT_EQ(starts_.back().build_id, extended.build_id);
  EXPECT_EQ(FixturePool(starts_.back().replica_spec).run_command("dlopen " + upload), "failed");
}

TEST_F(ObservedServiceTest, failed_exit_installs_no_upload) {
  const RunningService first = attach_after_start(kFixtureCommand, "echo a");
  const std::string upload =
      write_service_file("libupload.so", require_value(read_file(kSampleLibrary)));
  run_command("exit 1");
  wait_for_event(stop_reasons_);
  start_fixture();
  wait_for_start(1);
  EXPECT_EQ(run_command("dlopen " + upload), "ok");
  client_->update_replica_settings({.requested_libraries = {upload}});
  ASSERT_TRUE(wait_until(io_context_, [&] {
    return !starts_.back().replica_spec.settings.requested_libraries.empty();
  }));
  EXPECT_EQ(starts_.back().build_id, first.build_id);
}

TEST_F(ObservedServiceTest, restart_by_an_operator_installs_no_upload) {
  const RunningService first = attach_after_start(kFixtureCommand, "echo a");
  const std::string upload =
      write_service_file("libupload.so", require_value(read_file(kSampleLibrary)));
  restart_service(kFixtureCommand);
  EXPECT_EQ(run_command("dlopen " + upload), "ok");
  client_->update_replica_settings({.requested_libraries = {upload}});
  ASSERT_TRUE(wait_until(io_context_, [&] {
    return !starts_.back().replica_spec.settings.requested_libraries.empty();
  }));
  EXPECT_EQ(starts_.back().build_id, first.build_id);
  EXPECT_FALSE(ReplicaSpec(starts_.back().replica_spec).files.contains(upload));
}

TEST_F(ObservedServiceTest, data_argument_has_no_content_and_is_no_part_of_the_build) {
  const std::string records = write_service_file("records.yaml", "empty", 0644);
  const std::vector<std::string> command = {kFixtureService, "single", "7000", records};
  const RunningService first = attach_after_start(command, "echo a");
  run_command("write " + records);
  ASSERT_EQ(read_file(records), "marker");
  run_command("abort");
  wait_for_event(stop_reasons_);
  start_service(command);
  const RunningService restarted = wait_for_start(1);
  EXPECT_EQ(restarted.build_id, first.build_id);
  const ReplicaSpec spec = restarted.replica_spec;
  EXPECT_FALSE(spec.files.contains(records));
  EXPECT_TRUE(spec.data_files.contains(records));
}

TEST_F(ObservedServiceTest, library_that_the_start_extracts_is_named_by_its_content) {
  const std::string script = write_service_file("server.py", fmt::format(R"(#!/usr/bin/python3 -B
import ctypes, os, socketserver, sys, tempfile
descriptor, path = tempfile.mkstemp(".so", dir=sys.path[0])
os.write(descriptor, open("{}", "rb").read())
ctypes.CDLL(path)
class Server(socketserver.TCPServer):
    allow_reuse_address = True
Server(("", 7000), lambda client, *_: client.send(client.recv(9))).serve_forever()
)",
                                                                         kSampleLibrary.string()));
  const RunningService first = attach_after_start({script}, "a");
  EXPECT_EQ(FixturePool(first.replica_spec).run_command("a"), "a");
  EXPECT_THAT(ReplicaSpec(first.replica_spec).files,
              testing::Contains(testing::Key(HasSubstr("/copy-"))));
  EXPECT_EQ(restart_service({script}).build_id, first.build_id);
}

TEST_F(ObservedServiceTest, port_that_a_session_opens_does_not_break_replicas) {
  const std::string script = write_service_file("server.py", R"(#!/usr/bin/python3 -B
import socket
listener, data_ports = socket.create_server(("", 7000)), []
while True:
    with listener.accept()[0] as client:
        if (request := client.recv(9)) == b"open":
            data_ports.append(socket.create_server(("", 6000)))
        client.send(request)
)");
  const RunningService first = attach_after_start({script}, "a");
  settings_.replica.limits.startup_timeout = std::chrono::seconds(5);
  client_->update_replica_settings(settings_.replica);
  EXPECT_EQ(run_command("open"), "open");
  ASSERT_TRUE(wait_until(io_context_, [&] { return !starts_.back().unprotected_ports.empty(); }));
  const RunningService& second = starts_.back();
  EXPECT_THAT(second.unprotected_ports, ElementsAre("tcp port=6000"));
  EXPECT_EQ(second.routes, first.routes);
  EXPECT_EQ(second.build_id, first.build_id);
  EXPECT_EQ(FixturePool(second.replica_spec).run_command("a"), "a");
}

TEST_F(ObservedServiceTest, python_replica_finds_the_modules_that_the_script_imports) {
  std::filesystem::create_directory(directory_.get_path() / "package");
  write_service_file("package/__init__.py", "REPLY = b'imported'\n");
  const std::string unused = write_service_file("unused.py", "");
  const std::string script = write_service_file("server.py", R"(#!/usr/bin/python3 -B
import decimal, package, socketserver
class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        self.rfile.readline()
        self.wfile.write(package.REPLY)
socketserver.TCPServer(("", 7000), Handler).serve_forever()
)");
  const ReplicaSpec spec = attach_after_start({script}, "a\n").replica_spec;
  EXPECT_EQ(FixturePool(spec).run_command("a\n"), "imported");
  EXPECT_EQ(spec.files.at(unused).role, FileRole::Support);
}

// Debian's servers and configuration, with empty state and benign requests only.
class PackagedServiceTest : public ObservedServiceTest {
 protected:
  void TearDown() override {
    if (!IsSkipped() && hooks_) umount2("/etc/nginx/nginx.conf", MNT_DETACH);
    ObservedServiceTest::TearDown();
  }

  static void cover_directories(std::initializer_list<const char*> paths) {
    for (const char* path : paths) require_value(mount_tmpfs(path, "mode=777"));
  }
};

TEST_F(PackagedServiceTest, redis_replica_has_the_configuration_and_none_of_the_data) {
  constexpr std::uint16_t kRedisPort = 6379;
  cover_directories({"/run", "/var/lib/redis", "/var/log/redis"});
  const std::vector<std::string> command = {"setpriv",
                                            "--reuid=redis",
                                            "--regid=redis",
                                            "--clear-groups",
                                            "/usr/bin/redis-server",
                                            "/etc/redis/redis.conf",
                                            "--daemonize",
                                            "no"};
  const RunningService first = attach_after_start(command, "PING\r\n", kRedisPort);
  EXPECT_EQ(run_command("SET live 1\r\n", kRedisPort), "+OK\r\n");
  EXPECT_EQ(run_command("SAVE\r\n", kRedisPort), "+OK\r\n");
  const RunningService second = restart_service(command);
  EXPECT_EQ(second.build_id, first.build_id);
  for (const RunningService& service : {first, second}) {
    FixturePool pool(service.replica_spec);
    EXPECT_THAT(pool.replay_session({"DBSIZE\r\n", "CONFIG GET dir\r\n", "SAVE\r\n"}).replies,
                ElementsAre(":0\r\n", HasSubstr("/var/lib/redis"), "+OK\r\n"));
  }
}

// It logs through syslog, and retries for as long as a connection to /dev/log seems to succeed.
TEST_F(PackagedServiceTest, dnsmasq_is_recorded_before_any_timeout) {
  cover_directories({"/run"});
  settings_.replica.limits.startup_timeout = 2 * kTestTimeout;
  attach_service();
  start_service({"/usr/sbin/dnsmasq", "--user=nobody", "--no-resolv"});
  ASSERT_TRUE(wait_until(io_context_,
                         [&] { return !starts_.empty() && starts_.back().routes.size() == 2; }));
  EXPECT_TRUE(FixturePool(starts_.back().replica_spec).get_pool().acquire());
}

TEST_F(PackagedServiceTest, nginx_replica_follows_a_reload_of_an_included_file) {
  constexpr std::uint16_t kHttpPort = 80;
  cover_directories({"/run", "/var/lib/nginx", "/var/log/nginx", "/etc/nginx/conf.d"});
  // With one worker for each core, the test's duration would depend on the machine.
  Bytes configuration = require_value(read_file("/etc/nginx/nginx.conf"));
  configuration.replace(configuration.find("auto;"), 4, "2");
  require_value(
      bind_mount(write_service_file("nginx.conf", configuration, 0644), "/etc/nginx/nginx.conf"));
  const auto write_site = [](const char* body) {
    require_value(write_file("/etc/nginx/conf.d/site.conf",
                             fmt::format("server {{ listen 81; return 200 {}; }}", body)));
  };
  const auto ask_site = [](const RunningService& service) {
    FixturePool pool(service.replica_spec);
    ReplayScript script{{kHttpRequest}};
    script.layout.routes = {{.listener_index = 1}};
    return require_value(require_value(pool.get_pool().acquire()).replay_script(script)).replies;
  };
  write_site("first");
  const std::vector<std::string> command = {"/usr/sbin/nginx", "-g",
                                            "daemon on; master_process on;"};
  const RunningService first = attach_after_start(command, kHttpRequest, kHttpPort);
  EXPECT_EQ(ReplicaSpec(first.replica_spec).arguments, command);
  ASSERT_EQ(first.routes.size(), 2);
  EXPECT_THAT(FixturePool(first.replica_spec).run_command(kHttpRequest),
              HasSubstr("Server: nginx"));
  EXPECT_EQ(restart_service(command).build_id, first.build_id);

  write_site("second");
  EXPECT_THAT(ask_site(first), ElementsAre(EndsWith("first")));
  ASSERT_TRUE(wait_until(io_context_, [&] {
    return read_status_field(starts_.back().process_id, "NSsid") ==
           std::to_string(starts_.back().process_id);  // It has become a daemon.
  }));
  signal_process(starts_.back().process_id, SIGHUP);
  ASSERT_TRUE(wait_until(io_context_, [&] { return starts_.back().build_id != first.build_id; }));
  EXPECT_THAT(ask_site(starts_.back()), ElementsAre(EndsWith("second")));
}

}  // namespace
}  // namespace tocsin
