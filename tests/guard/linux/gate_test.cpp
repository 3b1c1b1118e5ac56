#include <sys/wait.h>

#include <csignal>

#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

class GateTest : public GuardFixture {
 protected:
  void wait_for_held_session() {
    run_until([&] { return get_status().waiting_session_count == 1; });
  }
};

TEST_F(GateTest, serves_nobody_before_the_agent_has_supplied_filters) {
  settings_.exempt_networks = {*parse_ip_network("127.0.0.0/8")};
  settings_.gate_policy = GatePolicy::Screen;
  start_closed_guard();
  open_gate();
  TestSocket client = connect_client();
  client.send_bytes("early");
  wait_for_held_session();
  EXPECT_EQ(get_status().gate, GateState::Starting);
  EXPECT_FALSE(accept_client(service_socket_.get(), nullptr));
  guard_->set_backend(settings_.name, backend_);
  EXPECT_EQ(accept_from_guard().receive_bytes(5), "early");
}

TEST_F(GateTest, classifies_held_input_by_the_filters_that_arrive_during_the_hold) {
  start_guard();
  auto [client, service] = open_connection();
  close_gate();
  client.send_bytes("TRIGGER");
  wait_for_held_session();
  service.send_bytes("output");
  EXPECT_EQ(client.receive_bytes(6), "output");
  add_exact_filter({"TRIGGER"});
  open_gate();
  EXPECT_EQ(service.receive_until_end(), "");
}

TEST_F(GateTest, holds_input_when_the_lease_ran_out_during_a_pause) {
  start_guard();
  auto [client, service] = open_connection();
  const TimePoint deadline = get_current_time() + 200ms;
  guard_->set_lease_deadline(deadline);
  get_status();
  const int pid = guard_->get_guard_pid().value();
  kill(pid, SIGSTOP);
  ASSERT_EQ(waitpid(pid, nullptr, WUNTRACED), pid);
  client.send_bytes("input");
  run_until([&] { return get_current_time() > deadline; });
  kill(pid, SIGCONT);

  wait_for_held_session();
  EXPECT_EQ(get_status().gate, GateState::Holding);
  EXPECT_FALSE(service.has_input());
  open_gate();
  EXPECT_EQ(service.receive_bytes(5), "input");
}

TEST_F(GateTest, resets_a_client_after_the_hold_timeout) {
  settings_.hold_timeout = 50ms;
  start_guard();
  close_gate();
  EXPECT_EQ(connect_client().receive_until_end(), "<reset>");
  EXPECT_EQ(get_status().counters.hold_timeout_count, 1U);
}

TEST_F(GateTest, serves_only_exempt_networks_without_a_lease) {
  settings_.exempt_networks = {*parse_ip_network("127.0.5.0/24")};
  start_guard();
  close_gate();
  add_exact_filter({"TRIGGER"});
  const TestSocket outsider = connect_client("127.0.6.1");
  wait_for_held_session();
  TestConnection exempt = open_connection("127.0.5.1");
  exempt.exchange_messages();
  exempt.client.send_bytes("TRIGGER");
  EXPECT_EQ(exempt.service.receive_until_end(), "");
  EXPECT_EQ(get_status().waiting_session_count, 1U);
}

TEST_F(GateTest, serves_until_an_override_expires) {
  start_guard();
  close_gate();
  TestSocket client = connect_client();
  wait_for_held_session();
  guard_->set_gate_override(settings_.name, get_current_time() + 1h);
  TestConnection connection{std::move(client), accept_from_guard()};
  connection.exchange_messages();
  EXPECT_EQ(get_status().gate, GateState::Overridden);

  guard_->set_gate_override(settings_.name, get_current_time() + 20ms);
  run_until([&] { return get_status().gate == GateState::Holding; });
  connection.client.send_bytes("late");
  wait_for_held_session();
  EXPECT_FALSE(connection.service.has_input());
}

TEST_F(GateTest, stops_an_unknown_trigger_under_the_screen_policy) {
  settings_.gate_policy = GatePolicy::Screen;
  start_guard();
  close_gate();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  connection.client.send_bytes("TRIGGER");
  EXPECT_EQ(connection.service.receive_until_end(), "");
  EXPECT_EQ(get_status().gate, GateState::Screening);
}

}  // namespace
}  // namespace tocsin
