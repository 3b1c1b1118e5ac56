#include <linux/capability.h>

#include <csignal>
#include <future>

#include "platform/descriptor_transfer.h"
#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

using testing::HasSubstr;

class KernelGate : public KernelFixture {
 protected:
  // The gate is closed.
  void expect_connection_waits_for_gate(const std::string& source_address = "") {
    const std::uint64_t held_count = get_status().counters.held_count;
    TestSocket client = connect_client(source_address);
    wait_for_counter(&GuardCounters::held_count, held_count + 1);
    EXPECT_FALSE(has_service_input());
    open_gate();
    expect_input_waits_for_gate({std::move(client), accept_from_guard()});
  }

  void expect_input_waits_for_gate(TestConnection connection) {
    close_gate();
    send_held_input(connection.client);
    EXPECT_FALSE(connection.service.has_input());
    open_gate();
    EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
    EXPECT_EQ(get_status().counters.backstop_drop_count, 0U);
  }

  void restart_guard() {
    kill_guard();
    await_guard();
  }
};

TEST_F(KernelGate, holds_input_but_not_replies) {
  start_attached_service();
  TestConnection connection = open_connection();
  close_gate();
  send_held_input(connection.client);
  const Bytes download(1 << 20, 'x');
  for (int count = 0; count < 16; ++count) {
    connection.service.send_bytes(ByteView(download).substr(0, 1 << 16));
    EXPECT_EQ(connection.client.receive_bytes(1 << 16).size(), 1U << 16);
  }
  EXPECT_EQ(get_status().waiting_session_count, 1U);
  EXPECT_FALSE(connection.service.has_input());
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
}

TEST_F(KernelGate, delivers_held_input_before_its_clients_reset) {
  start_attached_service();
  TestConnection idle = open_connection();
  TestConnection connection = open_connection();
  close_gate();
  enable_reset_on_close(idle.client.get_descriptor());
  idle.client.close();
  EXPECT_EQ(idle.service.receive_until_end(), "<reset>");
  send_held_input(connection.client);
  enable_reset_on_close(connection.client.get_descriptor());
  connection.client.close();
  wait_for_counter(&GuardCounters::held_count, 2);
  add_exact_filter({"EXPLOIT\n"});
  open_gate();
  EXPECT_EQ(connection.service.receive_until_end(), "held\n<reset>");
}

TEST_F(KernelGate, keeps_a_new_connection_across_a_restart_during_the_closure) {
  start_attached_service();
  close_gate();
  TestSocket client = connect_client();
  wait_for_counter(&GuardCounters::held_count);
  stop_service();
  start_service();
  open_gate();
  TestConnection{std::move(client), accept_from_guard()}.exchange_messages();
}

TEST_F(KernelGate, holds_ipv6_and_ipv4_clients_of_a_wildcard) {
  settings_.listen.address = "::";
  start_attached_service();
  for (const char* address : {"::1", "127.0.0.7"}) {
    settings_.listen.address = address;
    close_gate();
    expect_connection_waits_for_gate();
  }
}

TEST_F(KernelGate, closes_at_the_deadline_while_no_process_runs) {
  start_attached_service();
  TestConnection connection = open_connection();
  const TimePoint deadline = get_current_time() + std::chrono::milliseconds(100);
  guard_->set_lease_deadline(deadline);
  get_status();
  guard_.reset();
  hooks_.reset();  // The firewall tables go with it.
  ASSERT_TRUE(wait_until([&] { return get_current_time() > deadline; }));
  connection.client.send_bytes("held\n");
  load_hooks();
  create_agent();
  require_value(configure_guard({settings_}));
  connect_guard();
  wait_for_counter(&GuardCounters::backstop_drop_count);
  EXPECT_FALSE(connection.service.has_input());
  report_service_start();
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
}

TEST_F(KernelGate, starts_closed_and_survives_a_firewall_flush) {
  start_service();
  TestConnection connection = open_connection();
  require_value(testbed_.hooks_->attach_service(kServiceId, attachment_.cgroup_directory));
  FileDescriptor channel = require_value(hooks_->attach_service(attachment_));
  run_shell("nft flush ruleset");
  connection.client.send_bytes("held\n");
  create_agent();
  require_value(configure_guard({settings_}));
  guard_->set_kernel_channel(settings_.name, std::move(channel));
  report_service_start();
  expect_input_waits_for_gate(std::move(connection));
}

TEST_F(KernelGate, passes_input_in_observe_mode_while_no_process_runs) {
  settings_.mode = GuardMode::Observe;
  attachment_.is_enforced = false;
  start_attached_service();
  close_gate();
  add_exact_filter({"request\n"});
  TestConnection connection = open_connection();
  connection.exchange_messages();
  EXPECT_EQ(get_status().counters.would_hold_count, 1U);
  guard_.reset();
  connection.exchange_messages();
  hooks_.reset();
  connection.exchange_messages();
  NetworkHooks::unload(testbed_.pin_directory_);
  connection.exchange_messages();
  for (const auto& entry : std::filesystem::directory_iterator(testbed_.pin_directory_))
    EXPECT_FALSE(entry.path().filename().native().starts_with("network")) << entry;
}

TEST_F(KernelGate, serves_exempt_networks_and_refuses_clients_outside_allow) {
  settings_.exempt_networks = {*parse_ip_network("127.0.1.0/25")};
  settings_.allow = {*parse_ip_network("127.0.0.0/23")};
  start_attached_service();
  close_gate();
  open_connection("127.0.1.127").exchange_messages();
  expect_connection_waits_for_gate("127.0.1.128");
  const TestSocket client = connect_client("127.0.2.1");
  wait_for_counter(&GuardCounters::denied_count);
  EXPECT_FALSE(has_service_input());
}

TEST_F(KernelGate, never_holds_the_services_own_clients_or_outgoing_connections) {
  start_attached_service();
  close_gate();
  const auto connect_from_service = [&] {
    return run_in_cgroup(attachment_.cgroup_directory, [&] { return connect_client(); });
  };
  TestConnection{connect_from_service(), accept_from_guard()}.exchange_messages();
  for (const Protocol protocol : {Protocol::Tcp, Protocol::Udp}) {
    settings_.protocol = protocol;
    settings_.listen.port = kPort + 1;
    service_socket_ = require_value(open_listener(protocol, *to_socket_address(settings_.listen)));
    TestSocket client = connect_from_service();
    if (protocol == Protocol::Tcp) {
      TestConnection{std::move(client), accept_from_guard()}.exchange_messages();
      continue;
    }
    client.send_bytes("query");
    echo_datagram();
    EXPECT_EQ(client.receive_datagram(), "query");
  }
  EXPECT_EQ(get_status().counters.held_count, 0U);
}

TEST_F(KernelGate, ignores_a_mark_that_a_client_sets) {
  start_attached_service();
  TestConnection connection = open_connection();
  close_gate();
  const std::uint32_t mark = UINT32_MAX;
  ASSERT_EQ(setsockopt(connection.client.get_descriptor(), SOL_SOCKET, SO_MARK, &mark, 4), 0);
  expect_input_waits_for_gate(std::move(connection));
}

TEST_F(KernelGate, keeps_held_datagrams_in_order_across_a_restart_of_the_guard) {
  use_udp();
  settings_.listen.address = "::1";
  run_shell("ip link set lo mtu 1280");
  start_attached_service();
  const int buffer_bytes = 32768;
  setsockopt(service_socket_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(int));
  close_gate();
  TestSocket client = connect_client();
  constexpr int kCount = 300;  // They exceed the service's buffer.
  const auto make_datagram = [](int number) {
    return std::to_string(number) + Bytes(number == 1 ? 5000 : 100, 'x');  // One has fragments.
  };
  for (int number = 0; number < kCount; ++number) client.send_bytes(make_datagram(number));
  wait_for_counter(&GuardCounters::held_count, kCount);
  restart_guard();
  wait_for_counter(&GuardCounters::held_count, kCount);
  EXPECT_FALSE(has_service_input());
  open_gate();
  for (int number = 0; number < kCount; ++number)
    ASSERT_EQ(receive_datagram(), make_datagram(number));
  EXPECT_FALSE(has_service_input());
}

TEST_F(KernelGate, keeps_more_held_input_than_the_queues_socket_across_a_restart_of_the_guard) {
  use_udp();
  start_attached_service();
  close_gate();
  TestSocket client = connect_client();
  constexpr int kCount = 350;
  for (int number = 0; number < kCount; ++number) send_held_input(client, Bytes(60000, 'x'));
  restart_guard();
  wait_for_counter(&GuardCounters::held_count, kCount);
  EXPECT_EQ(read_queue_counter(QueueColumn::SocketDropCount), 0U);
}

TEST_F(KernelGate, holds_ports_that_open_later_in_a_new_cgroup) {
  start_attached_service();
  stop_service();
  HookTestbed::remove_cgroup(attachment_.cgroup_directory);
  close_gate();
  settings_.listen.port = kPort + 1;
  service_socket_ = open_service_socket(Protocol::Tcp, settings_.listen);
  expect_connection_waits_for_gate();
  close_gate();
  use_udp();
  service_socket_ = open_service_socket(Protocol::Udp, settings_.listen);
  TestSocket client = connect_client();
  send_held_input(client);
  EXPECT_FALSE(has_service_input());
  open_gate();
  EXPECT_EQ(receive_datagram(), "held\n");
}

TEST_F(KernelGate, holds_input_for_an_activated_socket) {
  service_socket_ =
      require_value(open_listener(Protocol::Tcp, *to_socket_address(settings_.listen)));
  service_process_ = hold_socket(service_socket_);
  TestConnection connection = open_connection();
  const ChildProcess worker = hold_socket(FileDescriptor(dup(connection.service.get_descriptor())));
  attach_service();
  open_connection().exchange_messages("captured\n");
  EXPECT_FALSE(find_session("captured\n").messages.empty());
  close_gate();
  expect_connection_waits_for_gate();
  close_gate();
  connection.client.send_bytes("held\n");
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
  EXPECT_FALSE(find_session("held\n").messages.empty());
}

TEST_F(KernelGate, holds_input_for_a_reserved_address_without_a_process_or_a_loader) {
  attachment_.activated_ports = {{IPPROTO_TCP, {}, kPort}};
  require_value(testbed_.hooks_->attach_service(kServiceId, attachment_.cgroup_directory));
  std::ignore = require_value(hooks_->attach_service(attachment_));
  hooks_.reset();
  service_socket_ = require_value(open_listener(Protocol::Tcp, *to_socket_address({"::", kPort})));
  TestSocket client = connect_client();
  const CaptureRings rings = map_service_memory();
  ASSERT_TRUE(wait_until(
      [&] { return load_shared(rings.get_control().counters.backstop_drop_count) > 0; }));
  EXPECT_FALSE(has_service_input());
  load_hooks();
  attach_service();
  TestConnection connection{std::move(client), accept_from_guard()};
  connection.exchange_messages("captured\n");
  EXPECT_FALSE(find_session("captured\n").messages.empty());
  // The reservation ends with the attachment that names it.
  attachment_.activated_ports.clear();
  connect_guard();
  close_gate();
  service_socket_.reset();
  service_socket_ = require_value(open_listener(Protocol::Tcp, *to_socket_address({"::", kPort})));
  open_connection().exchange_messages();
}

TEST_F(KernelGate, requests_the_start_of_an_idle_service_whose_activating_input_waits) {
  use_udp();
  const auto request_count = std::make_shared<std::atomic<int>>();
  attachment_.activated_ports = {
      {IPPROTO_UDP, {0, 0, htonl(0xffff), htonl(INADDR_LOOPBACK)}, kPort}};
  attachment_.on_activation = [request_count] { ++*request_count; };
  attach_service();
  service_socket_ =
      require_value(open_listener(Protocol::Udp, *to_socket_address(settings_.listen)));
  add_exact_filter({"EXPLOIT\n"});
  guard_->set_backend(settings_.name, std::nullopt);
  TestSocket client = connect_client();
  send_held_input(client);
  run_until([&] { return *request_count >= 2; });
  EXPECT_FALSE(has_service_input());
  report_service_start();
  EXPECT_EQ(receive_datagram(), "held\n");
}

TEST_F(KernelGate, holds_no_client_of_a_program_that_takes_over_the_port) {
  start_attached_service();
  close_gate();
  get_status();
  Duration scan_duration{};
  for (int count = 0; count < 200; ++count) {
    stop_service();
    start_service();
    // The takeovers fall on all phases of the loader's scan.
    auto scan = std::async(std::launch::async, [&] {
      const TimePoint start_time = get_current_time();
      std::ignore = require_value(hooks_->attach_service(attachment_));
      return get_current_time() - start_time;
    });
    std::this_thread::sleep_for(scan_duration * (count % 25) / 25);
    stop_service();
    const Endpoint endpoint{count % 4 < 2 ? "127.0.0.1" : "0.0.0.0", kPort};
    service_socket_ = require_value(open_listener(Protocol::Tcp, *to_socket_address(endpoint)));
    scan_duration = scan.get();
    const std::uint64_t packet_count = count_queued_packets();
    open_connection().exchange_messages();
    ASSERT_EQ(count_queued_packets(), packet_count);
  }
}

TEST_F(KernelGate, holds_new_connections_while_a_killed_service_restarts) {
  start_attached_service();
  service_socket_.reset();
  service_process_.reset();  // By SIGKILL.
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  TestSocket client = connect_client();
  wait_for_status([](const auto& status) { return status.waiting_session_count == 1; });
  start_service();
  report_service_start();
  TestConnection{std::move(client), accept_from_guard()}.exchange_messages();
}

TEST_F(KernelGate, follows_the_service_into_its_own_network_namespace) {
  start_attached_service();
  const FileDescriptor host_network(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  stop_service();
  enter_new_network();
  start_service();
  report_service_start();
  ASSERT_TRUE(wait_until([] {
    return !require_value(read_file("/proc/thread-self/net/netfilter/nfnetlink_queue")).empty();
  }));
  TestConnection connection = open_connection();
  close_gate();
  connection.client.send_bytes("held\n");
  wait_for_counter(&GuardCounters::held_count);
  // The same port of another namespace is not the service's.
  ASSERT_EQ(setns(host_network.get(), CLONE_NEWNET), 0);
  service_socket_ =
      require_value(open_listener(Protocol::Tcp, *to_socket_address(settings_.listen)));
  open_connection().exchange_messages();
  EXPECT_FALSE(connection.service.has_input());
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
}

TEST_F(KernelGate, sends_each_services_packets_to_its_own_queue) {
  use_udp();
  const std::vector<std::uint32_t> service_ids = {4095, 1, 7, 2, 2048, 3};
  std::vector<GuardServiceSettings> services;
  for (const std::uint32_t service_id : service_ids) {
    services.push_back(settings_);
    services.back().name = std::to_string(service_id);
  }
  create_agent();
  require_value(configure_guard(services));
  std::vector<FileDescriptor> sockets;
  for (const std::uint32_t service_id : service_ids) {
    attachment_ = {service_id, testbed_.cgroup_root_ / std::to_string(service_id), true, 128 << 10};
    require_value(testbed_.hooks_->attach_service(service_id, attachment_.cgroup_directory));
    guard_->set_kernel_channel(std::to_string(service_id),
                               require_value(hooks_->attach_service(attachment_)));
    settings_.listen.address = fmt::format("127.0.1.{}", sockets.size() + 1);
    sockets.push_back(open_service_socket(Protocol::Udp, settings_.listen));
    connect_client().send_bytes(std::to_string(service_id));
  }
  guard_->set_lease_deadline(get_current_time() + std::chrono::hours(1));
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    service_socket_ = std::move(sockets[index]);
    EXPECT_FALSE(has_service_input());
    guard_->set_backend(services[index].name, settings_.listen);
    EXPECT_EQ(receive_datagram(), services[index].name);
  }
}

TEST_F(KernelGate, holds_new_connections_while_a_crashed_service_restarts) {
  start_attached_service();
  crash_process();
  stop_service();
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  TestSocket client = connect_client();
  wait_for_status([](const auto& status) { return status.waiting_session_count == 1; });
  start_service();
  report_service_start();
  TestConnection{std::move(client), accept_from_guard()}.exchange_messages();
}

TEST_F(KernelGate, serves_a_listener_that_is_bound_to_an_interface) {
  // A packet for a local address counts as arriving on the interface that has the address.
  run_shell(
      "ip link add first type veth peer second; ip address add 10.1.1.1/24 dev first; "
      "ip link set first up; ip link set second up");
  settings_.listen.address = "10.1.1.1";
  start_service();
  ASSERT_EQ(setsockopt(service_socket_.get(), SOL_SOCKET, SO_BINDTODEVICE, "first", 6), 0);
  attach_service();
  crash_process();  // Of a worker: the listener stays.
  close_gate();
  expect_connection_waits_for_gate();
  add_exact_filter({"EXPLOIT\n"});
  TestConnection connection = open_connection();
  connection.exchange_messages("TRIG");
  connection.client.send_bytes("GER");
  EXPECT_EQ(connection.service.receive_until_end(), "<reset>");
}

TEST_F(KernelGate, holds_no_connection_of_a_program_that_takes_over_after_a_crash) {
  start_attached_service();
  crash_process();
  stop_service();
  guard_.reset();
  service_socket_ =
      require_value(open_listener(Protocol::Tcp, *to_socket_address(settings_.listen)));
  const TimePoint start_time = get_current_time();
  open_connection().exchange_messages();
  EXPECT_LT(get_current_time() - start_time, std::chrono::seconds(25));  // The hold lasts 30 s.
}

TEST_F(KernelGate, reports_a_loader_that_has_stopped_reading) {
  start_attached_service();
  // The test relays one start, and then plays a paused loader.
  const FileDescriptor loader = require_value(hooks_->attach_service(attachment_));
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()), 0);
  const FileDescriptor guard(ends[0]);
  guard_->set_kernel_channel(settings_.name, FileDescriptor(ends[1]));
  std::vector<char> buffer(1 << 16);
  for (const auto& ends_of_hop :
       {std::pair(guard.get(), loader.get()), std::pair(loader.get(), guard.get())}) {
    const auto [source, destination] = ends_of_hop;
    run_until([&] { return wait_until_readable(ends_of_hop.first, {}); });
    std::vector<FileDescriptor> received;
    const std::size_t length =
        receive_some_with_descriptors(source, buffer, received, false).value();
    std::vector<int> descriptors;
    descriptors.reserve(received.size());
    for (const FileDescriptor& descriptor : received) descriptors.push_back(descriptor.get());
    ASSERT_TRUE(send_some_with_descriptors(destination, {buffer.data(), length}, descriptors));
  }
  wait_for_status([](const auto& status) {
    return status.listen_error.starts_with("the loader has read nothing");
  });
  wait_for_status([&](const auto& status) {
    if (const auto length = receive_some(guard.get(), buffer))
      std::ignore = send_some(loader.get(), {buffer.data(), *length});
    return status.listen_error.empty();
  });
}

TEST_F(KernelGate, refuses_connections_to_a_stopped_service) {
  start_attached_service();
  stop_service();
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  EXPECT_EQ(connect_client().receive_until_end(), "<reset>");
}

TEST_F(KernelGate, bounds_a_flood_and_keeps_room_for_other_clients) {
  use_udp();
  start_attached_service();
  close_gate();
  TestSocket flood_client = connect_client("127.0.0.2");
  while (get_status().counters.queue_overflow_count == 0) {
    for (int count = 0; count < 50; ++count) flood_client.send_bytes(Bytes(60000, 'x'));
  }
  EXPECT_LT(get_status().counters.held_count, (48U << 20) / 60000);
  settings_.exempt_networks = {*parse_ip_network("127.0.0.3")};
  TestSocket client = connect_client("127.0.0.3");
  send_held_input(client);
  require_value(configure_guard({settings_}));
  EXPECT_EQ(receive_datagram(), "held\n");
}

TEST_F(KernelGate, reports_detached_hooks_and_an_ended_loader) {
  start_attached_service();
  const Path link = get_layout_directory(testbed_.pin_directory_) / kLinkDirectory / "filter_input";
  ASSERT_EQ(bpf_link_detach(FileDescriptor(bpf_obj_get(link.c_str())).get()), 0);
  wait_for_status([](const auto& status) { return !status.listen_error.empty(); });
  EXPECT_THAT(get_status().listen_error, HasSubstr("detached from cgroup"));
  hooks_.reset();
  wait_for_status([](const auto& status) { return status.listen_error.starts_with("the loader"); });
  load_hooks();
  connect_guard();
  close_gate();
  expect_connection_waits_for_gate();
}

TEST_F(KernelGate, needs_at_most_a_quarter_of_the_verifiers_instruction_limit) {
  std::vector<std::size_t> instruction_counts;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fdinfo")) {
    const std::string text = read_file(entry.path()).value_or("");
    constexpr std::string_view kKey = "verified_insns:";  // From Linux 5.16.
    if (const std::size_t offset = text.find(kKey); offset != std::string::npos)
      instruction_counts.push_back(std::stoul(text.substr(offset + kKey.size())));
  }
  if (instruction_counts.empty()) GTEST_SKIP() << "the kernel does not report the count";
  EXPECT_LT(std::ranges::max(instruction_counts), 250'000U);
  fmt::print("max_instruction_count={}\n", std::ranges::max(instruction_counts));
}

TEST_F(KernelGate, leaves_the_guard_of_a_root_agent_unable_to_change_the_firewall) {
  options_.guard_command.clear();
  start_attached_service();
  const std::string status =
      require_value(read_file(fmt::format("/proc/{}/status", *guard_->get_guard_pid())));
  const std::uint64_t capabilities =
      std::stoull(status.substr(status.find("CapPrm:") + 7), nullptr, 16);
  EXPECT_EQ(capabilities & CAP_TO_MASK(CAP_NET_ADMIN), 0U);
  close_gate();
  expect_connection_waits_for_gate();
}

TEST_F(KernelGate, keeps_enforcing_during_an_upgrade_from_another_layout) {
  start_attached_service();
  TestConnection connection = open_connection();
  close_gate();
  get_status();
  hooks_.reset();
  // The running hooks become those of another version, which has a map of another value size.
  const Path other_directory = testbed_.pin_directory_ / "network_0";
  std::filesystem::rename(get_layout_directory(testbed_.pin_directory_), other_directory);
  std::filesystem::remove(other_directory / "network_selectors");
  const FileDescriptor map(bpf_map_create(BPF_MAP_TYPE_HASH, "other", 32, 16, 1, nullptr));
  ASSERT_EQ(bpf_obj_pin(map.get(), (other_directory / "network_selectors").c_str()), 0);
  const auto expect_dropped_input = [&](ByteView input) {
    connection.client.send_bytes(input);
    EXPECT_FALSE(wait_until_readable(connection.service.get_descriptor(), {}));
  };
  const int is_enabled = 1;
  setsockopt(connection.client.get_descriptor(), IPPROTO_TCP, TCP_NODELAY, &is_enabled,
             sizeof(int));
  expect_dropped_input("before\n");
  load_hooks();
  expect_dropped_input("loaded\n");
  std::ignore = require_value(hooks_->attach_service(attachment_));
  EXPECT_FALSE(std::filesystem::exists(other_directory));
  expect_dropped_input("attached\n");
  connect_guard();
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(23), "before\nloaded\nattached\n");
  close_gate();
  expect_connection_waits_for_gate();
}

TEST_F(KernelGate, refuses_to_load_below_an_exclusive_program_and_leaves_it_attached) {
  hooks_.reset();
  NetworkHooks::unload(testbed_.pin_directory_);
  const std::array<bpf_insn, 2> instructions = {
      {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = 1}, {.code = BPF_JMP | BPF_EXIT}}};
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_CGROUP_SKB, "foreign", "GPL",
                                             instructions.data(), instructions.size(), nullptr));
  const FileDescriptor cgroup(open(testbed_.cgroup_root_.c_str(), O_RDONLY | O_CLOEXEC));
  const auto detach_program = [&] {
    return bpf_prog_detach2(program.get(), cgroup.get(), BPF_CGROUP_INET_INGRESS);
  };
  ASSERT_EQ(bpf_prog_attach(program.get(), cgroup.get(), BPF_CGROUP_INET_INGRESS, 0), 0);
  const auto hooks = NetworkHooks::load(testbed_.pin_directory_, testbed_.cgroup_root_);
  ASSERT_FALSE(hooks);
  EXPECT_THAT(hooks.error().message, HasSubstr("exclusive program"));
  NetworkHooks::unload(testbed_.pin_directory_);
  ASSERT_EQ(detach_program(), 0);
  // One that comes later cannot displace the hooks, on their cgroup or below it.
  load_hooks();
  EXPECT_NE(bpf_prog_attach(program.get(), cgroup.get(), BPF_CGROUP_INET_INGRESS, 0), 0);
  start_attached_service();
  const FileDescriptor child(open(attachment_.cgroup_directory.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(bpf_prog_attach(program.get(), child.get(), BPF_CGROUP_INET_INGRESS, 0), 0);
  close_gate();
  expect_connection_waits_for_gate();
  open_connection().exchange_messages("captured\n");
  EXPECT_FALSE(find_session("captured\n").messages.empty());
}

TEST_F(KernelGate, coexists_with_the_hooks_of_another_loader) {
  const Path other_directory = testbed_.pin_directory_ / "other";
  const auto other_hooks =
      require_value(NetworkHooks::load(other_directory, testbed_.cgroup_root_));
  const FileDescriptor other_channel = require_value(other_hooks->attach_service(attachment_));
  start_attached_service();
  close_gate();
  expect_connection_waits_for_gate();
  NetworkHooks::unload(other_directory);
  close_gate();
  expect_connection_waits_for_gate();
}

}  // namespace
}  // namespace tocsin
