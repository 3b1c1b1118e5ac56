#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/procfs.h"
#include "platform/local_socket.h"
#include "supervisor/linux/protocol.h"
#include "tests/supervisor/supervised_service.h"

namespace tocsin {
namespace {

using testing::HasSubstr;

class ExecModeTest : public testing::Test {
 protected:
  ChildProcess spawn_supervisor(std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.end(),
                     {"env", "DEPOT=north", supervisor_program_, socket_path_, service_program_,
                      "threaded", std::to_string(backend_.port)});
    return require_value(ChildProcess::spawn({arguments, {{STDERR_FILENO, output_.get()}}}));
  }

  void start_agent() { agent_.emplace(settings_, directory_.get_path()); }

  std::optional<int> wait_for_exit(ChildProcess& process) {
    EXPECT_TRUE(
        wait_until(agent_->io_context, [&] { return process.wait_for_exit({}).has_value(); }));
    return process.wait_for_exit({});
  }

  const TemporaryDirectory directory_;
  const std::string socket_path_ = directory_.get_path() / "fixture.sock";
  const FileDescriptor output_ = require_value(create_memory_file(""));
  const FileDescriptor reservation_ = require_value(reserve_port(Protocol::Tcp, 0));
  const Endpoint backend_ = get_bound_endpoint(reservation_.get()).value();
  std::string supervisor_program_ = get_sibling_path("tocsin-supervisor");
  std::string service_program_ = kFixtureService;
  SupervisorSettings settings_{.name = "fixture", .backend = backend_};
  std::optional<SupervisedService> agent_;
};

TEST_F(ExecModeTest, service_keeps_its_environment_and_port_and_survives_an_agent_restart) {
  const ChildProcess supervisor = spawn_supervisor();
  start_agent();
  const RunningService first = agent_->wait_for_start();
  agent_.reset();
  EXPECT_EQ(send_request(backend_, "getenv DEPOT"), "north");

  start_agent();
  const RunningService second = agent_->wait_for_start();
  EXPECT_EQ(second.process_id, first.process_id);
  EXPECT_EQ(second.build_id, first.build_id);
  EXPECT_EQ(FixturePool(second.replica_spec).run_command("getenv DEPOT"), "north");
}

TEST_F(ExecModeTest, crash_during_an_agent_restart_is_reported_afterwards) {
  const ChildProcess supervisor = spawn_supervisor();
  start_agent();
  agent_->wait_for_start();
  agent_.reset();
  send_request(backend_, "abort");
  EXPECT_TRUE(wait_until([&] { return send_request(backend_, "echo a") == "a"; }));
  start_agent();
  EXPECT_EQ(agent_->wait_for_event(agent_->crashes).signal_number, SIGABRT);
}

TEST_F(ExecModeTest, supervisor_exits_with_the_service_and_forwards_sigterm) {
  start_agent();
  ChildProcess supervisor = spawn_supervisor();
  agent_->run_command("exit 9");
  EXPECT_EQ(wait_for_exit(supervisor), 9);

  supervisor = spawn_supervisor();
  agent_->wait_for_start(1);
  supervisor.send_signal(SIGTERM);
  EXPECT_EQ(wait_for_exit(supervisor), 128 + SIGTERM);
  EXPECT_EQ(send_request(backend_, "echo a"), "");
}

TEST_F(ExecModeTest, agent_refuses_a_second_supervisor_and_other_programs) {
  start_agent();
  const FileDescriptor socket = require_value(connect_local_socket(socket_path_));
  const ChildProcess first = spawn_supervisor();
  agent_->wait_for_start();
  const AgentRequest answer = require_value(receive_agent_request(socket.get()));
  EXPECT_THAT(std::get<SupervisorRefusal>(answer).reason, HasSubstr("is not a tocsin-supervisor"));

  ChildProcess second = spawn_supervisor();
  EXPECT_EQ(wait_for_exit(second), 1);
  EXPECT_THAT(require_value(read_open_file(output_.get())), HasSubstr("another supervisor"));
}

TEST_F(ExecModeTest, agent_refuses_a_real_supervisor_that_a_supervised_service_starts) {
  start_agent();
  const std::string log_path = directory_.get_path() / "log";
  const std::string script = fmt::format("{} {} {} single {{port}} 2>>{}", supervisor_program_,
                                         socket_path_, service_program_, log_path);
  const SupervisedService other({.name = "other", .command = {"sh", "-c", script}});
  EXPECT_TRUE(wait_until(agent_->io_context, [&] {
    return read_file(log_path).value_or("").find("is traced by") != std::string::npos;
  }));
  EXPECT_TRUE(agent_->starts.empty());
}

TEST_F(ExecModeTest, only_the_configured_user_is_accepted_and_cannot_inspect_its_supervisor) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the user requires root";
  std::filesystem::permissions(directory_.get_path(), std::filesystem::perms{0755});
  for (std::string* program : {&supervisor_program_, &service_program_}) {
    std::filesystem::copy(*program, directory_.get_path());
    *program = directory_.get_path() / Path(*program).filename();
  }
  ASSERT_EQ(chown(service_program_.c_str(), 65534, 65534), 0);
  std::filesystem::permissions(service_program_, std::filesystem::perms::owner_all);
  const std::vector<std::string> as_nobody = {"setpriv", "--reuid=65534", "--regid=65534",
                                              "--clear-groups"};
  start_agent();
  ChildProcess supervisor = spawn_supervisor(as_nobody);
  EXPECT_EQ(wait_for_exit(supervisor), 1);
  EXPECT_THAT(require_value(read_open_file(output_.get())), HasSubstr("uid=65534 is not"));

  settings_.user = "nobody";
  start_agent();
  supervisor = spawn_supervisor(as_nobody);
  const RunningService service = agent_->wait_for_start();
  EXPECT_EQ(read_status_number(service.process_id, "Uid"), 65534);
  EXPECT_EQ(agent_->run_command(fmt::format("trace {}", supervisor.get_pid())), "failed");
  EXPECT_EQ(FixturePool(service.replica_spec).run_command("echo a"), "a");
  agent_->run_command("abort");
  EXPECT_EQ(agent_->wait_for_start(1).build_id, service.build_id);
}

// The kernel exempts root from the limit, so this test has its effect in the unprivileged run.
TEST_F(ExecModeTest, reports_the_build_while_descriptors_in_flight_exceed_the_soft_limit) {
  const auto sockets = require_value(create_socket_pair());
  require_value(send_with_descriptors(sockets.first.get(), "+", std::vector(200, output_.get())));
  start_agent();
  const ChildProcess supervisor = spawn_supervisor({"prlimit", "--nofile=100:"});
  const Path limits = fmt::format("/proc/{}/limits", agent_->wait_for_start().process_id);
  EXPECT_THAT(require_value(read_file(limits)), testing::ContainsRegex("Max open files +100 "));
}

TEST_F(ExecModeTest, supervisor_cannot_name_a_directory_that_holds_a_private_file) {
  settings_.private_paths = {directory_.get_path() / "host.key"};
  start_agent();
  const Bytes process_name = read_status_field(getpid(), "Name");
  require_value(write_file("/proc/self/comm", "tocsin-supervis"));
  const FileDescriptor socket = require_value(connect_local_socket(socket_path_));
  RunningService service{.backend = backend_};
  service.replica_spec =
      ReplicaSpec{.runtime_directories = {directory_.get_path(), "/usr/lib/python3"}};
  require_value(send_service_event(socket.get(), service));
  EXPECT_THAT(ReplicaSpec(agent_->wait_for_start().replica_spec).runtime_directories,
              testing::ElementsAre("/usr/lib/python3"));
  require_value(write_file("/proc/self/comm", process_name));
}

}  // namespace
}  // namespace tocsin
