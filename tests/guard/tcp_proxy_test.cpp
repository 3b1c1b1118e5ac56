#include <random>

#include "platform/child_process.h"
#include "platform/socket_option.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using TcpProxyTest = GuardFixture;

// Exceeds the receive buffer of a client that does not read, and fits in the guard's send queue.
constexpr std::size_t kQueuedReplyBytes = 400'000;

void reset_connection(TestSocket& socket) {
  enable_reset_on_close(socket.get_descriptor());
  socket.close();
}

Bytes generate_payload(std::size_t length) {
  std::minstd_rand generator(1);
  Bytes payload(length, '\0');
  for (char& byte : payload) byte = static_cast<char>(generator() >> 8);
  return payload;
}

// Sends without reading until the path is full, then checks that every byte arrives.
void check_backpressure(asio::io_context& io_context, TestSocket& sender, TestSocket& receiver) {
  const Bytes payload = generate_payload(std::size_t{128} << 20);
  ByteView unsent = payload;
  const auto send_available = [&] {
    while (const std::size_t length = send_some(sender.get_descriptor(), unsent).value_or(0)) {
      unsent.remove_prefix(length);
    }
    return unsent.empty();
  };
  EXPECT_FALSE(wait_until(io_context, send_available, 500ms));

  for (ByteView expected = payload; !expected.empty();) {
    send_available();
    const Bytes data = receiver.receive_bytes(expected.size() - unsent.size());
    ASSERT_TRUE(expected.starts_with(data));
    expected.remove_prefix(data.size());
  }
}

TEST_F(TcpProxyTest, relays_a_service_that_speaks_first) {
  start_guard();
  TestConnection connection = open_connection();
  connection.service.send_bytes("220 ready\n");
  EXPECT_EQ(connection.client.receive_bytes(10), "220 ready\n");
  connection.exchange_messages("HELO\n", "250\n");
  const GuardCounters counters = get_status().counters;
  EXPECT_EQ(counters.session_count, 1U);
  EXPECT_EQ(counters.input_bytes, 5U);
  EXPECT_EQ(counters.output_bytes, 14U);
}

TEST_F(TcpProxyTest, passes_backpressure_in_both_directions) {
  start_guard();
  auto [client, service] = open_connection();
  check_backpressure(io_context_, client, service);
  check_backpressure(io_context_, service, client);
  EXPECT_LE(get_status().session_log_bytes, 4 * settings_.max_session_bytes);
}

TEST_F(TcpProxyTest, keeps_bulk_output_apart_when_clients_stall_or_disconnect) {
  start_guard();
  const Bytes filler(std::size_t{1} << 20, 'x');
  const Bytes reply = generate_payload(100'000);
  TestConnection active = open_connection();
  for (int round = 0; round < 5; ++round) {
    TestConnection stalled = open_connection();
    for (int index = 0; index < 20; ++index) {
      if (index == 4 * round) stalled.client.close();
      std::ignore = send_some(stalled.service.get_descriptor(), filler);
      active.exchange_messages("request", reply);
    }
  }
  EXPECT_TRUE(guard_losses_.empty());
}

TEST_F(TcpProxyTest, delivers_replies_after_a_half_close_and_releases_descriptors) {
  settings_.framing = Framing::Line;
  start_guard();
  const std::size_t idle_descriptor_count = count_guard_descriptors();
  const Bytes reply = generate_payload(100'000);
  for (int index = 0; index < 50; ++index) {
    auto [client, service] = open_connection();
    client.send_bytes("line\nunterminated");
    client.end_output();
    ASSERT_EQ(service.receive_until_end(), "line\nunterminated");
    service.send_bytes(reply);
    service.close();
    ASSERT_TRUE(client.receive_until_end() == reply);
  }
  run_until([&] { return count_guard_descriptors() == idle_descriptor_count; });
}

TEST_F(TcpProxyTest, forwards_input_after_the_service_half_closes) {
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  connection.service.end_output();
  EXPECT_EQ(connection.client.receive_until_end(), "");
  connection.client.send_bytes("late");
  connection.client.close();
  EXPECT_EQ(connection.service.receive_until_end(), "late");
}

TEST_F(TcpProxyTest, closes_only_a_connection_that_the_service_has_ended_after_the_timeout) {
  settings_.half_close_timeout = 50ms;
  start_guard();
  TestConnection closed_by_client = open_connection();
  TestConnection closed_by_service = open_connection();
  TestConnection idle = open_connection();
  closed_by_client.client.end_output();
  EXPECT_EQ(closed_by_client.service.receive_until_end(), "");
  closed_by_service.exchange_messages();
  closed_by_service.service.close();
  run_until([&] { return get_status().open_session_count <= 2; });
  closed_by_client.service.send_bytes("late");
  closed_by_client.service.close();
  EXPECT_EQ(closed_by_client.client.receive_until_end(), "late");
  idle.exchange_messages();
}

TEST_F(TcpProxyTest, passes_a_client_reset_to_the_service) {
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  reset_connection(connection.client);
  EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
}

TEST_F(TcpProxyTest, releases_a_reset_client_whose_service_does_not_read) {
  start_guard();
  TestConnection connection = open_connection();
  const Bytes filler(std::size_t{1} << 20, 'x');
  const auto send_filler = [&] {
    return send_some(connection.client.get_descriptor(), filler).has_value();
  };
  while (wait_until(io_context_, send_filler, 500ms)) get_status();
  reset_connection(connection.client);
  run_until([&] { return get_status().open_session_count == 0; });
}

TEST_F(TcpProxyTest, delivers_a_reply_that_precedes_a_service_reset) {
  start_guard();
  auto [client, service] = open_connection();
  service.send_bytes("denied\n");
  reset_connection(service);
  EXPECT_EQ(client.receive_until_end(), "denied\n<reset>");
}

TEST_F(TcpProxyTest, delays_a_service_reset_until_a_slow_client_has_the_reply) {
  TOCSIN_SKIP_ON_WINDOWS("Wine has no TCP statistics");
  start_guard();
  const Bytes reply = generate_payload(kQueuedReplyBytes);
  for (const bool has_client_input_ended : {false, true}) {
    auto [client, service] = open_connection();
    const std::size_t expected_output_bytes = get_status().counters.output_bytes + reply.size();
    if (has_client_input_ended) client.end_output();
    service.send_bytes(reply);
    run_until([&] { return get_status().counters.output_bytes == expected_output_bytes; });
    reset_connection(service);
    get_status();
    if (!has_client_input_ended) client.send_bytes("discarded");
    EXPECT_TRUE(client.receive_until_end() == reply + "<reset>");
  }
  EXPECT_EQ(get_status().open_session_count, 0U);
}

TEST_F(TcpProxyTest, passes_a_service_reset_to_a_stalled_client_after_the_timeout) {
  settings_.half_close_timeout = 50ms;
  start_guard();
  auto [client, service] = open_connection();
  service.send_bytes(Bytes(kQueuedReplyBytes, 'x'));
  run_until([&] { return get_status().counters.output_bytes == kQueuedReplyBytes; });
  reset_connection(service);
  run_until([&] { return get_status().open_session_count == 0; });
  EXPECT_TRUE(client.receive_until_end().ends_with("<reset>"));
}

TEST_F(TcpProxyTest, passes_a_service_reset_that_races_with_transfers) {
  start_guard();
  for (int round = 0; round < 100; ++round) {
    TestConnection connection = open_connection();
    connection.exchange_messages("request", Bytes(round % 2 == 0 ? 60'000 : 1, 'x'));
    if (round % 4 < 2) connection.client.send_bytes("unread");
    reset_connection(connection.service);
    ASSERT_EQ(connection.client.receive_until_end(), "<reset>") << "round=" << round;
  }
}

TEST_F(TcpProxyTest, passes_a_service_reset_only_if_it_precedes_the_end_of_the_reply) {
  TOCSIN_SKIP_ON_WINDOWS("Winsock also reports a reset that follows the end of the stream");
  start_guard();
  const pid_t guard_pid = guard_->get_guard_pid().value();
  for (const bool is_reply_complete : {false, true}) {
    TestConnection connection = open_connection();
    connection.exchange_messages();
    set_process_paused(guard_pid, true);
    connection.service.send_bytes("reply");
    if (is_reply_complete) connection.service.end_output();
    reset_connection(connection.service);
    set_process_paused(guard_pid, false);
    EXPECT_EQ(connection.client.receive_until_end(), is_reply_complete ? "reply" : "reply<reset>");
  }
}

TEST_F(TcpProxyTest, reads_past_an_urgent_mark) {
  start_guard();
  auto [client, service] = open_connection();
  close_gate();
  client.send_bytes("before");
  ASSERT_EQ(send(client.get_descriptor(), "!", 1, MSG_OOB), 1);
  client.send_bytes("after");
  client.end_output();
  open_gate();
  EXPECT_EQ(service.receive_until_end(), "beforeafter");
}

TEST_F(TcpProxyTest, passes_urgent_data_at_its_position_in_both_directions) {
  settings_.framing = Framing::Line;
  start_guard();
  auto [client, service] = open_connection();
  for (const auto& [sender, receiver] : {std::pair(&client, &service), {&service, &client}}) {
    ASSERT_TRUE(set_option(receiver->get_descriptor(), SOL_SOCKET, SO_OOBINLINE));
    sender->send_bytes("before");
    ASSERT_EQ(send(sender->get_descriptor(), "!", 1, MSG_OOB), 1);
    sender->send_bytes("after");
    EXPECT_EQ(receiver->receive_bytes(12), "before!after");
  }
}

TEST_F(TcpProxyTest, resets_a_connection_whose_urgent_data_would_bypass_screening) {
  settings_.skip_screening = ScreeningSkip::Never;
  start_guard();
  add_exact_filter({"TRIGGER"});
  TestConnection connection = open_connection();
  connection.exchange_messages();
  ASSERT_TRUE(set_option(connection.service.get_descriptor(), SOL_SOCKET, SO_OOBINLINE));
  ASSERT_EQ(send(connection.client.get_descriptor(), "!", 1, MSG_OOB), 1);
  EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
  EXPECT_EQ(connection.client.receive_until_end(), "<reset>");
}

TEST_F(TcpProxyTest, holds_an_incomplete_frame_until_the_timeout) {
  settings_.framing = Framing::Line;
  settings_.partial_frame_timeout = 200ms;
  start_guard();
  TestConnection connection = open_connection();
  const TimePoint start_time = get_current_time();
  connection.exchange_messages("no delimiter");
  EXPECT_GE(get_current_time() - start_time, settings_.partial_frame_timeout);
}

TEST_F(TcpProxyTest, forwards_an_incomplete_frame_while_the_service_keeps_sending) {
  settings_.framing = Framing::Line;
  start_guard();
  for (const bool is_client_reading : {true, false}) {
    TestConnection connection = open_connection();
    connection.client.send_bytes("stop");
    Bytes output(65536, '.');
    run_until([&] {
      std::ignore = send_some(connection.service.get_descriptor(), output);
      if (is_client_reading) std::ignore = receive_some(connection.client.get_descriptor(), output);
      return connection.service.has_input();
    });
    EXPECT_EQ(connection.service.receive_bytes(4), "stop");
  }
}

TEST_F(TcpProxyTest, relays_http_continue_and_upgrade_without_a_timeout) {
  settings_.framing = Framing::Http;
  settings_.partial_frame_timeout = 1h;
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages(
      "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n",
      "HTTP/1.1 100 Continue\r\n\r\n");
  connection.exchange_messages("body", "HTTP/1.1 204 No Content\r\n\r\n");
  connection.exchange_messages("GET / HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: toy\r\n\r\n",
                               "HTTP/1.1 101 Switching Protocols\r\n\r\n");
  connection.exchange_messages("GET /not-http");
}

TEST_F(TcpProxyTest, makes_clients_wait_while_the_service_restarts) {
  start_guard();
  service_socket_.reset();
  TestSocket client = connect_client();
  client.send_bytes("request");
  client.end_output();
  run_until([&] { return get_status().counters.connect_failure_count >= 8; });

  guard_->set_backend(settings_.name, std::nullopt);
  EXPECT_FALSE(get_status().has_backend);
  backend_ = allocate_endpoint();
  service_socket_ = require_value(open_listener(Protocol::Tcp, *to_socket_address(backend_)));
  guard_->set_backend(settings_.name, backend_);
  EXPECT_EQ(accept_from_guard().receive_until_end(), "request");
}

TEST_F(TcpProxyTest, reconnects_only_a_connection_that_carried_no_data) {
  start_guard();
  TestConnection connection = open_connection();
  guard_->set_backend(settings_.name, std::nullopt);
  guard_->set_backend(settings_.name, backend_);
  get_status();
  connection.service.close();
  connection.service = accept_from_guard();
  connection.client.send_bytes("once");
  EXPECT_EQ(connection.service.receive_bytes(4), "once");
  guard_->set_backend(settings_.name, std::nullopt);
  guard_->set_backend(settings_.name, backend_);
  get_status();
  connection.service.close();
  EXPECT_EQ(connection.client.receive_until_end(), "");
  EXPECT_EQ(get_status().counters.connect_failure_count, 1U);
}

TEST_F(TcpProxyTest, keeps_a_connection_that_carried_no_data_across_many_restarts) {
  start_guard();
  TestConnection connection = open_connection();
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    guard_->set_backend(settings_.name, std::nullopt);
    get_status();
    connection.service.close();
    guard_->set_backend(settings_.name, backend_);
    connection.service = accept_from_guard();
  }
  connection.exchange_messages();
}

TEST_F(TcpProxyTest, does_not_repeat_an_empty_stream_after_a_restart) {
  start_guard();
  TestConnection connection = open_connection();
  connection.client.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "");
  guard_->set_backend(settings_.name, std::nullopt);
  guard_->set_backend(settings_.name, backend_);
  get_status();
  connection.service.close();
  EXPECT_EQ(connection.client.receive_until_end(), "");
  EXPECT_EQ(get_status().counters.connect_failure_count, 0U);
}

TEST_F(TcpProxyTest, connects_once_for_a_client_that_a_running_service_closes) {
  start_guard();
  TestSocket client = connect_client();
  accept_from_guard();
  EXPECT_EQ(client.receive_until_end(), "");
  EXPECT_EQ(get_status().counters.connect_failure_count, 0U);
}

TEST_F(TcpProxyTest, serves_every_client_when_descriptors_run_out) {
  TOCSIN_SKIP_ON_WINDOWS("there is no limit on descriptors");
  options_.guard_command = {"prlimit", "--nofile=40", get_sibling_path("tocsin-guard").string()};
  start_guard();
  std::vector<TestSocket> clients;
  clients.reserve(100);
  for (int index = 0; index < 100; ++index) clients.push_back(connect_client());
  run_until([&] { return get_status().counters.accept_pause_count > 0; });
  for (TestSocket& client : clients) client.end_output();
  for (int index = 0; index < 100; ++index) accept_from_guard().send_bytes("served");
  for (TestSocket& client : clients) ASSERT_EQ(client.receive_until_end(), "served");
  EXPECT_TRUE(guard_losses_.empty());
}

TEST_F(TcpProxyTest, lists_the_unanswered_session_first) {
  settings_.framing = Framing::Line;
  start_guard();
  const TimePoint start_time = get_current_time();
  TestConnection unanswered = open_connection("127.0.0.9");
  unanswered.exchange_messages("login\n");
  unanswered.client.send_bytes("a\nb\n");
  unanswered.service.receive_bytes(4);
  open_connection().exchange_messages("older\n");
  open_connection().exchange_messages("newer\n");

  const std::vector<ObservedSession> sessions = get_recent_sessions();
  ASSERT_EQ(sessions.size(), 3U);
  EXPECT_EQ(sessions[0].messages, (Session{"login\n", "a\n", "b\n"}));
  EXPECT_EQ(list_replay_scripts(sessions[0]).back().messages, (Session{"login\n", "a\nb\n"}));
  EXPECT_EQ(sessions[0].client.address, "127.0.0.9");
  EXPECT_GT(sessions[0].last_input_time, start_time);
  EXPECT_EQ(sessions[1].messages, Session{"newer\n"});
  EXPECT_EQ(sessions[2].messages, Session{"older\n"});
}

TEST_F(TcpProxyTest, samples_a_session_that_stays_open) {
  settings_.shadow_share = 1;
  start_guard();
  TestConnection connection = open_connection();
  connection.exchange_messages("sampled");
  run_until([&] { return !shadow_samples_.empty(); });
  EXPECT_EQ(shadow_samples_[0].messages, Session{"sampled"});
}

}  // namespace
}  // namespace tocsin
