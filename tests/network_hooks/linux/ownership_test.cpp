#include <net/if.h>

#include "observer/linux/process_scan.h"
#include "platform/linux/process/process_control.h"
#include "tests/network_hooks/linux/ownership_fixture.h"

namespace tocsin {
namespace {

using testing::ElementsAre;

using KernelOwnership = OwnershipFixture;

TEST_F(KernelOwnership, holds_an_older_connection_after_a_second_attachment) {
  service_socket_ = open_service_socket(Protocol::Tcp, {"0.0.0.0", kPort});
  service_process_ = hold_socket(service_socket_);
  attach_service();
  TestConnection connection = open_connection();
  hooks_->detach_service(kServiceId);
  connection.exchange_messages();
  connect_guard();
  close_gate();
  send_held_input(connection.client);
  EXPECT_FALSE(connection.service.has_input());
}

TEST_F(KernelOwnership, holds_an_older_connection_of_a_listener_without_a_backlog) {
  start_service();
  ASSERT_EQ(listen(service_socket_.get(), 0), 0);
  TestConnection connection = open_connection();
  attach_service();
  close_gate();
  send_held_input(connection.client);
  EXPECT_FALSE(connection.service.has_input());
}

TEST_F(KernelOwnership, gates_a_socket_whose_state_the_kernel_cannot_allocate) {
  start_service();
  TestConnection connection = open_connection();
  // Signature keys for other peers use up the socket's memory for options.
  tcp_md5sig key{.tcpm_addr = {AF_INET}, .tcpm_keylen = 1};
  for (std::uint32_t address = 1; setsockopt(connection.service.get_descriptor(), IPPROTO_TCP,
                                             TCP_MD5SIG, &key, sizeof(key)) == 0;
       ++address)
    reinterpret_cast<sockaddr_in&>(key.tcpm_addr).sin_addr.s_addr = htonl(address);
  if (errno != ENOMEM) GTEST_SKIP() << "the kernel lacks TCP_MD5SIG";
  attach_service();
  connection.exchange_messages();
  close_gate();
  const CaptureRings rings = map_service_memory();
  hooks_.reset();
  connection.client.send_bytes("dropped\n");
  run_until([&] { return load_shared(rings.get_control().counters.backstop_drop_count) > 0; });
  EXPECT_FALSE(connection.service.has_input());
}

TEST_F(KernelOwnership, removes_only_the_chains_of_detached_services) {
  use_udp();
  start_attached_service();
  close_gate();
  TestSocket client = connect_client();
  send_held_input(client);
  const Path listing_path = testbed_.pin_directory_.string() + ".chains";
  const auto count_chains = [&] {
    run_shell("nft list chains | grep -c chain >" + listing_path.string());
    return require_value(read_file(listing_path));
  };
  const Bytes initial_count = count_chains();
  // The service's chain has an ancestor and descendants among them.
  const std::array<std::uint32_t, 5> service_ids = {1, 13, 6, 4095, 29};
  for (int round = 0; round < 2; ++round) {
    for (const std::uint32_t id : service_ids)
      std::ignore = require_value(
          hooks_->attach_service({id, testbed_.cgroup_root_ / "absent", true, 128 << 10}));
    for (const std::uint32_t id : service_ids) hooks_->detach_service(id);
    EXPECT_EQ(count_chains(), initial_count);
    send_held_input(client);
  }
  open_gate();
  EXPECT_EQ(await_datagrams(service_socket_, 3).size(), 3U);
}

TEST_F(KernelOwnership, holds_the_first_datagram_of_a_later_port_in_the_ephemeral_range) {
  start_attached_service();
  close_gate();
  use_udp();
  settings_.listen.port = 50000;
  service_socket_ = open_service_socket(Protocol::Udp, settings_.listen);
  TestSocket client = connect_client();
  send_held_input(client);
  open_gate();
  EXPECT_EQ(receive_datagram(), "held\n");
}

TEST_F(KernelOwnership, holds_no_client_of_a_program_in_the_other_family) {
  start_sharing_service("0.0.0.0");
  FileDescriptor other = bind_socket("::");
  attach_service();
  close_gate();
  std::swap(service_socket_, other);
  settings_.listen.address = "::1";
  open_connection().exchange_messages();
  EXPECT_EQ(count_queued_packets(), 0U);
}

TEST_F(KernelOwnership, holds_no_connection_that_reuses_an_ended_one_of_another_program) {
  start_sharing_service("0.0.0.0");
  attach_service();
  close_gate();
  const FileDescriptor own_listener = std::exchange(service_socket_, bind_socket("127.0.0.1"));
  const SocketAddress source = *to_socket_address({"127.0.0.1", kPort + 1});
  const SocketAddress destination = *to_socket_address(settings_.listen);
  for (int count = 0; count < 2; ++count) {
    FileDescriptor client = open_socket(Protocol::Tcp, source);
    run_until([&] { return bind(client.get(), source.data(), source.size()) == 0; });
    std::ignore = connect(client.get(), destination.data(), destination.size());
    TestConnection connection{{io_context_, std::move(client)}, accept_from_guard()};
    connection.exchange_messages();
    connection.service.close();  // It enters TIME_WAIT.
    EXPECT_EQ(connection.client.receive_until_end(), "");
  }
  EXPECT_EQ(count_queued_packets(), 0U);
}

TEST_F(KernelOwnership, holds_input_for_a_socket_whose_address_is_reserved_later) {
  attach_service();
  close_gate();
  service_socket_ = bind_socket("0.0.0.0");
  FileDescriptor other = bind_socket("::");
  require_value(hooks_->set_activated_ports(kServiceId, {{IPPROTO_TCP, kIpv4Wildcard, kPort}}));
  const TestSocket client = connect_client();
  wait_for_counter(&GuardCounters::held_count);
  EXPECT_FALSE(has_service_input());
  std::swap(service_socket_, other);
  settings_.listen.address = "::1";
  open_connection().exchange_messages();
}

TEST_F(KernelOwnership, holds_no_datagram_of_a_successor_on_the_wildcard) {
  use_udp();
  start_attached_service();
  close_gate();
  stop_service();
  service_socket_ = bind_socket("0.0.0.0");
  send_datagram("127.0.0.1", "request");
  EXPECT_EQ(receive_datagram(), "request");
}

TEST_F(KernelOwnership, holds_no_broadcast_of_a_successor) {
  use_udp();
  start_sharing_service("0.0.0.0");
  attach_service();
  close_gate();
  stop_service();
  service_socket_ = bind_socket("0.0.0.0");
  send_datagram("127.255.255.255", "request");
  EXPECT_EQ(receive_datagram(), "request");
}

TEST_F(KernelOwnership, holds_only_its_share_of_the_datagrams_of_a_reused_port) {
  use_udp();
  start_sharing_service("127.0.0.1");
  const FileDescriptor other = bind_socket("127.0.0.1");
  attach_service();
  close_gate();
  constexpr std::size_t kCount = 100;
  for (std::size_t index = 0; index < kCount; ++index) send_datagram("127.0.0.1", "request");
  std::vector<Bytes> other_datagrams;
  wait_for_status([&](const GuardServiceStatus& status) {
    return status.counters.held_count + collect_datagrams(other, other_datagrams) == kCount;
  });
  EXPECT_FALSE(other_datagrams.empty());
  EXPECT_FALSE(has_service_input());
  open_gate();
  EXPECT_EQ(await_datagrams(service_socket_, kCount - other_datagrams.size()).size(),
            kCount - other_datagrams.size());
}

// With TCP_DEFER_ACCEPT the request arrives before the connection has a full socket.
TEST_F(KernelOwnership, screens_only_its_share_of_the_connections_of_a_reused_port) {
  start_sharing_service("127.0.0.1");
  const FileDescriptor other = bind_socket("127.0.0.1");
  for (const int listener : {service_socket_.get(), other.get()}) {
    const int timeout_seconds = 60;
    ASSERT_EQ(setsockopt(listener, IPPROTO_TCP, TCP_DEFER_ACCEPT, &timeout_seconds, sizeof(int)),
              0);
  }
  attach_service();
  add_exact_filter({"EXPLOIT\n"});
  constexpr std::size_t kCount = 40;
  std::vector<TestSocket> clients;
  for (std::size_t index = 0; index < kCount; ++index) clients.push_back(connect_client());
  for (TestSocket& client : clients) client.send_bytes("EXPLOIT\n");
  std::vector<TestSocket> other_connections;
  wait_for_status([&](const GuardServiceStatus& status) {
    if (auto connection = accept_client(other.get(), nullptr))
      other_connections.emplace_back(io_context_, std::move(*connection));
    return status.counters.blocked_count + other_connections.size() == kCount;
  });
  EXPECT_FALSE(other_connections.empty());
  for (TestSocket& connection : other_connections)
    EXPECT_EQ(connection.receive_bytes(8), "EXPLOIT\n");
  EXPECT_EQ(get_status().counters.backstop_drop_count, 0U);
}

TEST_F(KernelOwnership, screens_the_datagrams_of_two_services_on_a_reused_port) {
  use_udp();
  std::vector<FileDescriptor> sockets;
  for (const Service& service : configure_two_services()) {
    select_service(service);
    attach_selected_service();
    sockets.push_back(bind_socket("127.0.0.1", attachment_.cgroup_directory));
    report_service_start();
    add_exact_filter({"EXPLOIT\n"});
  }
  open_gate();
  constexpr std::size_t kCount = 50;
  for (std::size_t index = 0; index < kCount; ++index) {
    send_datagram("127.0.0.1", "EXPLOIT\n");
    send_datagram("127.0.0.1", "request");
  }
  std::vector<Bytes> datagrams;
  run_until([&] {
    collect_datagrams(sockets[0], datagrams);
    return collect_datagrams(sockets[1], datagrams) >= kCount;
  });
  EXPECT_THAT(datagrams, testing::AllOf(testing::SizeIs(kCount), testing::Each("request")));
}

TEST_F(KernelOwnership, screens_the_broadcasts_that_another_program_receives_too) {
  use_udp();
  start_sharing_service("0.0.0.0");
  attach_service();
  const FileDescriptor other = bind_socket("0.0.0.0");
  add_exact_filter({"EXPLOIT\n"});
  constexpr std::size_t kCount = 20;
  for (std::size_t index = 0; index < kCount; ++index) send_datagram("127.255.255.255", "request");
  EXPECT_EQ(await_datagrams(service_socket_, kCount).size(), kCount);
  EXPECT_EQ(await_datagrams(other, kCount).size(), kCount);
}

TEST_F(KernelOwnership, screens_a_broadcast_for_each_of_two_services) {
  use_udp();
  std::vector<FileDescriptor> sockets;
  for (const Service& service : configure_two_services()) {
    select_service(service);
    attach_selected_service();
    sockets.push_back(bind_socket("0.0.0.0", attachment_.cgroup_directory));
    report_service_start();
    add_exact_filter({"EXPLOIT of " + settings_.name});
  }
  open_gate();
  for (const char* payload : {"EXPLOIT of toy", "EXPLOIT of toy_2", "request"})
    send_datagram("127.255.255.255", payload);
  for (const FileDescriptor& socket : sockets)
    EXPECT_THAT(await_datagrams(socket, 1), ElementsAre("request"));
}

TEST_F(KernelOwnership, keeps_the_firewall_mark_of_a_screened_packet) {
  if (!is_kernel_at_least("5.18")) GTEST_SKIP() << "a verdict can set only the mark";
  run_shell(
      "nft 'add table inet host; add chain inet host early { type filter hook input priority 0; };"
      "add chain inet host late { type filter hook input priority 2000; };"
      "add rule inet host early meta mark set 7; add rule inet host late meta mark != 7 drop'");
  start_attached_service();
  add_exact_filter({"EXPLOIT\n"});
  open_connection().exchange_messages();
}

TEST_F(KernelOwnership, passes_only_the_replies_to_a_query_from_a_chosen_port) {
  use_udp();
  settings_.allow = {*parse_ip_network("127.0.1.0/24")};
  start_attached_service();
  close_gate();
  const FileDescriptor resolver = open_service_socket(Protocol::Udp, {"0.0.0.0", kPort + 1});
  const SocketAddress upstream_address = *to_socket_address({"127.0.0.1", kPort + 2});
  FileDescriptor upstream = require_value(open_listener(Protocol::Udp, upstream_address));
  ASSERT_EQ(sendto(resolver.get(), "query", 5, 0, upstream_address.data(), upstream_address.size()),
            5);
  settings_.listen.port = kPort + 1;
  send_datagram("127.0.0.1", "unsolicited");
  std::swap(service_socket_, upstream);
  echo_datagram();
  EXPECT_THAT(await_datagrams(resolver, 1), ElementsAre("query"));
}

TEST_F(KernelOwnership, holds_the_input_of_a_peer_that_a_listed_port_has_sent_to) {
  use_udp();
  start_attached_service();
  stop_service();
  start_service();
  close_gate();
  TestSocket peer = connect_client();
  const SocketAddress peer_address = get_local_address(peer.get_descriptor());
  ASSERT_EQ(sendto(service_socket_.get(), "hello", 5, 0, peer_address.data(), peer_address.size()),
            5);
  send_held_input(peer);
  EXPECT_FALSE(has_service_input());
}

TEST_F(KernelOwnership, holds_the_input_of_a_peer_that_an_unlisted_port_of_the_start_has_sent_to) {
  start_attached_service();
  close_gate();
  use_udp();
  settings_.listen.port = kPort + 1;
  TestSocket peer = connect_client();
  const SocketAddress address = get_local_address(peer.get_descriptor());
  // Only the first run is scanned.
  for (int run = 0; run < 2; ++run) {
    stop_service();
    start_service();
    for (int count = 0; count < 2; ++count) {
      ASSERT_EQ(sendto(service_socket_.get(), "hello", 5, 0, address.data(), address.size()), 5);
      if (run == 0 && count == 0) connect_guard();
    }
    send_held_input(peer);
    EXPECT_FALSE(has_service_input());
  }
}

TEST_F(KernelOwnership, holds_no_reply_to_an_outgoing_connection_from_a_chosen_port) {
  start_attached_service();
  close_gate();
  const SocketAddress source = *to_socket_address({"127.0.0.1", kPort + 1});
  const SocketAddress destination = *to_socket_address({"127.0.0.1", kPort + 2});
  service_socket_ = require_value(open_listener(Protocol::Tcp, destination));
  FileDescriptor client = run_in_cgroup(attachment_.cgroup_directory,
                                        [&] { return open_socket(Protocol::Tcp, source); });
  ASSERT_EQ(bind(client.get(), source.data(), source.size()), 0);
  std::ignore = connect(client.get(), destination.data(), destination.size());
  TestConnection{{io_context_, std::move(client)}, accept_from_guard()}.exchange_messages();
  EXPECT_EQ(count_queued_packets(), 0U);
}

TEST_F(KernelOwnership, serves_its_own_clients_whatever_the_firewall_does_with_marks) {
  run_shell(
      "nft 'add table inet host; add chain inet host early { type filter hook prerouting priority "
      "0; };"
      "add rule inet host early meta mark != 0 drop; add rule inet host early meta mark set 7'");
  start_attached_service();
  close_gate();
  TestConnection{run_in_cgroup(attachment_.cgroup_directory, [&] { return connect_client(); }),
                 accept_from_guard()}
      .exchange_messages();
}

TEST_F(KernelOwnership, finds_holds_and_screens_a_multipath_listener) {
  service_socket_ = run_in_cgroup(attachment_.cgroup_directory, [] {
    return FileDescriptor(
        socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, IPPROTO_MPTCP));
  });
  if (!service_socket_.is_valid()) GTEST_SKIP() << "the kernel lacks Multipath TCP";
  const SocketAddress address = *to_socket_address(settings_.listen);
  ASSERT_EQ(bind(service_socket_.get(), address.data(), address.size()), 0);
  ASSERT_EQ(listen(service_socket_.get(), 16), 0);
  const ChildProcess process = hold_socket(service_socket_);
  EXPECT_THAT(find_listening_sockets(sample_processes(attachment_.cgroup_directory)),
              ElementsAre(testing::Field(&ListeningSocket::endpoint, settings_.listen)));
  attach_service();
  TestConnection connection = open_connection();
  close_gate();
  send_held_input(connection.client);
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
  add_exact_filter({"EXPLOIT\n"});
  open_connection().exchange_messages();
  TestConnection attacker = open_connection();
  expect_blocked(attacker, "EXPLOIT\n");
  EXPECT_EQ(get_status().counters.backstop_drop_count, 0U);
}

class KernelNamespace : public OwnershipFixture {
 protected:
  // Starts the service in a new namespace, which has the peer of the test's interface "outer".
  void start_private_service() {
    const FileDescriptor host_network(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    attach_service();
    enter_new_network();
    run_shell(fmt::format("ip link add inner type veth peer outer netns /proc/{}/fd/{}", getpid(),
                          host_network.get()));
    start_service();
    service_socket_.reset();
    report_service_start();
    ASSERT_TRUE(wait_until([] {
      return !require_value(read_file("/proc/thread-self/net/netfilter/nfnetlink_queue")).empty();
    }));
    ASSERT_EQ(setns(host_network.get(), CLONE_NEWNET), 0);
    ASSERT_TRUE(has_interface());
  }

  static bool has_interface() { return if_nametoindex("outer") != 0; }
};

TEST_F(KernelNamespace, ends_with_its_last_process) {
  start_private_service();
  stop_service();
  EXPECT_TRUE(wait_until([] { return !has_interface(); }));
}

class KernelTranslation : public OwnershipFixture, public testing::WithParamInterface<Protocol> {};

TEST_P(KernelTranslation, captures_the_replies_of_a_redirected_port) {
  run_shell(fmt::format(
      "nft 'add table ip host; add chain ip host output {{ type nat hook output priority -100; }};"
      "add rule ip host output th dport 80 meta l4proto {{ tcp, udp }} redirect to :{}'",
      kPort));
  if (GetParam() == Protocol::Udp) use_udp();
  start_sharing_service("0.0.0.0");
  attach_service();
  settings_.listen = {"127.0.0.9", 80};
  TestSocket client = connect_client();
  if (GetParam() == Protocol::Tcp) {
    TestConnection{std::move(client), accept_from_guard()}.exchange_messages("echo", "echo");
  } else {
    client.send_bytes("echo");
    echo_datagram();
    EXPECT_EQ(client.receive_datagram(), "echo");
  }
  EXPECT_THAT(find_session("echo").replies, testing::Contains("echo"));
}

INSTANTIATE_TEST_SUITE_P(KernelProtocols, KernelTranslation,
                         testing::Values(Protocol::Tcp, Protocol::Udp));

}  // namespace
}  // namespace tocsin
