#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <netinet/udp.h>
#include <sys/uio.h>

#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;

class KernelCapture : public KernelFixture {
 protected:
  // Overwrites the main ring.
  void send_bulk_input() {
    TestConnection connection = open_connection();
    for (std::size_t count = 0; count < 2 * attachment_.capture_bytes / 50000; ++count)
      connection.exchange_messages(Bytes(50000, 'x'));
  }

  // Overwrites the head ring.
  void open_short_connections() {
    for (std::size_t count = 0; count < attachment_.capture_bytes / 10000; ++count)
      open_connection().exchange_messages(Bytes(15000, 'y'));
  }
};

Bytes generate_text(std::size_t length) {
  Bytes text;
  while (text.size() < length) text += std::to_string(text.size()) + ",";
  return text.substr(0, length);
}

TEST_F(KernelCapture, records_messages_and_replies_without_queueing_a_packet) {
  start_attached_service();
  TestConnection connection = open_connection("127.0.0.9");
  connection.service.send_bytes("hello\n");
  EXPECT_EQ(connection.client.receive_bytes(6), "hello\n");
  connection.exchange_messages("first\n", "one\n");
  connection.client.send_bytes("second\n");
  EXPECT_EQ(connection.service.receive_bytes(7), "second\n");

  const ObservedSession session = find_session("second\n");
  EXPECT_THAT(session.messages, ElementsAre("first\n", "second\n"));
  EXPECT_THAT(session.replies, ElementsAre("one\n", ""));
  EXPECT_EQ(session.greeting, "hello\n");
  EXPECT_EQ(session.client.address, "127.0.0.9");
  EXPECT_FALSE(session.is_answered || session.is_truncated || session.is_closed);
  EXPECT_EQ(find_session("second\n").session_id, session.session_id);
  EXPECT_EQ(get_status().counters.input_bytes, 13U);
  EXPECT_EQ(count_queued_packets(), 0U);
}

TEST_F(KernelCapture, keeps_a_connection_that_predates_the_attachment) {
  start_service();
  TestConnection connection = open_connection();
  connection.exchange_messages("before\n");
  attach_service();
  connection.exchange_messages("after\n");
  EXPECT_TRUE(find_session("after\n").is_truncated);
  EXPECT_EQ(get_status().counters.capture_gap_count, 1U);
  close_gate();
  connection.client.send_bytes("held\n");
  wait_for_counter(&GuardCounters::held_count);
  hooks_->detach_service(kServiceId);
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
  connection.exchange_messages();
}

TEST_F(KernelCapture, keeps_a_connection_that_is_active_during_the_attachment) {
  start_service();
  TestConnection connection = open_connection();
  require_value(testbed_.hooks_->attach_service(kServiceId, attachment_.cgroup_directory));
  // Without a process, the first scan finds no socket.
  service_process_.reset();
  std::ignore = require_value(hooks_->attach_service(attachment_));
  connection.exchange_messages();
  service_process_ = hold_socket(service_socket_);
  attach_service();
  connection.exchange_messages("after\n");
  EXPECT_FALSE(find_session("after\n").messages.empty());
}

TEST_F(KernelCapture, equals_what_the_service_reads_from_large_and_small_packets) {
  settings_.listen.address = "::1";
  start_attached_service();
  // The second gives merged packets, as GRO does, and the third single segments.
  for (const char* options : {"mtu 65536", "mtu 1280", "gso_max_segs 1"}) {
    run_shell(fmt::format("ip link set lo {}", options));
    TestConnection connection = open_connection();
    const Bytes request = options + generate_text(100000);
    connection.exchange_messages(request);
    EXPECT_EQ(fmt::to_string(fmt::join(get_recent_sessions().at(0).messages, "")), request);
  }
}

TEST_F(KernelCapture, records_input_that_arrives_with_the_handshake) {
  start_attached_service();
  const int timeout_seconds = 30;
  setsockopt(service_socket_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &timeout_seconds, sizeof(int));
  TestSocket client = connect_client();
  client.send_bytes("first\n");
  TestConnection connection{std::move(client), accept_from_guard()};
  EXPECT_EQ(connection.service.receive_bytes(6), "first\n");
  connection.exchange_messages("second\n");
  EXPECT_THAT(find_session("second\n").messages, ElementsAre("first\n", "second\n"));
  EXPECT_FALSE(find_session("second\n").is_truncated);
}

TEST_F(KernelCapture, keeps_the_login_of_an_idle_connection_while_the_rings_wrap) {
  start_attached_service();
  TestConnection connection = open_connection();
  connection.exchange_messages("login\n", "welcome\n");
  send_bulk_input();
  open_short_connections();
  connection.exchange_messages("request\n");
  const ObservedSession session = find_session("request\n");
  EXPECT_THAT(session.messages, ElementsAre("login\n", "request\n"));
  EXPECT_THAT(session.replies, ElementsAre("welcome\n", "reply\n"));
  EXPECT_FALSE(session.is_truncated);
}

TEST_F(KernelCapture, keeps_the_input_before_a_fault_while_traffic_continues) {
  attachment_.capture_bytes = 128 << 10;
  settings_.mode = GuardMode::Observe;
  start_attached_service();
  open_connection().exchange_messages("TRIGGER\n");
  crash_process();
  open_short_connections();
  open_connection().exchange_messages("later\n");
  EXPECT_THAT(find_session("TRIGGER\n").messages, ElementsAre("TRIGGER\n"));
  EXPECT_THAT(find_session("later\n").messages, ElementsAre("later\n"));
  // The first query has ended the freeze, and kept a copy.
  open_short_connections();
  EXPECT_THAT(find_session("TRIGGER\n").messages, ElementsAre("TRIGGER\n"));
}

TEST_F(KernelCapture, keeps_the_input_before_each_crash_until_a_late_query) {
  attachment_.capture_bytes = 128 << 10;
  settings_.mode = GuardMode::Observe;
  start_attached_service();
  const CaptureRings rings = map_service_memory();
  for (const char* request : {"first\n", "second\n"}) {
    open_connection().exchange_messages(request);
    crash_process();
    const __u64 crash_time_ns = to_kernel_time(get_current_time());
    open_connection().exchange_messages();
    ASSERT_TRUE(wait_until(
        [&] { return load_shared(rings.get_control().policy.resume_time_ns) > crash_time_ns; }));
    open_short_connections();
  }
  const std::vector<ObservedSession> sessions = get_recent_sessions();
  for (const char* request : {"first\n", "second\n"})
    EXPECT_THAT(sessions, Contains(Field(&ObservedSession::messages, ElementsAre(request))));
}

TEST_F(KernelCapture, keeps_the_input_before_a_crash_while_the_guard_stalls) {
  attachment_.capture_bytes = 128 << 10;
  settings_.mode = GuardMode::Observe;
  start_attached_service();
  pause_guard();
  open_connection().exchange_messages("TRIGGER\n");
  crash_process();
  const TimePoint end_time = get_current_time() + Duration(TOCSIN_MAX_FREEZE_NS);
  ASSERT_TRUE(wait_until([&] { return get_current_time() > end_time; }));
  open_short_connections();
  resume_guard();
  EXPECT_THAT(find_session("TRIGGER\n").messages, ElementsAre("TRIGGER\n"));
}

// Each reads from the descriptor into the buffers, or into the first one.
using ReadFunction = ssize_t (*)(int, std::span<iovec>);
constexpr std::array<ReadFunction, 4> kReadFunctions = {
    [](int socket, std::span<iovec> parts) {
      return read(socket, parts[0].iov_base, parts[0].iov_len);
    },
    [](int socket, std::span<iovec> parts) {
      return recv(socket, parts[0].iov_base, parts[0].iov_len, 0);
    },
    [](int socket, std::span<iovec> parts) {
      return readv(socket, parts.data(), static_cast<int>(parts.size()));
    },
    [](int socket, std::span<iovec> parts) {
      msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
      return recvmsg(socket, &message, 0);
    }};

class KernelReadCapture : public KernelCapture, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Families, KernelReadCapture, testing::Values("127.0.0.1", "::1"));

TEST_P(KernelReadCapture, keeps_input_and_its_login_until_the_service_reads_it) {
  attachment_.capture_bytes = 256 << 10;
  settings_.listen.address = GetParam();
  start_attached_service();
  for (std::size_t index = 0; index < kReadFunctions.size(); ++index) {
    TestConnection connection = open_connection();
    const Bytes login = fmt::format("login {}\n", index);
    const Bytes request = generate_text(20000);
    connection.exchange_messages(login, "welcome\n");
    connection.client.send_bytes(request);
    send_bulk_input();
    open_short_connections();
    Bytes first(10000, '\0');
    Bytes second(10000, '\0');
    std::array<iovec, 3> parts = {
        {{first.data(), first.size()}, {}, {second.data(), second.size()}}};
    const std::size_t read_bytes = run_in_cgroup(attachment_.cgroup_directory, [&] {
      const int socket = connection.service.get_descriptor();
      ssize_t length = recv(socket, second.data(), second.size(), MSG_PEEK);
      EXPECT_GT(length, 0);
      for (length = 0; length < std::ssize(request) && wait_until_readable(socket, kTestTimeout);)
        length += kReadFunctions.at(index)(socket, parts);
      return length;
    });
    ASSERT_EQ(read_bytes, request.size());
    const std::vector<ObservedSession> sessions = get_recent_sessions();
    EXPECT_EQ(fmt::to_string(fmt::join(sessions.at(0).messages, "")), login + request) << index;
    EXPECT_EQ(sessions.at(0).replies.at(0), "welcome\n");
    EXPECT_FALSE(sessions.at(0).is_truncated);
  }
}

// An expected failure; see docs/known-issues.md.
TEST_F(KernelCapture, keeps_input_until_the_service_splices_it) {
  attachment_.capture_bytes = 256 << 10;
  start_attached_service();
  TestConnection connection = open_connection();
  connection.client.send_bytes("TRIGGER\n");
  open_short_connections();
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const std::array pipe = {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  const ssize_t length = run_in_cgroup(attachment_.cgroup_directory, [&] {
    return splice(connection.service.get_descriptor(), nullptr, pipe[1].get(), nullptr, 64, 0);
  });
  ASSERT_EQ(length, 8);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(find_session("TRIGGER\n").messages.empty()), "TRIGGER");
}

TEST_F(KernelCapture, records_input_once_if_the_service_reads_it_in_time) {
  start_attached_service();
  TestConnection connection = open_connection();
  run_in_cgroup(attachment_.cgroup_directory, [&] {
    for (int count = 0; count < 1000; ++count) connection.exchange_messages(Bytes(4000, 'x'));
    return true;
  });
  const CaptureRings rings = map_service_memory();
  std::vector<CapturedRecord> records;
  rings.copy_records(
      rings.get_oldest_cursors(rings.get_cursors()), rings.get_cursors(),
      [](const CaptureRecord& header) { return (header.flags & kRepeatedRecord) != 0; }, records);
  EXPECT_EQ(records.size(), 0U);
}

TEST_F(KernelCapture, reports_both_versions_of_a_segment_that_tcp_discards) {
  start_attached_service();
  TestConnection connection = open_connection();
  const SegmentSender sender(connection.client, kPort);
  sender.send_segment(0, "harmless", /*is_valid=*/false);
  sender.send_segment(0, "TRIGGER!");
  EXPECT_EQ(connection.service.receive_bytes(8), "TRIGGER!");
  EXPECT_THAT(find_session("TRIGGER!").messages, ElementsAre("TRIGGER!"));
  EXPECT_THAT(find_session("harmless").messages, ElementsAre("harmless"));
}

TEST_F(KernelCapture, records_each_datagram_of_a_flow) {
  use_udp();
  start_attached_service();
  TestSocket client = connect_client();
  const Bytes large_datagram = generate_text(30000);
  for (const Bytes& datagram : {Bytes("first"), large_datagram}) {
    client.send_bytes(datagram);
    EXPECT_EQ(echo_datagram(), datagram);
  }
  // The kernel delivers these as one packet.
  const int segment_bytes = 3;
  setsockopt(service_socket_.get(), SOL_UDP, UDP_GRO, &segment_bytes, sizeof(int));
  setsockopt(client.get_descriptor(), SOL_UDP, UDP_SEGMENT, &segment_bytes, sizeof(int));
  client.send_bytes("onetwo3");
  EXPECT_EQ(receive_datagram(), "onetwo3");
  const ObservedSession session = find_session("3");
  EXPECT_THAT(session.messages, ElementsAre("first", large_datagram, "one", "two", "3"));
  EXPECT_EQ(session.replies.at(0), "first");
}

TEST_F(KernelCapture, gives_a_later_port_its_listener_index) {
  start_attached_service();
  const Endpoint first_port = std::exchange(settings_.listen, {"::1", kPort + 1});
  const FileDescriptor first_socket =
      std::exchange(service_socket_, open_service_socket(Protocol::Tcp, settings_.listen));
  open_connection().exchange_messages("second port\n");
  guard_->set_backend(settings_.name, first_port, nullptr,
                      {{"127.0.0.1", first_port}, {"::1", settings_.listen}});
  EXPECT_EQ(find_session("second port\n").listener_index, 1);
}

TEST_F(KernelCapture, records_nothing_of_a_program_that_takes_over_the_port) {
  start_attached_service();
  open_connection().exchange_messages("own\n");
  stop_service();
  service_socket_ =
      require_value(open_listener(Protocol::Tcp, *to_socket_address(settings_.listen)));
  close_gate();
  open_connection().exchange_messages("foreign\n");
  EXPECT_EQ(get_recent_sessions().size(), 1U);
  EXPECT_EQ(get_status().counters.held_count, 0U);
}

TEST_F(KernelCapture, sends_samples_of_the_drawn_sessions) {
  settings_.shadow_share = 1;
  start_attached_service();
  for (const char* request : {"first\n", "second\n"}) {
    open_connection().exchange_messages(request);
    run_until([&] {
      return !shadow_samples_.empty() && shadow_samples_.back().messages == Session{request};
    });
  }
}

}  // namespace
}  // namespace tocsin
