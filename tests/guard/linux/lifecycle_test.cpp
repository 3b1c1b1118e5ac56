#include <fcntl.h>
#include <sys/socket.h>

#include <csignal>

#include "filter/filter.h"
#include "platform/child_process.h"
#include "platform/proxy_confinement.h"
#include "screening/policy/screening_policy.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

class LifecycleTest : public GuardFixture {
 protected:
  void wait_for_recovery() {
    run_until([&] { return !guard_losses_.empty() && guard_->is_connected(); });
  }

  ChildProcess spawn_detached_guard() {
    options_.socket_path = directory_.get_path() / "guard.sock";
    return require_value(ChildProcess::spawn(
        {{get_sibling_path("tocsin-guard"), "--socket", options_.socket_path}}));
  }

  void expect_trigger_is_stopped(TestConnection connection) {
    connection.exchange_messages();
    connection.client.send_bytes("TRIGGER");
    EXPECT_EQ(connection.service.receive_until_end(), "");
  }

  TemporaryDirectory directory_;
};

TEST_F(LifecycleTest, restarts_a_dead_guard_with_its_filters_and_lease) {
  start_guard();
  add_exact_filter({"TRIGGER"});
  kill(guard_->get_guard_pid().value(), SIGKILL);
  wait_for_recovery();
  expect_trigger_is_stopped(open_connection());
  EXPECT_EQ(guard_losses_.size(), 1U);
}

TEST_F(LifecycleTest, acknowledges_a_filter_that_was_sent_to_a_dead_guard) {
  start_guard();
  kill(guard_->get_guard_pid().value(), SIGKILL);
  add_exact_filter({"TRIGGER"});
  wait_for_recovery();
  expect_trigger_is_stopped(open_connection());
}

TEST_F(LifecycleTest, replaces_a_guard_that_ignores_lease_renewals) {
  options_.response_timeout = 2s;
  start_guard();
  kill(guard_->get_guard_pid().value(), SIGSTOP);
  TimePoint renewal_time;
  run_until([&] {
    if (get_current_time() > renewal_time) {
      renewal_time = get_current_time() + 100ms;
      guard_->set_lease_deadline(renewal_time + 1h);
    }
    return !guard_losses_.empty();
  });
  EXPECT_THAT(guard_losses_[0].message, testing::HasSubstr("response_timeout=2000ms"));
  wait_for_recovery();
  open_connection().exchange_messages();
}

TEST_F(LifecycleTest, keeps_the_connections_of_a_detached_guard_across_an_agent_restart) {
  const ChildProcess process = spawn_detached_guard();
  start_guard();
  TestConnection connection = open_connection();
  guard_.reset();
  connection.exchange_messages();

  create_agent();
  require_value(configure_guard({settings_}));
  connection.client.send_bytes("held");
  run_until([&] { return get_status().waiting_session_count == 1; });
  add_exact_filter({"TRIGGER"});
  guard_->set_backend(settings_.name, backend_);
  EXPECT_EQ(get_status().gate, GateState::Holding);
  EXPECT_FALSE(connection.service.has_input());
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(4), "held");
  expect_trigger_is_stopped(std::move(connection));
}

TEST_F(LifecycleTest, ends_an_observe_directive_while_no_agent_runs) {
  const ChildProcess process = spawn_detached_guard();
  settings_.mode = GuardMode::Observe;
  settings_.hold_timeout = 100ms;
  start_guard();
  close_gate();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  settings_.observe_expiry_unix_ms = get_unix_time_ms() + 500;
  require_value(configure_guard({settings_}));
  guard_.reset();
  run_until([&] {
    connection.client.send_bytes("x");
    return connection.service.receive_bytes(1).empty();
  });
  EXPECT_GE(get_unix_time_ms(), settings_.observe_expiry_unix_ms);
}

TEST_F(LifecycleTest, repeats_a_screening_request_for_the_next_agent) {
  const ChildProcess process = spawn_detached_guard();
  is_screening_automatic_ = false;
  settings_.gate_policy = GatePolicy::Screen;
  start_guard();
  close_gate();
  auto [client, service] = open_connection();
  client.send_bytes("input");
  const ReplicaRun stale_call = take_shared_run();

  create_agent();
  require_value(configure_guard({settings_}));
  guard_->set_backend(settings_.name, backend_);
  stale_call.send_result(make_run_result(screening_wire::HIT));
  is_screening_automatic_ = true;
  EXPECT_EQ(service.receive_bytes(5), "input");
  EXPECT_EQ(get_status().counters.screened_frame_count, 1);
}

TEST_F(LifecycleTest, holds_input_under_the_screen_policy_while_no_agent_runs) {
  const ChildProcess process = spawn_detached_guard();
  settings_.gate_policy = GatePolicy::Screen;
  settings_.hold_timeout = 2 * ScreeningPolicy::kMinOutageDuration;
  start_guard();
  close_gate();
  guard_.reset();
  auto [client, service] = open_connection();
  client.send_bytes("TRIGGER\n");
  EXPECT_EQ(service.receive_until_end(), "<reset>");
}

TEST_F(LifecycleTest, attaches_again_after_a_detached_guard_restarts) {
  std::optional<ChildProcess> process = spawn_detached_guard();
  start_guard();
  add_exact_filter({"TRIGGER"});
  process.reset();
  EXPECT_THROW(get_status(), std::runtime_error);
  process = spawn_detached_guard();
  wait_for_recovery();
  expect_trigger_is_stopped(open_connection());
}

TEST_F(LifecycleTest, keeps_connections_when_the_listener_and_framing_change) {
  start_guard();
  TestConnection connection = open_connection();
  const Endpoint old_endpoint = std::exchange(settings_.listen, allocate_endpoint());
  settings_.framing = Framing::Line;
  settings_.partial_frame_timeout = 1h;
  require_value(configure_guard({settings_}));
  connection.exchange_messages("no delimiter");
  open_connection().exchange_messages();
  EXPECT_TRUE(open_listener(Protocol::Tcp, *to_socket_address(old_endpoint)));
}

TEST_F(LifecycleTest, keeps_the_old_configuration_when_a_port_is_in_use) {
  start_guard();
  TestConnection connection = open_connection();
  const GuardServiceSettings renamed{.name = "renamed", .listen = settings_.listen};
  const GuardServiceSettings conflicting{.name = "second", .listen = backend_};
  EXPECT_TRUE(has_error(configure_guard({renamed, conflicting}),
                        to_string(backend_) + ": Address already in use"));
  connection.exchange_messages();
  open_connection().exchange_messages();
  require_value(configure_guard({renamed}));
  EXPECT_EQ(get_status().name, "renamed");
}

TEST_F(LifecycleTest, rejects_a_garbled_filter_and_keeps_serving) {
  start_guard();
  std::optional<Result<>> result;
  guard_->add_filter(settings_.name, kTestBugId, "garbled",
                     [&](const Result<>& value) { result = value; });
  run_until([&] { return result.has_value(); });
  EXPECT_FALSE(*result);
  open_connection().exchange_messages("TRIGGER");
}

TEST(ProxyConfinementTest, permits_ip_sockets_but_no_files_unix_sockets_or_signals) {
  const auto check_confinement = [] {
    const int pid = getpid();
    return confine_proxy_process() && socket(AF_INET, SOCK_STREAM, 0) >= 0 &&
           socket(AF_UNIX, SOCK_STREAM, 0) < 0 && open("/dev/null", O_RDONLY) < 0 &&
           kill(pid, 0) < 0 && fcntl(STDERR_FILENO, F_SETOWN, pid) < 0;
  };
  EXPECT_EXIT(std::_Exit(check_confinement() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tocsin
