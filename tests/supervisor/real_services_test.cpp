// Debian's unmodified servers and interpreters, with benign requests only.

#include <csignal>

#include "platform/linux/network/service_socket.h"
#include "tests/supervisor/supervised_service.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

class RealServiceTest : public testing::Test {
 protected:
  SupervisorSettings make_settings(std::vector<std::string> command) {
    return {
        .name = "real", .command = std::move(command), .working_directory = directory_.get_path()};
  }

  std::string write_service_file(const std::string& name, ByteView content) {
    require_value(write_file(directory_.get_path() / name, content, 0755));
    return directory_.get_path() / name;
  }

  const TemporaryDirectory directory_;
};

TEST_F(RealServiceTest, redis_replica_has_none_of_the_live_data) {
  SupervisedService service(
      make_settings({"redis-server", "--port", "{port}", "--logfile", "log"}));
  EXPECT_EQ(service.run_command("SET live 1\r\n"), "+OK\r\n");
  EXPECT_EQ(service.run_command("SAVE\r\n"), "+OK\r\n");
  service.client->restart_service();
  const RunningService restarted = service.wait_for_start(1);
  EXPECT_EQ(restarted.build_id, service.starts[0].build_id);

  FixturePool pool(restarted.replica_spec);
  for (int index = 0; index < 2; ++index) {
    EXPECT_THAT(pool.replay_session({"DBSIZE\r\n", "SET replica 1\r\n", "SAVE\r\n"}).replies,
                ElementsAre(":0\r\n", "+OK\r\n", "+OK\r\n"));
  }
  EXPECT_EQ(service.run_command("KEYS *\r\n"), "*1\r\n$4\r\nlive\r\n");
}

TEST_F(RealServiceTest, nginx_replica_follows_a_reload_of_the_configuration) {
  const FileDescriptor reservation = require_value(reserve_port(Protocol::Tcp, 0));
  const Endpoint backend = get_bound_endpoint(reservation.get()).value();
  const auto write_configuration = [&](const char* body) {
    return write_service_file("nginx.conf", fmt::format(R"(
        pid nginx.pid; error_log error.log; worker_processes 2; events {{}}
        http {{
          access_log access.log; client_body_temp_path body; proxy_temp_path body;
          fastcgi_temp_path body; uwsgi_temp_path body; scgi_temp_path body;
          server {{ listen {0}; listen [::]:{0}; return 200 {1}; }}
        }})",
                                                        backend.port, body));
  };
  SupervisorSettings settings = make_settings({"/usr/sbin/nginx", "-p", directory_.get_path(), "-e",
                                               "error.log", "-c", write_configuration("first")});
  settings.backend = backend;
  SupervisedService service(settings);
  const RunningService first = service.wait_for_start();
  EXPECT_THAT(service.run_command("GET / HTTP/1.0\r\n\r\n"), EndsWith("first"));

  write_configuration("second");
  EXPECT_THAT(FixturePool(first.replica_spec).run_command("GET / HTTP/1.0\r\n\r\n"),
              EndsWith("first"));
  signal_process(first.process_id, SIGHUP);
  ASSERT_TRUE(wait_until(service.io_context,
                         [&] { return service.starts.back().build_id != first.build_id; }));
  EXPECT_THAT(FixturePool(service.starts.back().replica_spec).run_command("GET / HTTP/1.0\r\n\r\n"),
              EndsWith("second"));
}

TEST_F(RealServiceTest, python_script_behind_a_shell_wrapper_needs_no_replica_settings) {
  const std::string script = write_service_file("server.py", R"(#!/usr/bin/python3
import json, socketserver, sys
class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            self.wfile.write(json.dumps(line.decode().split()).encode())
socketserver.ThreadingTCPServer(("", int(sys.argv[1])), Handler).serve_forever()
)");
  const std::string wrapper = write_service_file(
      "start", "#!/bin/sh -e\nmkdir -p spool\necho $$ >spool/pid\n" + script + " $1\n");
  SupervisedService service(make_settings({wrapper, "{port}"}));
  EXPECT_EQ(service.run_command("a\n"), "[\"a\"]");
  EXPECT_EQ(FixturePool(service.wait_for_start().replica_spec).run_command("b\n"), "[\"b\"]");
  EXPECT_TRUE(service.execs.empty());
}

TEST_F(RealServiceTest, interpreter_outside_usr_gets_its_library_directory) {
  std::filesystem::create_directories(directory_.get_path() / "lib/shell");
  std::filesystem::create_directories(directory_.get_path() / "bin");
  write_service_file("lib/shell/module", "model=single\n");
  const std::string shell = write_service_file("bin/sh", require_value(read_file("/bin/sh")));
  SupervisedService service(
      make_settings({shell, "-ec", ". lib/shell/module; exec $0 $model {port}", kFixtureService}));
  EXPECT_EQ(FixturePool(service.wait_for_start().replica_spec).run_command("echo a"), "a");
}

TEST_F(RealServiceTest, replica_error_names_the_data_file_that_must_be_listed) {
  const std::string table = write_service_file("table", "single\n");
  SupervisorSettings settings =
      make_settings({"sh", "-ec", "read model <table; exec $0 $model {port}", kFixtureService});
  FixturePool pool(SupervisedService(settings).wait_for_start().replica_spec);
  EXPECT_TRUE(has_error(pool.get_pool().acquire(), "does not list: " + table));
  settings.replica.files = {table};
  EXPECT_EQ(
      FixturePool(SupervisedService(settings).wait_for_start().replica_spec).run_command("echo a"),
      "a");
}

}  // namespace
}  // namespace tocsin
