#include "guard/service_context.h"
#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

class KernelMemoryLimit : public KernelFixture {
 protected:
  static constexpr std::size_t kLimitBytes = ServiceContext::kMinMemoryLimitBytes;
  static constexpr std::uint32_t kSegmentBytes = 30000;

  void start_screened_service() {
    settings_.framing = settings_.protocol == Protocol::Tcp ? Framing::Line : Framing::Datagram;
    start_attached_service();
    add_exact_filter({"EXPLOIT\n"});
    guard_->set_screening_policy(settings_.name, {.is_checked = true});
    get_status();
  }

  void set_min_limit() {
    guard_->set_memory_limit(kLimitBytes);
    get_status();
    get_status();  // The review has run after the first.
  }

  [[nodiscard]] Bytes read_oom_score() const {
    return require_value(
        read_file(fmt::format("/proc/{}/oom_score_adj", guard_->get_guard_pid().value())));
  }
};

TEST_F(KernelMemoryLimit, resets_no_connection_beyond_max_connection_count) {
  settings_.max_connection_count = 2;
  start_screened_service();
  std::vector<std::pair<TestConnection, SegmentSender>> connections;
  while (connections.size() < 5) {
    TestConnection connection = open_connection();
    SegmentSender sender(connection.client, kPort);
    sender.send_segment(3, "def\n");
    connections.emplace_back(std::move(connection), std::move(sender));
  }
  for (auto& [connection, sender] : connections) {
    sender.send_segment(0, "abc");
    EXPECT_EQ(connection.service.receive_bytes(7), "abcdef\n");
  }
  open_connection().exchange_messages();
  wait_for_status([](const auto& status) { return status.open_session_count <= 2; });
}

TEST_F(KernelMemoryLimit, loses_no_datagram_beyond_max_connection_count) {
  use_udp();
  settings_.max_connection_count = 2;
  start_screened_service();
  pause_guard();
  std::vector<TestSocket> clients;
  while (clients.size() < 5) clients.emplace_back(connect_client()).send_bytes("request");
  resume_guard();
  for (std::size_t count = 0; count < clients.size(); ++count)
    EXPECT_EQ(receive_datagram(), "request");
}

TEST_F(KernelMemoryLimit, has_clients_repeat_the_segments_beyond_a_hole_that_do_not_fit) {
  start_screened_service();
  set_min_limit();
  const Bytes segment(kSegmentBytes, 'x');
  std::vector<std::pair<TestConnection, SegmentSender>> connections;
  while (connections.size() < 60) {
    TestConnection connection = open_connection();
    SegmentSender sender(connection.client, kPort);
    sender.send_segment(1, segment);
    connections.emplace_back(std::move(connection), std::move(sender));
  }
  std::size_t dropped_count = 0;
  std::ranges::reverse(connections);
  for (auto& [connection, sender] : connections) {
    sender.send_segment(0, "a");
    ASSERT_EQ(connection.service.receive_bytes(1), "a");
    dropped_count += connection.service.has_input() ? 0 : 1;
    sender.send_segment(1, segment);
    ASSERT_EQ(connection.service.receive_bytes(segment.size()), segment);
  }
  EXPECT_GT(dropped_count, 0U);
  EXPECT_EQ(get_status().counters.shed_count, 0U);
}

TEST_F(KernelMemoryLimit, reports_the_reset_of_a_client_whose_discarded_segments_fill_the_memory) {
  start_screened_service();
  set_min_limit();
  const Bytes segment = Bytes(kSegmentBytes - 1, 'x') + "\n";
  std::vector<std::pair<TestConnection, SegmentSender>> connections;
  while (connections.size() < 8) {
    TestConnection connection = open_connection();
    SegmentSender sender(connection.client, kPort);
    sender.send_segment(7 << 20, "later", /*is_valid=*/false);
    connections.emplace_back(std::move(connection), std::move(sender));
  }
  for (std::uint32_t index = 0; index < 100 && get_status().counters.shed_count == 0; ++index) {
    for (auto& [connection, sender] : connections)
      sender.send_segment(index * kSegmentBytes, segment, /*is_valid=*/false);
    run_until([] { return read_queue_counter(QueueColumn::Length) == 0; });
  }
  wait_for_counter(&GuardCounters::shed_count);
  EXPECT_THAT(get_status().screening_warnings,
              testing::Contains(testing::HasSubstr("TCP discarded")));
  open_connection().exchange_messages();
}

TEST_F(KernelMemoryLimit, serves_an_exempt_client_while_more_than_a_lowered_limit_is_held) {
  use_udp();
  settings_.exempt_networks = {*parse_ip_network("127.0.0.2/32")};
  start_screened_service();
  close_gate();
  for (std::size_t number = 1; number * kSegmentBytes < kLimitBytes; ++number) {
    TestSocket client = connect_client();
    send_held_input(client, Bytes(kSegmentBytes, 'x'));
  }
  set_min_limit();
  connect_client("127.0.0.2").send_bytes("request");
  EXPECT_EQ(receive_datagram(), "request");
}

TEST_F(KernelMemoryLimit, shrinks_the_history_of_open_connections_and_their_oom_score) {
  start_screened_service();
  const Bytes initial_score = read_oom_score();
  const std::uint64_t initial_bytes = get_status().session_log_bytes;
  std::vector<TestConnection> connections;
  while (connections.size() < 200)
    connections.emplace_back(open_connection()).exchange_messages(Bytes(200000, 'x') + "\n");
  run_until([&] { return read_oom_score() == "900\n"; });
  set_min_limit();
  run_until([&] { return read_oom_score() == initial_score; });
  EXPECT_LT(get_status().session_log_bytes, initial_bytes + kLimitBytes);
  for (TestConnection& connection : connections) connection.exchange_messages();
  expect_blocked(connections.back(), "TRIGGER\n");
}

}  // namespace
}  // namespace tocsin
