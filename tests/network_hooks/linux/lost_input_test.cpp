#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <thread>

#include "network_hooks/linux/relay_protocol.h"
#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

// The parameter is the service's address.
class KernelLostInput : public KernelFixture, public testing::WithParamInterface<const char*> {
 protected:
  static constexpr int kDatagramCount = 300;  // They exceed the service's buffer.

  void SetUp() override {
    KernelFixture::SetUp();
    if (IsSkipped() || HasFailure()) return;
    run_shell(
        "ip link add first type veth peer second; ip address add 10.1.1.1/24 dev first; "
        "ip link set first up; ip link set second up");
    settings_.listen.address = GetParam();
  }

  TestSocket send_held_datagrams(int count = kDatagramCount) {
    use_udp();
    start_attached_service();
    const int buffer_bytes = 32768;
    setsockopt(service_socket_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(int));
    close_gate();
    TestSocket client = connect_client();
    send_datagrams(client, 0, count);
    wait_for_counter(&GuardCounters::held_count, count);
    return client;
  }

  static void send_datagrams(TestSocket& client, int first_number, int end_number) {
    for (int number = first_number; number < end_number; ++number)
      client.send_bytes(std::to_string(number));
  }

  static int count_unacknowledged_bytes(const TestSocket& client) {
    int byte_count = -1;
    ioctl(client.get_descriptor(), SIOCOUTQ, &byte_count);
    return byte_count;
  }

  [[nodiscard]] std::array<std::uint32_t, SK_MEMINFO_VARS> read_socket_memory() const {
    std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
    socklen_t length = sizeof(memory);
    getsockopt(service_socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
    return memory;
  }

  // Each arrives once, in order, and from its client.
  void expect_held_datagrams(TestSocket& client) {
    EXPECT_FALSE(has_service_input());
    open_gate();
    receive_held_datagrams(client);
  }

  void receive_held_datagrams(TestSocket& client) {
    for (int number = 0; number < kDatagramCount; ++number) {
      ASSERT_EQ(echo_datagram(), std::to_string(number))
          << "socket_drop_count=" << read_socket_memory()[SK_MEMINFO_DROPS];
      ASSERT_EQ(client.receive_datagram(), std::to_string(number));
    }
    client.send_bytes("last");
    EXPECT_EQ(receive_datagram(), "last");
    EXPECT_EQ(get_status().counters.lost_input_count, 0U);
  }

  // The loader ends as if just before it had written handled_request_number.
  void expect_one_delivery_without_report(bool is_discarded) {
    // An activation blocks the loader's thread.
    const auto is_blocking = std::make_shared<std::atomic<bool>>(false);
    attachment_.activated_ports = {{IPPROTO_TCP, {}, kPort + 1}};
    attachment_.on_activation = [is_blocking] { is_blocking->wait(true); };
    TestSocket client = send_held_datagrams(1);
    if (is_discarded) {
      hooks_.reset();
      load_hooks();
    }
    const FileDescriptor channel = require_value(hooks_->attach_service(attachment_));
    guard_->set_kernel_channel(settings_.name, FileDescriptor(dup(channel.get())));
    await_guard();
    if (!is_discarded) wait_for_counter(&GuardCounters::held_count, 2);
    const CaptureRings rings = map_service_memory();
    const std::uint32_t number = load_shared(rings.get_control().handled_request_number);
    const RelayRequest request{.type = RelayRequest::Type::Activate,
                               .flow = {.service_port = kPort + 1},
                               .number = number};
    *is_blocking = true;
    ASSERT_GT(send(channel.get(), &request, sizeof(request), 0), 0);
    open_gate();
    EXPECT_TRUE(wait_until([&] { return !get_status().listen_error.empty(); }));
    pause_guard();
    *is_blocking = false;
    is_blocking->notify_all();
    EXPECT_EQ(receive_datagram(), "0");
    kill_loader();
    store_shared(rings.get_control().handled_request_number, number);
    resume_guard();
    load_hooks();
    connect_guard();
    open_gate();
    client.send_bytes("last");
    EXPECT_EQ(receive_datagram(), "last");
    run_until([] { return read_queue_counter(QueueColumn::Length) == 0; });
    EXPECT_FALSE(has_service_input());
  }
};

INSTANTIATE_TEST_SUITE_P(Addresses, KernelLostInput, testing::Values("10.1.1.1", "::1"));

TEST_P(KernelLostInput, delivers_held_datagrams_after_the_deletion_of_a_base_chain) {
  run_shell(
      "nft 'add table ip other; add chain ip other input { type filter hook input priority 0; }'");
  TestSocket client = send_held_datagrams();
  run_shell("nft flush ruleset");
  expect_held_datagrams(client);
}

// A restarted agent gives the guard a new channel.
TEST_P(KernelLostInput, delivers_discarded_datagrams_after_a_new_channel_to_the_same_loader) {
  run_shell(
      "nft 'add table ip other; add chain ip other input { type filter hook input priority 0; }'");
  TestSocket client = send_held_datagrams();
  run_shell("nft flush ruleset");
  connect_guard();
  expect_held_datagrams(client);
}

TEST_P(KernelLostInput, delivers_held_datagrams_after_a_restart_of_the_loader) {
  TestSocket client = send_held_datagrams();
  hooks_.reset();
  load_hooks();
  connect_guard();
  expect_held_datagrams(client);
}

TEST_P(KernelLostInput, holds_the_datagrams_that_arrive_while_a_killed_loader_restarts) {
  TestSocket client = send_held_datagrams(kDatagramCount / 2);
  kill_loader();
  send_datagrams(client, kDatagramCount / 2, kDatagramCount);
  load_hooks();
  connect_guard();
  expect_held_datagrams(client);
  EXPECT_EQ(get_status().counters.backstop_drop_count, 0U);
}

TEST_P(KernelLostInput, delivers_held_datagrams_after_the_death_of_the_loader_and_the_guard) {
  TestSocket client = send_held_datagrams();
  kill_loader();
  kill_guard();
  load_hooks();
  connect_guard();
  expect_held_datagrams(client);
  hooks_->detach_service(kServiceId);
  EXPECT_TRUE(store_->descriptors.empty());
}

TEST_P(KernelLostInput, delivers_new_datagrams_behind_the_held_ones_and_then_without_the_guard) {
  TestSocket client = send_held_datagrams(kDatagramCount - 1);
  open_gate();
  run_until([&] { return has_service_input(); });
  send_datagrams(client, kDatagramCount - 1, kDatagramCount);
  receive_held_datagrams(client);
  const CaptureRings rings = map_service_memory();
  ASSERT_TRUE(
      wait_until([&] { return load_shared(rings.get_control().ordered_datagram_count) == 0; }));
  const std::uint64_t packet_count = count_queued_packets();
  client.send_bytes("direct");
  EXPECT_EQ(receive_datagram(), "direct");
  EXPECT_EQ(count_queued_packets(), packet_count);
}

TEST_P(KernelLostInput, screens_new_datagrams_behind_the_held_ones) {
  TestSocket client = send_held_datagrams(kDatagramCount - 1);
  send_held_input(client, "TRIGGER");
  add_exact_filter({"EXPLOIT\n"});
  open_gate();
  run_until([&] { return has_service_input(); });
  send_datagrams(client, kDatagramCount - 1, kDatagramCount);
  receive_held_datagrams(client);
}

TEST_P(KernelLostInput, paces_screened_datagrams_whose_verdicts_wait_for_the_loader) {
  // An activation blocks the loader's thread.
  enum class LoaderState : std::uint8_t { Running, Blocked, Resumed };
  const auto state = std::make_shared<std::atomic<LoaderState>>();
  attachment_.activated_ports = {{IPPROTO_TCP, {}, kPort + 1}};
  attachment_.on_activation = [state] {
    LoaderState expected = LoaderState::Running;
    if (state->compare_exchange_strong(expected, LoaderState::Blocked))
      state->wait(LoaderState::Blocked);
  };
  TestSocket client = send_held_datagrams();
  const FileDescriptor channel = require_value(hooks_->attach_service(attachment_));
  guard_->set_kernel_channel(settings_.name, FileDescriptor(dup(channel.get())));
  add_exact_filter({"EXPLOIT\n"});
  wait_for_counter(&GuardCounters::held_count, std::uint64_t{2} * kDatagramCount);
  const CaptureRings rings = map_service_memory();
  const RelayRequest request{.type = RelayRequest::Type::Activate,
                             .flow = {.service_port = kPort + 1},
                             .number = load_shared(rings.get_control().handled_request_number)};
  ASSERT_GT(send(channel.get(), &request, sizeof(request), 0), 0);
  EXPECT_TRUE(wait_until([&] { return *state == LoaderState::Blocked; }));
  open_gate();
  // The guard reports the loader after 2 s.
  EXPECT_TRUE(wait_until([&] { return !get_status().listen_error.empty(); }));
  *state = LoaderState::Resumed;
  state->notify_all();
  EXPECT_TRUE(wait_until([&] { return get_status().listen_error.empty(); }));
  receive_held_datagrams(client);
}

TEST_P(KernelLostInput, repeats_no_datagram_whose_verdict_the_loader_has_not_reported) {
  expect_one_delivery_without_report(/*is_discarded=*/false);
}

TEST_P(KernelLostInput, repeats_no_datagram_whose_injection_the_loader_has_not_reported) {
  expect_one_delivery_without_report(/*is_discarded=*/true);
}

// The test sends the verdict in the place of the guard.
TEST_P(KernelLostInput, delivers_a_datagram_whose_verdict_precedes_a_closure) {
  use_udp();
  start_attached_service();
  const FileDescriptor channel = require_value(hooks_->attach_service(attachment_));
  guard_->set_kernel_channel(settings_.name, FileDescriptor(dup(channel.get())));
  add_exact_filter({"EXPLOIT\n"});
  get_status();
  await_guard();
  pause_guard();
  TestSocket client = connect_client();
  client.send_bytes("screened");
  ASSERT_TRUE(wait_until([] { return count_queued_packets() == 1; }));
  const CaptureRings rings = map_service_memory();
  store_shared(rings.get_control().policy.open_deadline_ns, 0);
  RelayRequest request{.type = RelayRequest::Type::Accept, .id = 1};
  socklen_t length = sizeof(request.namespace_cookie);
  getsockopt(client.get_descriptor(), SOL_SOCKET, SO_NETNS_COOKIE, &request.namespace_cookie,
             &length);
  ASSERT_GT(send(channel.get(), &request, sizeof(request), 0), 0);
  EXPECT_TRUE(wait_until([&] {
    return has_service_input() || load_shared(rings.get_control().counters.backstop_drop_count) > 0;
  }));
  resume_guard();
  ASSERT_TRUE(has_service_input());
  EXPECT_EQ(receive_datagram(), "screened");
}

TEST_P(KernelLostInput, delivers_the_datagrams_of_a_gate_that_opens_while_no_loader_runs) {
  TestSocket client = send_held_datagrams();
  hooks_.reset();
  open_gate();
  wait_for_status([](const auto& status) { return status.waiting_session_count == 0; });
  close_gate();
  load_hooks();
  connect_guard();
  expect_held_datagrams(client);
}

TEST_P(KernelLostInput, repeats_no_datagram_after_a_new_channel_to_the_same_loader) {
  TestSocket client = send_held_datagrams();
  connect_guard();
  expect_held_datagrams(client);
}

TEST_P(KernelLostInput, delivers_the_datagrams_of_a_gate_that_opens_between_two_channels) {
  TestSocket client = send_held_datagrams();
  FileDescriptor channel = require_value(hooks_->attach_service(attachment_));
  wait_for_status([](const auto& status) { return !status.listen_error.empty(); });
  settings_.mode = GuardMode::Observe;
  require_value(configure_guard({settings_}));
  guard_->set_kernel_channel(settings_.name, std::move(channel));
  receive_held_datagrams(client);
}

TEST_P(KernelLostInput, delivers_held_datagrams_at_the_detachment) {
  TestSocket client = send_held_datagrams();
  const std::jthread loader([this] { hooks_->detach_service(kServiceId); });
  // The service reads nothing until its buffer is half full.
  run_until([&] {
    const auto memory = read_socket_memory();
    return memory[SK_MEMINFO_RMEM_ALLOC] > memory[SK_MEMINFO_RCVBUF] / 2;
  });
  receive_held_datagrams(client);
}

TEST_P(KernelLostInput, resets_a_client_whose_held_input_the_service_will_never_read) {
  start_attached_service();
  TestConnection idle = open_connection();
  TestConnection connection = open_connection();
  close_gate();
  send_held_input(idle.client);
  open_gate();
  EXPECT_EQ(idle.service.receive_bytes(5), "held\n");
  close_gate();
  send_held_input(connection.client);
  connection.client.end_output();
  connection.service.close();
  idle.service.close();
  EXPECT_EQ(idle.client.receive_until_end(), "");
  EXPECT_EQ(get_status().counters.lost_input_count, 1U);
  open_gate();
  EXPECT_EQ(connection.client.receive_until_end(), "<reset>");
}

TEST_P(KernelLostInput, acknowledges_no_held_input_in_a_reply_or_after_a_restart) {
  start_attached_service();
  TestConnection connection = open_connection();
  close_gate();
  send_held_input(connection.client);
  connection.service.send_bytes("reply\n");
  EXPECT_EQ(connection.client.receive_bytes(6), "reply\n");
  EXPECT_EQ(count_unacknowledged_bytes(connection.client), 5);
  connection.service.close();
  stop_service();
  start_service();
  wait_for_counter(&GuardCounters::lost_input_count);
  open_gate();
  EXPECT_EQ(connection.client.receive_until_end(), "<reset>");
  EXPECT_EQ(count_unacknowledged_bytes(connection.client), 5);
}

TEST_P(KernelLostInput, passes_the_end_of_a_service_that_still_reads) {
  start_attached_service();
  TestConnection connection = open_connection();
  close_gate();
  send_held_input(connection.client);
  connection.service.end_output();
  EXPECT_EQ(connection.client.receive_until_end(), "");
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(5), "held\n");
  EXPECT_EQ(get_status().counters.lost_input_count, 0U);
}

TEST_P(KernelLostInput, delivers_the_requests_before_a_blocked_one_in_the_same_packet) {
  use_silent_replicas();
  settings_.framing = Framing::Line;
  start_attached_service();
  add_exact_filter({"EXPLOIT\n"});
  guard_->set_screening_policy(settings_.name, {.is_checked = true});
  get_status();
  TestConnection connection = open_connection();
  connection.client.send_bytes("first\nsecond one\nTRIGGER\nlast\n");
  connection.client.end_output();
  EXPECT_EQ(connection.service.receive_until_end(), "first\nsecond one\n<reset>");
  EXPECT_EQ(get_status().counters.lost_input_count, 0U);
}

}  // namespace
}  // namespace tocsin
