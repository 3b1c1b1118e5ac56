#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <thread>

#include "platform/shared_flag.h"
#include "process_hooks/linux/event_ring.h"
#include "tests/network_hooks/linux/delayed_link.h"
#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

using std::chrono::milliseconds;

// A counter of /proc/net/netstat's TcpExt or /proc/net/snmp.
std::uint64_t read_network_counter(std::string_view name) {
  const Bytes text = require_value(read_file("/proc/thread-self/net/netstat")) +
                     require_value(read_file("/proc/thread-self/net/snmp"));
  const auto lines = split_words(text, "\n");
  for (std::size_t index = 0; index + 1 < lines.size(); index += 2) {
    const auto names = split_words(lines[index], " ");
    if (const auto entry = std::ranges::find(names, name); entry != names.end())
      return std::stoull(std::string(split_words(lines[index + 1], " ").at(entry - names.begin())));
  }
  throw std::runtime_error(fmt::format("the kernel has no counter={}", name));
}

tcp_info read_tcp_info(const TestSocket& socket) {
  tcp_info information{};
  socklen_t length = sizeof(information);
  getsockopt(socket.get_descriptor(), IPPROTO_TCP, TCP_INFO, &information, &length);
  return information;
}

void set_receive_buffer(int socket, int byte_count) {
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &byte_count, sizeof(int)), 0);
}

class KernelRelease : public KernelFixture {
 protected:
  void start_screening() {
    add_exact_filter({"EXPLOIT\n"});
    guard_->set_screening_policy(settings_.name, {.is_covered = true, .is_checked = true});
    get_status();
  }

  // Later clients connect over a link with a round trip of 10 ms.
  void use_delayed_link() {
    settings_.listen.address = "0.0.0.0";
    start_attached_service();
    link_.emplace(milliseconds(5));
    settings_.listen.address = DelayedLink::kRemoteAddress;
  }

  // The gate is closed.
  std::vector<TestSocket> connect_held_clients(std::size_t client_count, int backlog = 4) {
    EXPECT_EQ(listen(service_socket_.get(), backlog), 0);
    close_gate();
    std::vector<TestSocket> clients;
    while (clients.size() < client_count) clients.push_back(connect_client());
    wait_for_status(
        [&](const auto& status) { return status.waiting_session_count == client_count; });
    return clients;
  }

  // The service starts to accept once a handshake has ended.
  void expect_paced_connections(std::size_t client_count) {
    run_until([&] { return has_service_input(); });
    for (std::size_t count = 0; count < client_count; ++count) {
      accept_from_guard();
      ASSERT_EQ(read_network_counter("ListenOverflows"), 0U);
      ASSERT_EQ(read_network_counter("SyncookiesSent"), 0U);
    }
  }

  // Each socket gets more held datagrams than it can take, and is read only after the previous one.
  void expect_paced_datagrams(const std::vector<FileDescriptor>& sockets,
                              std::vector<TestSocket>& clients) {
    constexpr std::size_t kCount = 200;
    close_gate();
    for (std::size_t number = 0; number < kCount; ++number) {
      for (TestSocket& client : clients) client.send_bytes(std::to_string(number));
    }
    wait_for_counter(&GuardCounters::held_count, kCount * clients.size());
    open_gate();
    for (const FileDescriptor& descriptor : sockets) {
      TestSocket socket(io_context_, FileDescriptor(dup(descriptor.get())));
      for (std::size_t number = 0; number < kCount; ++number)
        ASSERT_EQ(socket.receive_datagram(), std::to_string(number));
    }
  }

  std::optional<DelayedLink> link_;
};

TEST_F(KernelRelease, paces_connections_by_the_backlog_and_the_handshakes_in_progress) {
  use_delayed_link();
  const std::vector<TestSocket> clients = connect_held_clients(40);
  open_gate();
  expect_paced_connections(clients.size());
}

// The service pauses for longer than the kernel keeps an order by itself.
TEST_F(KernelRelease, leaves_room_for_the_handshakes_from_before_the_closure) {
  use_delayed_link();
  run_shell(
      "nft 'add table ip link; add chain ip link output { type filter hook output priority 0; };"
      "add rule ip link output ip daddr 127.0.0.9 drop'");
  const SocketAddress listener(asio::ip::address_v4::loopback(), kPort);
  const SocketAddress source(asio::ip::make_address("127.0.0.9"), 0);
  for (int count = 0; count < 5; ++count) {
    const FileDescriptor client = open_socket(Protocol::Tcp, listener);
    ASSERT_EQ(bind(client.get(), source.data(), source.size()), 0);
    std::ignore = connect(client.get(), listener.data(), listener.size());
  }
  const std::vector<TestSocket> clients = connect_held_clients(60, /*backlog=*/32);
  open_gate();
  expect_paced_connections(clients.size());
}

TEST_F(KernelRelease, keeps_new_connections_behind_a_long_release) {
  use_delayed_link();
  std::vector<TestSocket> clients = connect_held_clients(8);
  open_gate();
  while (clients.size() < 30) clients.push_back(connect_client());
  for (int count = 0; count < 10; ++count) accept_from_guard();
  const TimePoint end_time = get_current_time() + milliseconds(3500);
  run_until([&] { return get_current_time() > end_time; });
  expect_paced_connections(clients.size() - 10);
}

TEST_F(KernelRelease, paces_connections_at_the_detachment) {
  use_delayed_link();
  const std::vector<TestSocket> clients = connect_held_clients(12);
  // The gate is then open to a retransmission, which the loader could not pace.
  run_shell(
      "nft 'add table ip link; add chain ip link output { type filter hook output priority 0; };"
      "add rule ip link output tcp flags == syn drop'");
  const std::jthread loader([this] { hooks_->detach_service(kServiceId); });
  expect_paced_connections(clients.size());
}

// In the order of arrival, the abandoned ones would take 80 s.
TEST_F(KernelRelease, serves_a_waiting_client_before_those_that_have_given_up) {
  use_delayed_link();
  run_shell(
      "nft 'add table ip link; add chain ip link output { type filter hook output priority 0; };"
      "add rule ip link output tcp flags rst drop'");
  connect_held_clients(500);
  TestSocket client = connect_client();
  const TimePoint start_time = get_current_time();
  run_until([&] { return get_current_time() > start_time + std::chrono::seconds(4); });
  open_gate();
  const TestSocket service = accept_from_guard();
  // It has not had to overtake them by a retransmission.
  EXPECT_LT(read_network_counter("OutRsts"), 100U);
  EXPECT_EQ(read_network_counter("SyncookiesSent"), 0U);
}

TEST_F(KernelRelease, keeps_one_copy_of_a_retransmitted_packet) {
  start_attached_service();
  TestConnection connection = open_connection();
  const SegmentSender sender(connection.client, kPort);
  close_gate();
  for (int count = 0; count < 100; ++count) sender.send_segment(0, "held\n");
  wait_for_counter(&GuardCounters::held_count, 100);
  EXPECT_TRUE(wait_until([] { return read_queue_counter(QueueColumn::Length) == 1; }));
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
}

// Each packet's first copy is a second old at the opening.
TEST_F(KernelRelease, does_not_make_a_client_take_the_closure_for_its_round_trip_time) {
  use_delayed_link();
  TestConnection connection = open_connection();
  close_gate();
  const Bytes request(12000, 'x');
  const TimePoint start_time = get_current_time();
  connection.client.send_bytes(request);
  TestSocket client = connect_client();
  run_until([&] { return read_tcp_info(client).tcpi_retransmits > 0; });
  const Duration closure_duration = get_current_time() - start_time;
  wait_for_status([](const auto& status) { return status.waiting_session_count == 2; });
  const std::uint64_t held_count = get_status().counters.held_count;
  wait_for_counter(&GuardCounters::held_count, held_count + 1);
  const TimePoint opening_time = get_current_time();
  open_gate();
  const TestSocket service = accept_from_guard();
  EXPECT_EQ(connection.service.receive_bytes(request.size()), request);
  run_until([&] { return read_tcp_info(connection.client).tcpi_unacked == 0; });
  // One sample changes the smoothed value by an eighth.
  const Duration release_duration = get_current_time() - opening_time;
  for (const TestSocket* socket : {&client, &connection.client}) {
    EXPECT_LT(std::chrono::microseconds(read_tcp_info(*socket).tcpi_rtt),
              release_duration + closure_duration / 8);
  }
}

TEST_F(KernelRelease, delivers_a_segment_whose_acknowledgement_has_become_old) {
  start_attached_service();
  TestConnection connection = open_connection();
  const SegmentSender sender(connection.client, kPort);  // It never retransmits.
  close_gate();
  sender.send_segment(0, "held\n");
  wait_for_counter(&GuardCounters::held_count);
  set_receive_buffer(connection.client.get_descriptor(), 32 << 10);
  for (int count = 0; count < 200; ++count) {
    connection.service.send_bytes(Bytes(8000, 'x'));
    ASSERT_EQ(connection.client.receive_bytes(8000).size(), 8000U);
  }
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
}

TEST_F(KernelRelease, delivers_all_segments_of_a_client_whose_socket_has_gone) {
  run_shell("ip link set lo mtu 1500");
  start_attached_service();
  for (const bool has_filter : {false, true}) {
    if (has_filter) start_screening();
    TestConnection connection = open_connection();
    close_gate();
    const Bytes request(4000, 'x');
    const std::uint64_t held_count = get_status().counters.held_count;
    connection.client.send_bytes(request);
    wait_for_counter(&GuardCounters::held_count, held_count + 3);
    const int is_enabled = 1;  // The socket then closes silently, as after its last retransmission.
    setsockopt(connection.client.get_descriptor(), IPPROTO_TCP, TCP_REPAIR, &is_enabled,
               sizeof(int));
    connection.client.close();
    open_gate();
    EXPECT_EQ(connection.service.receive_until_end(), request + "<reset>");
  }
}

TEST_F(KernelRelease, delivers_the_held_requests_before_a_blocked_one) {
  start_attached_service();
  start_screening();
  TestConnection connection = open_connection();
  const SegmentSender sender(connection.client, kPort);
  close_gate();
  sender.send_segment(0, "first\n");
  sender.send_segment(6, "second\n");
  sender.send_segment(13, "TRIGGER\n");
  sender.send_segment(0, "first\nsecond\nTRIGGER\n");  // As Linux retransmits them.
  wait_for_counter(&GuardCounters::held_count, 4);
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(13), "first\nsecond\n");
  wait_for_counter(&GuardCounters::blocked_count);
}

TEST_F(KernelRelease, delivers_the_end_of_a_screened_stream_without_its_retransmission) {
  start_attached_service();
  start_screening();
  TestConnection connection = open_connection();
  const SegmentSender sender(connection.client, kPort);
  close_gate();
  sender.send_segment(0, "held\n");
  sender.send_segment(5, "", /*is_valid=*/true, TH_ACK | TH_FIN);
  wait_for_counter(&GuardCounters::held_count, 2);
  open_gate();
  EXPECT_EQ(connection.service.receive_until_end(), "held\n");
}

TEST_F(KernelRelease, screens_all_held_input_however_long_the_backlog_takes) {
  use_udp();
  start_attached_service();
  start_screening();
  close_gate();
  constexpr std::size_t kClientCount = 300;
  std::vector<TestSocket> clients;
  while (clients.size() < kClientCount)
    clients.emplace_back(connect_client()).send_bytes("request");
  wait_for_counter(&GuardCounters::held_count, kClientCount);
  // New input would spend its budget several times on so slow a replica.
  replica_model_ = [](const ReplicaRun& run) {
    std::this_thread::sleep_for(milliseconds(5));
    return run_marker_replica(run);
  };
  open_gate();
  for (std::size_t count = 0; count < kClientCount; ++count)
    ASSERT_EQ(receive_datagram(), "request");
  EXPECT_EQ(get_status().counters.unscreened_frame_count, 0U);
}

TEST_F(KernelRelease, paces_the_datagrams_of_many_screened_flows_together) {
  use_udp();
  start_attached_service();
  start_screening();
  set_receive_buffer(service_socket_.get(), 8192);
  close_gate();
  constexpr std::size_t kClientCount = 200;
  std::vector<TestSocket> clients;
  while (clients.size() < kClientCount)
    clients.emplace_back(connect_client()).send_bytes("request");
  wait_for_counter(&GuardCounters::held_count, kClientCount);
  open_gate();
  wait_for_counter(&GuardCounters::frame_count);
  for (std::size_t count = 0; count < kClientCount; ++count) {
    ASSERT_EQ(read_network_counter("RcvbufErrors"), 0U);
    ASSERT_EQ(receive_datagram(), "request");
  }
}

TEST_F(KernelRelease, paces_each_socket_by_its_own_buffer) {
  use_udp();
  run_shell(
      "ip link add first type veth peer second; ip address add 10.1.1.1/24 dev first; "
      "ip link set first up; ip link set second up");
  start_attached_service();
  std::vector<FileDescriptor> sockets;
  std::vector<TestSocket> clients;
  for (const Endpoint& endpoint :
       {Endpoint{"10.1.1.1", kPort + 2}, {"::1", kPort + 1}, {"127.0.0.1", kPort + 1}}) {
    settings_.listen = endpoint;
    sockets.push_back(open_service_socket(Protocol::Udp, endpoint));
    set_receive_buffer(sockets.back().get(), 8192);
    clients.push_back(connect_client());
  }
  ASSERT_EQ(setsockopt(sockets.front().get(), SOL_SOCKET, SO_BINDTODEVICE, "first", 6), 0);
  expect_paced_datagrams(sockets, clients);
}

TEST_F(KernelRelease, paces_broadcasts_by_the_services_socket_and_not_another_programs) {
  use_udp();
  const auto open_shared_socket = [] {
    const SocketAddress address = *to_socket_address({"0.0.0.0", kPort + 1});
    FileDescriptor socket = open_socket(Protocol::Udp, address);
    const int is_enabled = 1;
    setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(int));
    set_receive_buffer(socket.get(), 8192);
    EXPECT_EQ(bind(socket.get(), address.data(), address.size()), 0);
    return socket;
  };
  std::vector<FileDescriptor> sockets;
  sockets.push_back(run_in_cgroup(attachment_.cgroup_directory, open_shared_socket));
  service_process_ = hold_socket(sockets.front());
  const FileDescriptor unread_socket = open_shared_socket();
  attach_service();
  const SocketAddress destination = *to_socket_address({"127.255.255.255", kPort + 1});
  FileDescriptor sender = open_socket(Protocol::Udp, destination);
  const int is_enabled = 1;
  setsockopt(sender.get(), SOL_SOCKET, SO_BROADCAST, &is_enabled, sizeof(int));
  ASSERT_EQ(connect(sender.get(), destination.data(), destination.size()), 0);
  std::vector<TestSocket> clients;
  clients.emplace_back(io_context_, std::move(sender));
  expect_paced_datagrams(sockets, clients);
}

TEST_F(KernelRelease, paces_a_detachment_although_another_socket_is_never_read) {
  use_udp();
  start_attached_service();
  const FileDescriptor unread_socket = std::move(service_socket_);
  const std::optional<ChildProcess> first_process = std::move(service_process_);
  set_receive_buffer(unread_socket.get(), 1);
  connect_client().send_bytes(Bytes(2000, 'x'));
  settings_.listen.port = kPort + 1;
  start_service();
  set_receive_buffer(service_socket_.get(), 8192);
  close_gate();
  TestSocket client = connect_client();
  constexpr int kCount = 100;
  for (int number = 0; number < kCount; ++number) client.send_bytes(std::to_string(number));
  wait_for_counter(&GuardCounters::held_count, kCount);
  const std::jthread loader([this] { hooks_->detach_service(kServiceId); });
  for (int number = 0; number < kCount; ++number)
    ASSERT_EQ(receive_datagram(), std::to_string(number));
}

TEST_F(KernelRelease, detachment_delivers_a_segment_whose_acknowledgement_has_become_old) {
  start_attached_service();
  TestConnection connection = open_connection();
  const SegmentSender sender(connection.client, kPort);
  close_gate();
  sender.send_segment(0, "held\n");
  wait_for_counter(&GuardCounters::held_count);
  const int buffer_bytes = 32 << 10;
  setsockopt(connection.client.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(int));
  for (int count = 0; count < 200; ++count) {
    connection.service.send_bytes(Bytes(8000, 'x'));
    ASSERT_EQ(connection.client.receive_bytes(8000).size(), 8000U);
  }
  hooks_->detach_service(kServiceId);
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
}

TEST_F(KernelRelease, keeps_new_datagrams_behind_those_of_a_detachment) {
  use_udp();
  start_attached_service();
  set_receive_buffer(service_socket_.get(), 8192);
  close_gate();
  TestSocket client = connect_client();
  constexpr int kCount = 100;
  for (int number = 0; number < kCount; ++number) client.send_bytes(std::to_string(number));
  wait_for_counter(&GuardCounters::held_count, kCount);
  const std::jthread loader([this] { hooks_->detach_service(kServiceId); });
  ASSERT_EQ(receive_datagram(), "0");
  client.send_bytes(std::to_string(kCount));
  for (int number = 1; number <= kCount; ++number)
    ASSERT_EQ(receive_datagram(), std::to_string(number));
}

TEST_F(KernelRelease, paces_a_detachment_for_as_long_as_the_service_reads) {
  use_udp();
  start_attached_service();
  set_receive_buffer(service_socket_.get(), 4096);
  close_gate();
  TestSocket client = connect_client();
  constexpr int kCount = 300;
  for (int number = 0; number < kCount; ++number) client.send_bytes(std::to_string(number));
  wait_for_counter(&GuardCounters::held_count, kCount);
  const std::jthread loader([this] { hooks_->detach_service(kServiceId); });
  for (int number = 0; number < kCount; ++number) {
    ASSERT_EQ(receive_datagram(), std::to_string(number));
    if (number < 60) std::this_thread::sleep_for(milliseconds(100));  // The service is that slow.
  }
}

TEST_F(KernelRelease, detachment_delivers_all_segments_of_a_client_whose_socket_has_gone) {
  run_shell("ip link set lo mtu 1500");
  start_attached_service();
  TestConnection connection = open_connection();
  close_gate();
  const Bytes request(12000, 'x');
  connection.client.send_bytes(request);
  wait_for_counter(&GuardCounters::held_count, 9);
  const int is_enabled = 1;
  setsockopt(connection.client.get_descriptor(), IPPROTO_TCP, TCP_REPAIR, &is_enabled, sizeof(int));
  connection.client.close();
  hooks_->detach_service(kServiceId);
  EXPECT_EQ(connection.service.receive_until_end(), request + "<reset>");
}

TEST_F(KernelRelease, paces_new_datagrams_until_the_service_has_read_the_released_ones) {
  use_udp();
  start_attached_service();
  set_receive_buffer(service_socket_.get(), 1);  // It takes one at a time.
  close_gate();
  TestSocket client = connect_client();
  const Bytes padding(2000, 'x');
  send_held_input(client, "held" + padding);
  open_gate();
  run_until([&] { return has_service_input(); });
  for (int count = 0; count < 20; ++count) open_gate();  // The guard has long been idle by then.
  client.send_bytes("new" + padding);
  ASSERT_EQ(read_network_counter("RcvbufErrors"), 0U);
  EXPECT_EQ(receive_datagram(), "held" + padding);
  EXPECT_EQ(receive_datagram(), "new" + padding);
}

TEST_F(KernelRelease, keeps_released_datagrams_while_the_service_restarts) {
  use_udp();
  start_attached_service();
  set_receive_buffer(service_socket_.get(), 1);  // It takes one at a time.
  close_gate();
  TestSocket client = connect_client();
  for (const char* datagram : {"first", "second", "third"}) send_held_input(client, datagram);
  open_gate();
  run_until([&] { return has_service_input(); });
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  stop_service();
  const TimePoint restart_time = get_current_time() + milliseconds(50);
  run_until([&] { return get_current_time() > restart_time; });
  start_service();
  report_service_start();
  EXPECT_EQ(receive_datagram(), "second");
  EXPECT_EQ(receive_datagram(), "third");
}

TEST_F(KernelRelease, serves_an_exempt_client_while_held_input_fills_the_quota) {
  use_udp();
  settings_.exempt_networks = {*parse_ip_network("127.0.0.2")};
  start_attached_service();
  start_screening();
  close_gate();
  for (int number = 1; get_status().counters.queue_overflow_count == 0; ++number) {
    TestSocket client = connect_client(fmt::format("127.1.0.{}", number));
    for (int count = 0; count < 12; ++count) client.send_bytes(Bytes(60000, 'x'));
  }
  connect_client("127.0.0.2").send_bytes("request");
  EXPECT_EQ(receive_datagram(), "request");
  EXPECT_GT(get_status().counters.dropped_datagram_count, 0U);
  EXPECT_THAT(get_status().screening_warnings,
              testing::Contains(testing::HasSubstr("memory limit")));
}

TEST_F(KernelRelease, leaves_memory_for_other_sockets_if_one_is_never_read) {
  use_udp();
  const FileDescriptor unread_socket = open_service_socket(Protocol::Udp, {"127.0.0.2", kPort});
  const ChildProcess process = hold_socket(unread_socket);
  set_receive_buffer(unread_socket.get(), 1);
  start_attached_service();
  add_exact_filter({"EXPLOIT\n"});
  guard_->set_screening_policy(settings_.name, {.is_checked = true});
  TestSocket client = connect_client("127.0.0.9");
  settings_.listen.address = "127.0.0.2";
  for (int count = 0; count < 2; ++count) connect_client("127.0.0.9").send_bytes("unread");
  wait_for_counter(&GuardCounters::screened_frame_count, 2);
  const TimePoint stall_time = get_current_time() + milliseconds(1100);
  run_until([&] { return get_current_time() > stall_time; });
  for (std::uint64_t count = 3; count < 450; ++count) {
    connect_client("127.0.0.9").send_bytes(Bytes(60000, 'x'));
    wait_for_status([&](const auto& status) {
      return status.counters.screened_frame_count + status.counters.queue_overflow_count >= count;
    });
  }
  client.send_bytes("request");
  EXPECT_EQ(receive_datagram(), "request");
}

TEST_F(KernelRelease, screens_the_old_connections_of_a_draining_service_and_holds_new_ones) {
  start_attached_service();
  start_screening();
  const std::shared_ptr<SharedFlag> build_flag = require_value(SharedFlag::create());
  build_flag->set();
  guard_->set_backend(settings_.name, settings_.listen, build_flag);
  TestConnection idle = open_connection();
  TestConnection attack = open_connection();
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  const TimePoint stop_time = get_current_time();
  run_until(
      [&] { return get_current_time() > stop_time + milliseconds(50); });  // TCP's clock is coarse.
  TestConnection later = open_connection();
  stop_service();
  send_held_input(later.client);
  idle.exchange_messages();
  expect_blocked(attack, "TRIGGER\n");
  EXPECT_FALSE(later.service.has_input());
  build_flag->clear();
  send_held_input(idle.client);
  EXPECT_FALSE(idle.service.has_input());
}

TEST_F(KernelRelease, answers_a_keepalive_probe_with_a_garbage_byte) {
  start_attached_service();
  start_screening();
  TestConnection connection = open_connection();
  const SegmentSender sender(connection.client, kPort);
  connection.client.send_bytes("request\n");
  EXPECT_EQ(connection.service.receive_bytes(8), "request\n");
  const auto expect_answered_probe = [&] {
    const std::uint64_t segment_count = read_network_counter("TCPACKSkippedSeq");
    // TCP limits the rate of its answers, and counts the others.
    EXPECT_TRUE(wait_until(io_context_, [&] {
      sender.send_segment(7, "?");
      return read_network_counter("TCPACKSkippedSeq") > segment_count;
    }));
  };
  sender.send_segment(7, "?");
  connection.exchange_messages();
  EXPECT_EQ(get_status().counters.conflict_count, 0U);
  close_gate();
  expect_answered_probe();
}

TEST_F(KernelRelease, ignores_a_segment_with_a_bad_checksum) {
  start_attached_service();
  start_screening();
  TestConnection connection = open_connection();
  SegmentSender sender(connection.client, kPort);
  sender.checksum_error = 1;
  sender.send_segment(0, "corrupt\n");
  connection.exchange_messages("request\n");
  EXPECT_EQ(get_status().counters.conflict_count, 0U);
}

TEST_F(KernelRelease, resets_a_blocked_connection_only_after_the_earlier_reply) {
  settings_.framing = Framing::Line;
  start_attached_service();
  start_screening();
  TestConnection connection = open_connection();
  set_receive_buffer(connection.client.get_descriptor(), 32 << 10);
  const int buffer_bytes = 2 << 20;
  setsockopt(connection.service.get_descriptor(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes,
             sizeof(int));
  connection.client.send_bytes("request\n");
  EXPECT_EQ(connection.service.receive_bytes(8), "request\n");
  const Bytes reply(1 << 20, 'x');
  connection.service.send_bytes(reply);
  connection.client.send_bytes("TRIGGER\n");
  wait_for_counter(&GuardCounters::blocked_count);
  open_connection().exchange_messages();  // The loader has carried out any reset.
  const Bytes received = connection.client.receive_until_end();
  EXPECT_TRUE(received == reply + "<reset>") << "received_bytes=" << received.size();
}

TEST_F(KernelRelease, block_awaits_the_slow_reply_to_a_second_pipelined_request) {
  start_attached_service();
  start_screening();
  // More often than the waits that come to nothing are allowed.
  for (int count = 0; count < 3; ++count) {
    TestConnection connection = open_connection();
    connection.exchange_messages("fast\nslow\n", "first\n");
    connection.client.send_bytes("TRIGGER\n");
    wait_for_counter(&GuardCounters::blocked_count, count + 1);
    std::this_thread::sleep_for(milliseconds(400));  // The service is that slow.
    connection.service.send_bytes("second\n");
    EXPECT_EQ(connection.client.receive_until_end(), "second\n<reset>");
  }
}

TEST_F(KernelRelease, block_awaits_a_very_slow_reply_that_a_replica_has_given) {
  start_attached_service();
  start_screening();
  TestConnection connection = open_connection();
  connection.client.send_bytes("slow\n");
  EXPECT_EQ(connection.service.receive_bytes(5), "slow\n");
  connection.client.send_bytes("TRIGGER\n");
  wait_for_counter(&GuardCounters::blocked_count);
  std::this_thread::sleep_for(milliseconds(5500));  // The service is that slow.
  connection.service.send_bytes("reply\n");
  EXPECT_EQ(connection.client.receive_until_end(), "reply\n<reset>");
}

// The server's crash handler does not end, so its listener stays open.
TEST_F(KernelRelease, holds_new_connections_while_a_crashed_server_still_has_its_listener) {
  start_attached_service();
  guard_->set_checked_start(settings_.name, TimePoint::max(), /*has_filters=*/false);
  const auto ring = require_value(
      EventRing::create(testbed_.pin_directory_, kServiceId, [](const ProcessEvent&) {}));
  const pid_t server_id = run_in_cgroup(attachment_.cgroup_directory, [] {
    const pid_t process_id = fork();
    if (process_id != 0) return process_id;
    struct sigaction action {};
    action.sa_sigaction = [](int, siginfo_t*, void*) { kill(getpid(), SIGSTOP); };
    action.sa_flags = static_cast<int>(SA_SIGINFO | SA_RESETHAND);
    sigaction(SIGSEGV, &action, nullptr);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    kill(getpid(), SIGSTOP);
    kill(getpid(), SIGSEGV);
    _exit(1);
  });
  waitpid(server_id, nullptr, WUNTRACED);
  ring->set_server(server_id);
  kill(server_id, SIGCONT);
  waitpid(server_id, nullptr, WUNTRACED);
  TestSocket client = connect_client();
  run_until([&] { return read_tcp_info(client).tcpi_retransmits > 0 || has_service_input(); });
  EXPECT_FALSE(has_service_input());
  kill(server_id, SIGKILL);
  waitpid(server_id, nullptr, 0);
  stop_service();
  start_service();
  ring->set_server(service_process_.value().get_pid());
  report_service_start();
  TestConnection{std::move(client), accept_from_guard()}.exchange_messages();
}

}  // namespace
}  // namespace tocsin
