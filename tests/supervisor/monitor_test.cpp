#include <linux/seccomp.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/procfs.h"
#include "tests/supervisor/supervised_service.h"

namespace tocsin {
namespace {

using testing::HasSubstr;

class CrashMonitorTest : public testing::TestWithParam<std::string> {};

TEST_P(CrashMonitorTest, reports_the_crash_and_serves_again_on_the_same_port) {
  SupervisedService service(make_fixture_settings(GetParam()));
  const RunningService first = service.wait_for_start();
  EXPECT_EQ(FixturePool(first.replica_spec).run_command("echo a"), "a");
  EXPECT_EQ(service.run_command("handle-faults"), "ok");

  const FileDescriptor client =
      require_value(create_replay_client(ReplicaSpec(first.replica_spec).protocol));
  require_value(connect_to_ipv4(client.get(), first.backend));
  const std::string trigger = fmt::format("return {}", kNonCanonicalAddress);
  ASSERT_TRUE(wait_until([&] { return send_available(client.get(), trigger) == trigger.size(); }));

  const ServiceCrash crash = service.wait_for_event(service.crashes);
  EXPECT_EQ(crash.signal_number, SIGSEGV);
  EXPECT_EQ(crash.transfer.value().target, kNonCanonicalAddress);
  EXPECT_EQ(crash.transfer->code_location,
            FixturePool(first.replica_spec).replay_session({trigger}).code_location);
  if (GetParam() != "forking") {
    EXPECT_EQ(service.wait_for_start(1).build_id, first.build_id);
  }
  EXPECT_EQ(service.run_command("count"), "1");
}

INSTANTIATE_TEST_SUITE_P(Models, CrashMonitorTest,
                         testing::Values("single", "epoll", "threaded", "forking", "udp", "ipv6",
                                         "daemon", "leaderless"),
                         [](const auto& parameter) { return parameter.param; });

TEST(SupervisorTest, reports_abort_in_a_static_executable) {
  SupervisedService service(make_fixture_settings("single", kStaticFixtureService));
  service.run_command("fill 64");
  EXPECT_EQ(service.wait_for_event(service.crashes).signal_number, SIGABRT);
  EXPECT_THAT(service.wait_for_event(service.stop_reasons), HasSubstr("SIGABRT"));
}

TEST(SupervisorTest, reports_exec_calls_and_lets_them_run) {
  SupervisedService service(make_fixture_settings());
  EXPECT_EQ(service.run_command("system exit 1"), "failed");
  const ServiceExec exec = service.wait_for_event(service.execs);
  EXPECT_EQ(exec.call.path, "/bin/sh");
  EXPECT_EQ(exec.call.arguments.back(), "exit 1");
}

TEST(SupervisorTest, keeps_serving_and_keeps_a_crash_while_the_agent_reads_nothing) {
  SupervisedService service(make_fixture_settings("forking"));
  for (int index = 0; index < 300; ++index) ASSERT_EQ(service.run_command("exec /bin/true"), "ok");
  service.run_command("abort");
  EXPECT_EQ(service.wait_for_event(service.crashes).signal_number, SIGABRT);
  EXPECT_EQ(service.starts.size(), 1);
}

TEST(SupervisorTest, does_not_interrupt_epoll_wait_with_an_ignored_signal) {
  SupervisedService service(make_fixture_settings("epoll"));
  const int process_id = service.wait_for_start().process_id;
  signal_process(process_id, SIGWINCH);
  EXPECT_EQ(service.run_command("echo a"), "a");
  EXPECT_EQ(read_task_link(process_id, "exe"), kFixtureService);
}

// A listener could let an execve run without the supervisor seeing it.
TEST(SupervisorTest, allows_a_seccomp_filter_but_no_listener) {
  SupervisedService service(make_fixture_settings());
  EXPECT_EQ(service.run_command("seccomp 0"), "ok");
  EXPECT_EQ(service.run_command(fmt::format("seccomp {}", SECCOMP_FILTER_FLAG_NEW_LISTENER)),
            "failed");
}

TEST(SupervisorTest, redirects_or_refuses_a_wildcard_bind_after_the_main_thread_has_exited) {
  SupervisedService service(make_fixture_settings("late-bind"));
  ASSERT_TRUE(wait_until(service.io_context,
                         [&] { return !service.starts.empty() || !service.stop_reasons.empty(); }));
  if (service.starts.empty()) {  // Before Linux 6.9.
    EXPECT_THAT(service.stop_reasons.front(), HasSubstr("status=3"));
    return;
  }
  const RunningService& running = service.starts.front();
  EXPECT_EQ(service.run_command("echo a"), "a");
  EXPECT_EQ(send_request({"127.0.0.2", running.backend.port}, "echo a"), "");
  EXPECT_EQ(FixturePool(running.replica_spec).run_command("echo a"), "a");
}

TEST(SupervisorTest, binds_a_wildcard_service_to_one_loopback_address) {
  for (const char* model : {"single", "ipv6"}) {
    SupervisedService service(make_fixture_settings(model));
    const std::uint16_t port = service.wait_for_start().backend.port;
    EXPECT_EQ(send_request({"127.0.0.1", port}, "echo a"), "a");
    EXPECT_EQ(send_request({"127.0.0.2", port}, "echo a"), "");
  }
}

TEST(SupervisorTest, port_reservation_excludes_other_reservations) {
  for (const Protocol protocol : {Protocol::Tcp, Protocol::Udp}) {
    const FileDescriptor reservation = require_value(reserve_port(protocol, 0));
    const std::uint16_t port = get_bound_endpoint(reservation.get()).value().port;
    EXPECT_TRUE(has_error(reserve_port(protocol, port), "already in use"));
  }
}

TEST(SupervisorTest, restarts_the_service_on_request_and_after_losing_the_supervisor) {
  SupervisedService service(make_fixture_settings());
  service.wait_for_start();
  service.client->restart_service();
  const int init_id = read_status_number(service.wait_for_start(1).process_id, "PPid");
  signal_process(read_status_number(init_id, "PPid"), SIGKILL);
  EXPECT_EQ(send_request(service.wait_for_start(2).backend, "count"), "1");
}

TEST(SupervisorTest, reports_a_service_that_does_not_listen_in_time) {
  SupervisorSettings settings{.name = "fixture", .command = {"sleep", "{port}"}};
  settings.replica.limits.startup_timeout = std::chrono::milliseconds(20);
  SupervisedService service(settings);
  EXPECT_THAT(service.wait_for_event(service.stop_reasons), HasSubstr("does not listen on tcp"));
}

TEST(SupervisorTest, explains_why_a_command_cannot_start) {
  const std::map<std::string, std::vector<std::string>> commands_by_reason = {
      {"program=/absent does not exist", {"/absent", "{port}"}},
      {"lacks \"{port}\"", {kFixtureService, "single", "1"}},
      {"exited with status=1", {"false", "{port}"}}};
  for (const auto& [reason, command] : commands_by_reason) {
    SupervisedService service({.name = "fixture", .command = command});
    EXPECT_THAT(service.wait_for_event(service.stop_reasons, 1), HasSubstr(reason));
  }
}

TEST(SupervisorTest, explains_that_pidfd_getfd_is_denied) {
  // The filter applies only to this thread and its children.
  std::thread([] {
    SeccompPolicy policy(kAllowSyscall);
    policy.add_rule(SyscallAction::return_error(EPERM), SYS_pidfd_getfd);
    require_value(require_value(policy.compile()).install());
    SupervisedService service(make_fixture_settings());
    EXPECT_THAT(service.wait_for_event(service.stop_reasons, 1), HasSubstr("pidfd_getfd"));
  }).join();
}

TEST(SupervisorTest, signal_that_is_pending_at_sigcont_interrupts_a_blocked_syscall) {
  SupervisedService service(make_fixture_settings());
  const RunningService start = service.wait_for_start();
  const FileDescriptor client = require_value(create_replay_client(Protocol::Tcp));
  require_value(connect_to_ipv4(client.get(), start.backend));
  ASSERT_TRUE(wait_until([&] { return send_available(client.get(), "pause") > 0; }));
  ASSERT_TRUE(wait_until([&] {
    return read_blocked_syscall(start.process_id).value_or(BlockedSyscall{}).number == SYS_pause;
  }));
  signal_process(start.process_id, SIGSTOP);
  ASSERT_TRUE(wait_until([&] { return read_task_state(start.process_id) == 't'; }));
  signal_process(start.process_id, SIGUSR1);
  signal_process(start.process_id, SIGCONT);
  ASSERT_TRUE(wait_until_readable(client.get(), kTestTimeout));
  EXPECT_EQ(receive_available(client.get(), Protocol::Tcp).data, "ok");
}

}  // namespace
}  // namespace tocsin
