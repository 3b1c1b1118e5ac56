#include "platform/child_process.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

class FirstInputTest : public GuardFixture {
 protected:
  void SetUp() override {
    start_guard();
    add_exact_filter({"alert"});
    auto [client, service] = open_connection("127.0.0.9");
    client.send_bytes("alert");
    ASSERT_EQ(service.receive_until_end(), "");
  }

  // The input is there before the guard accepts the client.
  TestSocket connect_with_input(ByteView input) {
    set_process_paused(guard_->get_guard_pid().value(), true);
    TestSocket client = connect_client();
    client.send_bytes(input);
    set_process_paused(guard_->get_guard_pid().value(), false);
    return client;
  }
};

TEST_F(FirstInputTest, opens_no_connection_for_a_session_whose_first_input_is_blocked) {
  for (const ByteView exploit : {"alert", "TRIGGER"})
    EXPECT_EQ(connect_with_input(exploit).receive_until_end(), "");
  run_until([&] { return get_status().open_session_count == 0; });
  TestSocket client = connect_with_input("benign");
  client.end_output();
  EXPECT_EQ(accept_from_guard().receive_until_end(), "benign");
}

TEST_F(FirstInputTest, relays_a_greeting_during_an_attack) {
  for (int index = 0; index < 3; ++index) {
    TestConnection connection = open_connection();
    connection.service.send_bytes("220\n");
    EXPECT_EQ(connection.client.receive_bytes(4), "220\n");
    connection.exchange_messages();
  }
}

TEST_F(FirstInputTest, holds_the_first_input_while_the_gate_is_closed) {
  close_gate();
  TestSocket client = connect_with_input("benign");
  run_until([&] { return get_status().waiting_session_count == 1; });
  open_gate();
  EXPECT_EQ(accept_from_guard().receive_bytes(6), "benign");
}

}  // namespace
}  // namespace tocsin
