#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <thread>

#include "platform/shared_flag.h"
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

  // The gate is closed. The service has a backlog of 4.
  std::vector<TestSocket> connect_held_clients(std::size_t client_count) {
    EXPECT_EQ(listen(service_socket_.get(), 4), 0);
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

// The first copies are over a second old at the opening.
TEST_F(KernelRelease, does_not_make_a_client_take_the_closure_for_its_round_trip_time) {
  start_attached_service();
  close_gate();
  const TimePoint start_time = get_current_time();
  TestSocket client = connect_client();
  wait_for_counter(&GuardCounters::held_count, 2);
  const TimePoint retransmission_time = get_current_time();
  open_gate();
  TestSocket service = accept_from_guard();
  const auto round_trip_time = std::chrono::microseconds(read_tcp_info(client).tcpi_rtt);
  EXPECT_LT(round_trip_time,
            get_current_time() - start_time - (retransmission_time - start_time) / 2);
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
  is_screening_automatic_ = false;
  open_gate();
  // New input would by then have spent its budget many times.
  wait_for_status([&](const auto& status) {
    return !status.screening_warnings.empty() || has_service_input();
  });
  is_screening_automatic_ = true;
  for (ReplicaRun& run : shared_runs_) run.send_result(replica_model_(run));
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
  get_status();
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

// The test keeps the listener, as a process does whose memory is being freed.
TEST_F(KernelRelease, holds_new_connections_while_a_crashed_server_still_has_its_listener) {
  start_attached_service();
  const FileDescriptor servers(bpf_obj_get((testbed_.pin_directory_ / "service_servers").c_str()));
  const auto set_server = [&](const ServerRecord& record) {
    ASSERT_EQ(bpf_map_update_elem(servers.get(), &kServiceId, &record, BPF_ANY), 0);
  };
  crash_process();
  set_server({1, to_kernel_time(get_current_time())});
  TestSocket client = connect_client();
  // The client's retransmission comes after a second.
  run_until([&] { return count_queued_packets() >= 2 || has_service_input(); });
  ASSERT_FALSE(has_service_input());
  stop_service();
  start_service();
  set_server({2});
  report_service_start();
  TestConnection{std::move(client), accept_from_guard()}.exchange_messages();
}

}  // namespace
}  // namespace tocsin
