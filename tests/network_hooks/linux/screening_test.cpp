#include <sys/ioctl.h>

#include <csignal>
#include <random>

#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

class KernelScreening : public KernelFixture {
 protected:
  void start_screening() {
    add_exact_filter({"EXPLOIT\n"});
    guard_->set_screening_policy(settings_.name, {.is_checked = true});
    get_status();
  }

  void start_screened_service() {
    start_attached_service();
    start_screening();
  }
};

TEST_F(KernelScreening, blocks_a_filter_match_and_a_variant_and_passes_other_input) {
  start_screened_service();
  for (const char* exploit : {"EXPLOIT\n", "a TRIGGER\n"}) {
    open_connection("127.0.0.2").exchange_messages();
    TestConnection connection = open_connection();
    expect_blocked(connection, exploit);
  }
  run_until([&] { return block_events_.size() >= 2; });
  ASSERT_EQ(block_events_.size(), 2U);
  EXPECT_FALSE(block_events_[0].is_screened);
  EXPECT_TRUE(block_events_[1].is_screened);
  EXPECT_EQ(get_status().counters.screened_frame_count, 2U);
  EXPECT_EQ(get_status().counters.backstop_drop_count, 0U);
  EXPECT_EQ(get_status().counters.queue_overflow_count, 0U);
  wait_for_status([](const auto& status) { return status.open_session_count == 0; });
}

TEST_F(KernelScreening, counts_what_it_would_block_in_observe_mode) {
  settings_.mode = GuardMode::Observe;
  start_screened_service();
  std::uint64_t expected_count = 0;
  for (const char* exploit : {"EXPLOIT\n", "a TRIGGER\n"}) {
    open_connection().exchange_messages();
    open_connection().exchange_messages(exploit);
    wait_for_counter(&GuardCounters::would_block_count, ++expected_count);
  }
  EXPECT_EQ(get_status().counters.would_block_count, 2U);
  EXPECT_EQ(get_status().counters.blocked_count, 0U);
}

TEST_F(KernelScreening, blocks_an_exploit_that_began_before_the_filter) {
  start_attached_service();
  TestConnection connection = open_connection();
  connection.exchange_messages("login\n");
  connection.client.send_bytes("TRIG");
  EXPECT_EQ(connection.service.receive_bytes(4), "TRIG");
  start_screening();
  expect_blocked(connection, "GER\n");
}

TEST_F(KernelScreening, continues_a_session_after_a_restart_of_the_guard) {
  start_screened_service();
  TestConnection connection = open_connection();
  connection.exchange_messages("TRIG");
  kill(guard_->get_guard_pid().value(), SIGKILL);
  run_until([&] { return !guard_losses_.empty() && guard_->is_connected(); });
  expect_blocked(connection, "GER\n");
}

TEST_F(KernelScreening, never_blocks_by_an_input_filter_after_a_gap) {
  start_service();
  TestConnection connection = open_connection();
  connection.exchange_messages("the next line is only data\n");
  attach_service();
  start_screening();
  connection.exchange_messages("EXPLOIT\n");
  EXPECT_EQ(get_status().counters.capture_gap_count, 1U);
}

TEST_F(KernelScreening, holds_a_variant_after_a_gap) {
  start_service();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  attach_service();
  start_screening();
  connection.client.send_bytes("TRIGGER\n");
  run_until([&] { return !get_status().screening_warnings.empty(); });
  EXPECT_EQ(get_status().counters.inconclusive_count, 1U);
  EXPECT_FALSE(connection.service.has_input());
}

TEST_F(KernelScreening, passes_an_upload_whose_packets_exceed_what_the_queue_copies) {
  settings_.framing = Framing::Line;
  start_screened_service();
  TestConnection connection = open_connection();
  for (int count = 0; count < 40; ++count) connection.exchange_messages(Bytes(100000, 'x'));
  // These are packets of 65,535 bytes.
  const SegmentSender sender(connection.client, kPort);
  const Bytes padding(65488, 'x');
  sender.send_segment(0, padding + "TRIGGED");
  EXPECT_EQ(connection.service.receive_bytes(65495), padding + "TRIGGED");
  connection.service.send_bytes("reply\n");
  sender.send_segment(65495, padding + "TRIGGER");
  EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
}

TEST_F(KernelScreening, passes_uploads_unchanged_while_packets_are_lost) {
  run_shell(
      "ip link set lo mtu 1500 gso_max_segs 1; nft 'add table ip loss; add chain ip loss input "
      "{ type filter hook input priority 0; }; add rule ip loss input tcp dport 7000 "
      "ip length 1500 numgen inc mod 20 7 drop'");
  start_attached_service();
  TestConnection connection = open_connection();
  for (char letter = 'a'; letter < 'k'; ++letter) {
    const Bytes upload(40000, letter);
    connection.client.send_bytes(upload);
    if (letter == 'c') start_screening();
    ASSERT_EQ(connection.service.receive_bytes(upload.size()), upload);
  }
  EXPECT_GT(get_status().counters.screened_frame_count, 0U);
}

// TCP discards a segment whose timestamp is older than that of a retransmission before it.
TEST_F(KernelScreening, passes_held_segments_before_their_retransmissions) {
  run_shell("ip link set lo mtu 1500");
  start_screened_service();
  TestConnection connection = open_connection();
  close_gate();
  const Bytes request(4000, 'x');
  send_held_input(connection.client, request);
  wait_for_counter(&GuardCounters::held_count, 6);
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(request.size()), request);
  const auto lines = split_words(require_value(read_file("/proc/net/netstat")), "\n");
  const auto names = split_words(lines.at(0), " ");
  EXPECT_EQ(split_words(lines.at(1), " ").at(std::ranges::find(names, "PAWSEstab") - names.begin()),
            "0");
}

TEST_F(KernelScreening, passes_the_end_of_the_stream_and_a_late_reply) {
  start_screened_service();
  TestConnection connection = open_connection();
  connection.client.send_bytes("request");
  connection.client.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "request");
  connection.service.send_bytes("reply");
  connection.service.close();
  EXPECT_EQ(connection.client.receive_until_end(), "reply");
  wait_for_status([](const auto& status) { return status.open_session_count == 0; });
}

TEST_F(KernelScreening, screens_input_that_arrives_with_the_handshake) {
  use_silent_replicas();
  start_screened_service();
  const int timeout_seconds = 30;
  setsockopt(service_socket_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &timeout_seconds, sizeof(int));
  TestSocket client = connect_client();
  client.send_bytes("TRIG");
  TestConnection connection{std::move(client), accept_from_guard()};
  EXPECT_EQ(connection.service.receive_bytes(4), "TRIG");
  expect_blocked(connection, "GER");
}

TEST_F(KernelScreening, resets_a_client_whose_exploit_arrives_with_the_handshake) {
  start_screened_service();
  const int timeout_seconds = 30;
  setsockopt(service_socket_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &timeout_seconds, sizeof(int));
  for (const char* syn_cookies : {"1", "2"}) {  // Of the test's own network namespace.
    require_value(write_file("/proc/sys/net/ipv4/tcp_syncookies", syn_cookies));
    TestSocket client = connect_client();
    client.send_bytes("TRIGGER\n");
    EXPECT_EQ(client.receive_until_end(), "<reset>");
  }
  EXPECT_EQ(get_status().counters.blocked_count, 2U);
}

TEST_F(KernelScreening, stops_an_exploit_however_it_is_segmented) {
  use_silent_replicas();
  start_screened_service();
  const Bytes stream = "0123456789TRIGGER9876543210";
  std::deque<TestConnection> connections;
  std::deque<Bytes> prefixes;
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 generator(seed);
    TestConnection& connection = connections.emplace_back(open_connection());
    const SegmentSender sender(connection.client, kPort);
    std::vector<std::pair<std::uint32_t, std::uint32_t>> segments;
    for (std::uint32_t offset = 0; offset < stream.size(); offset += segments.back().second - 1)
      segments.emplace_back(offset, 2 + generator() % 6);
    std::ranges::shuffle(segments, generator);
    for (const auto& [offset, length] : segments) {
      const Bytes payload = stream.substr(offset, length);
      if (generator() % 8 == 0) sender.send_segment(offset, Bytes(length, '-'), /*is_valid=*/false);
      if (generator() % 8 == 0) sender.send_segment(offset, payload, /*is_valid=*/false);
      sender.send_segment(offset, payload);
      if (generator() % 2 == 0) get_status();
    }
    Bytes& prefix = prefixes.emplace_back();
    wait_for_status([&](const auto& status) {
      int byte_count = 0;
      ioctl(connection.service.get_descriptor(), FIONREAD, &byte_count);
      if (byte_count > 0) prefix += connection.service.receive_bytes(byte_count);
      return status.counters.blocked_count + status.counters.conflict_count > seed;
    });
  }
  for (std::size_t seed = 0; seed < connections.size(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Bytes received = prefixes[seed] + connections[seed].service.receive_until_end();
    EXPECT_THAT(received, Not(HasSubstr("TRIGGER")));
    EXPECT_THAT(received, EndsWith("<reset>"));
  }
}

TEST_F(KernelScreening, passes_reordered_harmless_segments) {
  start_attached_service();
  TestConnection connection = open_connection();
  const SegmentSender sender(connection.client, kPort);
  sender.send_segment(3, "def");
  start_screening();
  sender.send_segment(9, "jkl");
  sender.send_segment(6, "ghi");
  sender.send_segment(0, "abcd");
  EXPECT_EQ(connection.service.receive_bytes(12), "abcdefghijkl");
}

TEST_F(KernelScreening, keeps_a_session_after_a_forged_reset_or_syn) {
  start_screened_service();
  TestConnection connection = open_connection();
  connection.exchange_messages("TRIG");
  const SegmentSender sender(connection.client, kPort);
  sender.send_segment(1U << 30, "", true, TH_RST);
  sender.send_segment(1U << 30, "", true, TH_SYN);
  expect_blocked(connection, "GER");
}

TEST_F(KernelScreening, limits_the_connections_of_an_attacker_while_others_need_the_service) {
  start_screened_service();
  guard_->set_screening_policy(settings_.name, {.is_covered = true, .is_checked = true});
  TestConnection attack = open_connection("127.0.0.2");
  expect_blocked(attack, "TRIGGER\n");
  // The attacker's SYN is queued only for a moment after another client's input.
  ASSERT_TRUE(wait_until([&] {
    TestConnection benign = open_connection("127.0.0.3");
    benign.exchange_messages();
    const std::uint64_t packet_count = count_queued_packets();
    const TestConnection connection = open_connection("127.0.0.2");
    return count_queued_packets() > packet_count;
  }));
  EXPECT_EQ(get_status().counters.backstop_drop_count, 0U);
}

TEST_F(KernelScreening, drops_only_the_exploit_among_datagrams) {
  use_udp();
  start_screened_service();
  TestSocket client = connect_client();
  connect_client().send_bytes("EXPLOIT\n");
  for (const char* datagram : {"first", "TRIGGER", "second"}) client.send_bytes(datagram);
  EXPECT_EQ(echo_datagram(), "first");
  EXPECT_EQ(echo_datagram(), "second");
  wait_for_counter(&GuardCounters::blocked_count, 2);
  EXPECT_EQ(get_status().counters.dropped_datagram_count, 0U);
  EXPECT_FALSE(has_service_input());
}

TEST_F(KernelScreening, screens_without_a_lease_under_that_policy) {
  settings_.gate_policy = GatePolicy::Screen;
  start_attached_service();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  close_gate();
  connection.exchange_messages();
  open_gate();
  connection.exchange_messages("TRIG");
  close_gate();
  expect_blocked(connection, "GER");
  EXPECT_EQ(get_status().counters.screened_frame_count, 1U);
}

TEST_F(KernelScreening, holds_input_until_the_agent_reports_a_restarted_service) {
  start_screened_service();
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  TestConnection connection = open_connection();
  connection.client.send_bytes("request\n");
  wait_for_counter(&GuardCounters::held_count);
  EXPECT_FALSE(connection.service.has_input());
  report_service_start();
  EXPECT_EQ(connection.service.receive_bytes(8), "request\n");
}

TEST_F(KernelScreening, passes_no_exploit_while_the_queue_overflows) {
  use_udp();
  start_screened_service();
  pause_guard();
  for (int count = 0; count < 400; ++count)
    connect_client("127.0.0.2").send_bytes("TRIGGER" + Bytes(60000, 'x'));
  EXPECT_FALSE(has_service_input());
  EXPECT_GT(read_queue_counter(QueueColumn::SocketDropCount), 0U);
  resume_guard();
  wait_for_counter(&GuardCounters::queue_overflow_count);
  wait_for_status([](const auto& status) { return status.screening_session_count == 0; });
  // The queue drops datagrams until the guard has read its backlog. Any exploit would come first.
  wait_for_status([&](const auto& /*status*/) {
    connect_client("127.0.9.3").send_bytes("request");
    return wait_until_readable(service_socket_.get(), std::chrono::milliseconds(100));
  });
  EXPECT_EQ(receive_datagram(), "request");
}

TEST_F(KernelScreening, passes_no_exploit_while_the_queue_is_full_of_held_input) {
  use_udp();
  settings_.exempt_networks = {*parse_ip_network("127.0.0.2/31")};
  start_screened_service();
  close_gate();
  get_status();
  // Each address stays within its share.
  const auto send_datagrams = [&](int client_number) {
    TestSocket client = connect_client(fmt::format("127.1.0.{}", client_number));
    for (int count = 0; count < 300; ++count) client.send_bytes("x");
  };
  int client_count = 0;
  while (client_count < 75) {
    send_datagrams(++client_count);
    wait_for_counter(&GuardCounters::held_count, 300 * client_count);
  }
  pause_guard();
  while (read_queue_counter(QueueColumn::QueueDropCount) == 0 && client_count < 250)
    send_datagrams(++client_count);
  EXPECT_GT(read_queue_counter(QueueColumn::QueueDropCount), 0U);
  connect_client("127.0.0.2").send_bytes("TRIGGER");
  resume_guard();
  wait_for_counter(&GuardCounters::queue_overflow_count);
  EXPECT_FALSE(has_service_input());
  settings_.hold_timeout = std::chrono::seconds(1);
  require_value(configure_guard({settings_}));
  wait_for_status([&](const auto& /*status*/) {
    connect_client("127.0.0.3").send_bytes("request");
    return wait_until_readable(service_socket_.get(), std::chrono::milliseconds(100));
  });
  EXPECT_EQ(receive_datagram(), "request");
}

TEST_F(KernelScreening, passes_no_exploit_while_no_guard_reads_the_queue) {
  use_udp();
  start_screened_service();
  guard_.reset();
  connect_client().send_bytes("TRIGGER");
  ASSERT_TRUE(wait_until([] { return count_queued_packets() == 1; }));
  EXPECT_FALSE(has_service_input());
}

// With these options a fragment has 8 bytes, so even the TCP header is in several buffers.
TEST_F(KernelScreening, gives_the_same_verdict_wherever_a_packets_buffers_end) {
  use_silent_replicas();
  start_screened_service();
  run_shell("ip route change local 127.0.0.1 dev lo table local src 127.0.0.1 mtu lock 68");
  const Bytes options(40, IPOPT_NOP);
  std::deque<TestConnection> connections;
  for (std::size_t offset = 0; offset < 8; ++offset) {
    TestConnection& connection = connections.emplace_back(open_connection());
    const SegmentSender sender(connection.client, kPort);
    const int discovery = IP_PMTUDISC_DONT;
    setsockopt(sender.get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, &discovery, sizeof(int));
    ASSERT_EQ(setsockopt(sender.get_descriptor(), IPPROTO_IP, IP_OPTIONS, options.data(), 40), 0);
    const Bytes request = Bytes(offset, '-') + "TRIGGED\n";
    sender.send_segment(0, request);
    EXPECT_EQ(connection.service.receive_bytes(request.size()), request);
    EXPECT_FALSE(find_session(request).messages.empty());
    sender.send_segment(request.size(), Bytes(offset, '-') + "TRIGGER\n");
    wait_for_counter(&GuardCounters::blocked_count, offset + 1);
  }
  for (TestConnection& connection : connections)
    EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
  // The column ReasmOKs.
  const Bytes statistics = require_value(read_file("/proc/net/snmp"));
  EXPECT_EQ(split_words(split_words(statistics, "\n").at(1), " ").at(15), "16");
}

TEST_F(KernelScreening, passes_no_unscreened_input_without_the_firewall) {
  start_screened_service();
  TestConnection connection = open_connection();
  hooks_.reset();
  connection.client.send_bytes("request\n");
  wait_for_counter(&GuardCounters::backstop_drop_count);
  EXPECT_FALSE(connection.service.has_input());
  load_hooks();
  connect_guard();
  EXPECT_EQ(connection.service.receive_bytes(8), "request\n");
}

}  // namespace
}  // namespace tocsin
