// The limits of docs/guard.md under ten times the demand.

#include "platform/child_process.h"
#include "tests/guard/guard_fixture.h"
#include "tests/limits/resource_cap.h"

namespace tocsin {
namespace {

class GuardLimitTest : public GuardFixture {
 protected:
  void start_capped_guard(int max_growth_mib, Framing framing) {
    raise_descriptor_limit();
    settings_.framing = framing;
    settings_.protocol = framing == Framing::Datagram ? Protocol::Udp : Protocol::Tcp;
    settings_.hold_timeout = settings_.udp_flow_timeout = std::chrono::minutes(10);
    start_guard();
    cap_.emplace(max_growth_mib, guard_->get_guard_pid().value());
  }

  void TearDown() override {
    EXPECT_EQ(get_status().counters.blocked_count, 0);
    EXPECT_TRUE(guard_losses_.empty());
  }

  static void relay_bytes(TestConnection& connection, ByteView data) {
    connection.client.send_bytes(data);
    ASSERT_TRUE(connection.service.receive_bytes(data.size()) == data);
  }

  // Like open_connection and relay_bytes for many clients at once. The ends are not paired.
  std::vector<TestConnection> open_sessions(std::size_t count, ByteView data) {
    std::vector<TestSocket> clients;
    while (clients.size() < count) clients.emplace_back(connect_client()).send_bytes(data);
    std::vector<TestConnection> connections;
    for (TestSocket& client : clients) {
      connections.push_back({std::move(client), accept_from_guard()});
      EXPECT_TRUE(connections.back().service.receive_bytes(data.size()) == data);
    }
    return connections;
  }

  // Sends in bursts that fit the guard's socket buffer.
  void send_datagrams(TestSocket& client, std::size_t length, std::size_t count) {
    const Bytes datagram(length, 'x');
    for (std::size_t index = 0; index < count; ++index) {
      client.send_bytes(datagram);
      if (length > 1 || index % 32 == 0) get_status();
    }
  }

  std::optional<ResourceCap> cap_;
};

Bytes make_lines(std::size_t line_bytes, std::size_t total_bytes) {
  Bytes lines;
  while (lines.size() < total_bytes) lines.append(line_bytes - 1, 'x').push_back('\n');
  return lines;
}

TEST_F(GuardLimitTest, screens_and_serves_a_session_of_oversized_frames) {
  start_capped_guard(16, Framing::Line);
  add_exact_filter({"TRIGGER\n"});
  TestConnection connection = open_connection();
  for (int index = 0; index < 8; ++index)
    relay_bytes(connection, make_lines(10 * settings_.max_frame_bytes, 1));
  EXPECT_LE(count_session_bytes(get_recent_sessions().at(0).messages), settings_.max_session_bytes);
  EXPECT_GE(get_status().counters.screening_count, 8);
}

TEST_F(GuardLimitTest, screens_and_serves_a_session_of_40960_frames) {
  start_capped_guard(16, Framing::Line);
  add_exact_filter({"TRIGGER\n"});
  TestConnection connection = open_connection();
  const Bytes lines = make_lines(1, 40'959) + "unterminated";
  connection.client.send_bytes(lines);
  connection.client.end_output();
  ASSERT_TRUE(connection.service.receive_until_end() == lines);
  EXPECT_LE(get_recent_sessions().at(0).messages.size(), 3072);
  EXPECT_EQ(get_status().counters.screened_frame_count, 40'960);
}

TEST_F(GuardLimitTest, bounds_the_log_of_open_sessions_that_total_1280_mib) {
  start_capped_guard(384, Framing::Line);
  const Bytes lines = make_lines(4096, settings_.max_session_bytes);
  std::deque<std::vector<TestConnection>> batches;
  while (batches.size() < 80) batches.push_back(open_sessions(32, lines));
  // A record's capacity can be twice its content.
  EXPECT_LE(get_status().session_log_bytes, (128 + 2 * 80) * kMebibyte);
  EXPECT_FALSE(get_recent_sessions().empty());
}

TEST_F(GuardLimitTest, bounds_the_log_of_20480_closed_sessions) {
  start_capped_guard(24, Framing::Line);
  const Bytes line = make_lines(2048, 1);
  for (int index = 0; index < 80; ++index) open_sessions(256, line);
  run_until([&] { return get_status().open_session_count == 0; });
  EXPECT_LE(get_status().session_log_bytes, 4 * kMebibyte);
}

TEST_F(GuardLimitTest, serves_ten_times_max_connection_count_in_turn) {
  settings_.max_connection_count = 100;
  start_capped_guard(8, Framing::Line);
  std::deque<TestSocket> clients;
  for (int index = 0; index < 1000; ++index) {
    clients.emplace_back(connect_client()).send_bytes("request\n");
    clients.back().end_output();
  }
  for (std::size_t index = 0; index < clients.size(); ++index) {
    ASSERT_LE(get_status().open_session_count, 100);
    ASSERT_EQ(accept_from_guard().receive_until_end(), "request\n");
  }
}

TEST_F(GuardLimitTest, holds_little_for_clients_that_send_tiny_frames_to_a_closed_gate) {
  start_capped_guard(48, Framing::Line);
  std::deque<TestConnection> connections;
  for (int index = 0; index < 256; ++index) connections.push_back(open_connection());
  close_gate();
  const Bytes lines = make_lines(1, 128 * std::size_t{1024});
  for (TestConnection& connection : connections) connection.client.send_bytes(lines);
  run_until([&] { return get_status().waiting_session_count == connections.size(); });
  open_gate();
  for (TestConnection& connection : connections)
    ASSERT_TRUE(connection.service.receive_bytes(lines.size()) == lines);
}

TEST_F(GuardLimitTest, holds_little_for_clients_whose_tiny_frames_wait_for_screening) {
  start_capped_guard(48, Framing::Line);
  add_exact_filter({"TRIGGER\n"});
  is_screening_automatic_ = false;
  const Bytes lines = make_lines(1, 128 * std::size_t{1024});
  std::deque<TestConnection> connections;
  for (int index = 0; index < 256; ++index)
    connections.emplace_back(open_connection()).client.send_bytes(lines);
  run_until([&] { return get_status().screening_session_count == connections.size(); });
  EXPECT_LE(shared_runs_.size(), 128);
  for (const TestConnection& connection : connections) EXPECT_FALSE(connection.service.has_input());
}

TEST_F(GuardLimitTest, bounds_320_mib_of_held_datagrams) {
  start_capped_guard(48, Framing::Datagram);
  close_gate();
  std::deque<TestSocket> clients;
  for (int index = 0; index < 32; ++index)
    send_datagrams(clients.emplace_back(connect_client()), 65'000, 160);
  EXPECT_GE(get_status().counters.dropped_datagram_count, 4000);
  open_gate();
  EXPECT_EQ(echo_datagram().size(), 65'000);
}

TEST_F(GuardLimitTest, bounds_163840_held_datagrams_of_one_flow) {
  start_capped_guard(8, Framing::Datagram);
  close_gate();
  TestSocket client = connect_client();
  send_datagrams(client, 1, 163'840);
  run_until([&] { return get_status().counters.dropped_datagram_count == 163'840 - 16'384; });
}

TEST_F(GuardLimitTest, serves_81920_udp_flows) {
  start_capped_guard(32, Framing::Datagram);
  for (std::uint32_t index = 0; index < 81'920; ++index) {
    connect_client(asio::ip::address_v4(0x7f020000 + index).to_string()).send_bytes("request");
    for (int count = 0; index % 64 == 63 && count < 64; ++count)
      ASSERT_EQ(echo_datagram(), "request");
  }
  EXPECT_LE(get_status().open_session_count, 8192);
}

}  // namespace
}  // namespace tocsin
