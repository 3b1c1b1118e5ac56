// How connections end: each side observes what a direct connection would show it, or a reset.
#include <csignal>
#include <random>

#include "platform/linux/network/socket_diagnostics.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

void reset_connection(TestSocket& socket) {
  enable_reset_on_close(socket.get_descriptor());
  socket.close();
}

class StreamEndingTest : public GuardFixture {
 protected:
  void wait_for_write_error(const TestSocket& sender, Duration timeout) {
    const auto has_write_failed = [&] { return !send_some(sender.get_descriptor(), "record\n"); };
    EXPECT_TRUE(wait_until(io_context_, has_write_failed, timeout));
  }

  TestConnection open_direct_connection() {
    const Endpoint public_endpoint = std::exchange(settings_.listen, backend_);
    TestConnection connection = open_connection();
    settings_.listen = public_endpoint;
    return connection;
  }

  // Transfers data with holds and reloads, and then ends the connection from a random side in a
  // random way. Returns what the other side observes.
  Bytes run_random_session(TestConnection connection, unsigned seed) {
    std::minstd_rand generator(seed);
    const auto draw = [&](unsigned count) { return (generator() >> 8) % count; };
    connection.exchange_messages();
    for (auto step_count = draw(4); step_count > 0; --step_count) {
      if (draw(2) == 0) require_value(configure_guard({settings_}));
      connection.exchange_messages(Bytes(1 + draw(3000), 'q'), Bytes(1 + draw(3000), 'r'));
    }
    const bool is_ended_by_client = draw(2) == 0;
    TestSocket& closer = is_ended_by_client ? connection.client : connection.service;
    TestSocket& observer = is_ended_by_client ? connection.service : connection.client;
    if (draw(3) == 0) {
      observer.send_bytes("unread");
      run_until([&] { return closer.has_input(); });
    }
    if (draw(2) == 0) close_gate();
    if (draw(2) == 0) closer.send_bytes(Bytes(1 + draw(3000), 'x'));
    if (draw(3) == 0) enable_reset_on_close(closer.get_descriptor());
    closer.close();
    if (draw(2) == 0) require_value(configure_guard({settings_}));
    get_status();
    open_gate();
    return observer.receive_until_end();
  }
};

TEST_F(StreamEndingTest, ends_random_sessions_as_a_direct_connection_does) {
  start_guard();
  for (unsigned seed = 1; seed <= 200; ++seed) {
    const Bytes expected = run_random_session(open_direct_connection(), seed * 7919);
    ASSERT_EQ(run_random_session(open_connection(), seed * 7919), expected) << "seed=" << seed;
  }
  run_until([&] { return get_status().open_session_count == 0; });
}

TEST_F(StreamEndingTest, resets_both_sides_when_the_guard_is_killed) {
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  kill(guard_->get_guard_pid().value(), SIGKILL);
  EXPECT_EQ(connection.client.receive_until_end(), "<reset>");
  EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
}

TEST_F(StreamEndingTest, resets_a_silent_half_closed_service_after_the_timeout) {
  settings_.half_close_timeout = 50ms;
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  connection.service.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
  EXPECT_EQ(connection.client.receive_until_end(), "");
}

TEST_F(StreamEndingTest, fails_the_writes_of_a_client_whose_service_has_closed) {
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  connection.service.close();
  EXPECT_EQ(connection.client.receive_until_end(), "");
  wait_for_write_error(connection.client, 4s);
}

TEST_F(StreamEndingTest, resets_a_client_whose_service_crashed_with_unread_input) {
  start_guard();
  TestConnection connection = open_connection();
  connection.client.send_bytes("read, unread");
  EXPECT_EQ(connection.service.receive_bytes(4), "read");
  ASSERT_TRUE(mark_connection_orphaned(connection.service.get_descriptor()));
  EXPECT_EQ(connection.client.receive_until_end(), "<reset>");
}

TEST_F(StreamEndingTest, resends_unread_input_of_more_frames_than_the_log_keeps) {
  settings_.framing = Framing::Line;
  start_guard();
  TestConnection connection = open_connection();
  Bytes input;
  for (int index = 0; index < 1000; ++index) input += fmt::format("parcel {:020}\n", index);
  connection.client.send_bytes(input);
  run_until([&] { return get_status().counters.input_bytes == input.size(); });
  ASSERT_TRUE(mark_connection_orphaned(connection.service.get_descriptor()));
  EXPECT_EQ(accept_from_guard().receive_bytes(input.size()), input);
}

TEST_F(StreamEndingTest, fails_the_writes_of_a_client_whose_service_has_crashed) {
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  ASSERT_TRUE(mark_connection_orphaned(connection.service.get_descriptor()));
  EXPECT_EQ(connection.client.receive_until_end(), "");
  wait_for_write_error(connection.client, 4s);
}

TEST_F(StreamEndingTest, resets_a_client_whose_held_input_the_service_no_longer_accepts) {
  start_guard();
  for (const bool has_client_ended : {false, true}) {
    TestConnection connection = open_connection();
    connection.exchange_messages();
    close_gate();
    connection.client.send_bytes("held");
    if (has_client_ended) connection.client.end_output();
    run_until([&] { return get_status().waiting_session_count == 1; });
    connection.service.close();
    get_status();
    open_gate();
    EXPECT_EQ(connection.client.receive_until_end(), "<reset>");
  }
}

TEST_F(StreamEndingTest, delivers_the_input_of_a_client_that_was_reset_before_the_gate_opened) {
  start_guard();
  close_gate();
  TestSocket client = connect_client();
  client.send_bytes("record");
  run_until([&] { return get_status().waiting_session_count == 1; });
  reset_connection(client);
  get_status();
  open_gate();
  EXPECT_EQ(accept_from_guard().receive_until_end(), "record<reset>");
}

TEST_F(StreamEndingTest, releases_held_clients_only_as_the_accept_queue_has_room) {
  constexpr std::size_t kClientCount = 200;
  constexpr std::size_t kBacklog = 5;
  start_guard();
  ASSERT_EQ(listen(service_socket_.get(), kBacklog), 0);
  close_gate();
  std::vector<TestSocket> clients;
  while (clients.size() < kClientCount) clients.emplace_back(connect_client()).send_bytes("x");
  run_until([&] { return get_status().waiting_session_count == kClientCount; });
  open_gate();
  run_until([&] { return get_status().counters.input_bytes >= kBacklog + 1; });
  for (int index = 0; index < 20; ++index) get_status();
  EXPECT_EQ(get_status().counters.input_bytes, kBacklog + 1);
  for (std::size_t index = 0; index < kClientCount; ++index) {
    TestSocket service = accept_from_guard();
    service.send_bytes(service.receive_bytes(1));
  }
  for (TestSocket& client : clients) ASSERT_EQ(client.receive_until_end(), "x");
}

}  // namespace
}  // namespace tocsin
