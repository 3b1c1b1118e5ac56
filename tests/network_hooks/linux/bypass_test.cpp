#include <thread>

#include "guard/kernel/linux/bypass_writer.h"
#include "guard/kernel/linux/capture_rings.h"
#include "network_hooks/linux/flow_key.h"
#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

// The test writes the table in the guard's place. The guard blocks any "TRIGGER" that it sees.
class KernelBypass : public KernelFixture {
 protected:
  void start_bypassed_service() {
    start_attached_service();
    add_exact_filter({"EXPLOIT\n"});
    guard_->set_screening_policy(settings_.name, {.is_checked = true});
    get_status();
    rings_ = map_service_memory();
    bypass_.emplace(rings_->get_control().bypass).set_enabled(true);
  }

  void add_flow(const TestSocket& client, __u8 protocol) {
    const SocketAddress address = get_local_address(client.get_descriptor());
    FlowKey flow{.client_port = address.port(), .service_port = kPort};
    const MappedAddress bytes = to_mapped_address(address.address());
    std::memcpy(flow.client_address, bytes.data(), bytes.size());
    std::memcpy(flow.service_address, bytes.data(), bytes.size());
    ASSERT_TRUE(bypass_->add_flow(flow, protocol));
  }

  std::optional<CaptureRings> rings_;
  std::optional<BypassWriter> bypass_;
};

TEST_F(KernelBypass, keeps_a_connection_in_the_kernel_until_the_revocation) {
  start_bypassed_service();
  TestConnection connection = open_connection();
  add_flow(connection.client, kIpProtocolTcp);
  connection.exchange_messages("TRIG");
  EXPECT_EQ(count_queued_packets(), 0U);
  EXPECT_EQ(get_status().counters.unscreened_frame_count, 1U);
  EXPECT_FALSE(find_session("TRIG").messages.empty());
  TestConnection other = open_connection();
  expect_blocked(other, "TRIGGER");
  bypass_->remove_all_flows();
  expect_blocked(connection, "GER");
}

TEST_F(KernelBypass, does_not_pass_to_a_new_connection_with_the_same_addresses) {
  start_bypassed_service();
  TestConnection first = open_connection();
  add_flow(first.client, kIpProtocolTcp);
  const SocketAddress address = get_local_address(first.client.get_descriptor());
  enable_reset_on_close(first.client.get_descriptor());
  first.client.close();
  EXPECT_EQ(first.service.receive_until_end(), "<reset>");
  FileDescriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const SocketAddress service = *to_socket_address(settings_.listen);
  ASSERT_EQ(bind(client.get(), address.data(), address.size()), 0);
  ASSERT_EQ(connect(client.get(), service.data(), service.size()), 0);
  TestConnection second{{io_context_, std::move(client)}, accept_from_guard()};
  expect_blocked(second, "TRIGGER");
}

TEST_F(KernelBypass, applies_to_all_but_attackers_until_the_deadline) {
  start_bypassed_service();
  bypass_->set_deadline(get_current_time() + std::chrono::hours(1));
  bypass_->set_attackers(std::array{asio::ip::make_address("127.0.0.2")});
  open_connection().exchange_messages("TRIGGER");
  EXPECT_EQ(count_queued_packets(), 0U);
  TestConnection attacker = open_connection("127.0.0.2");
  expect_blocked(attacker, "TRIGGER");
  bypass_->set_deadline(get_current_time());
  TestConnection late = open_connection();
  expect_blocked(late, "TRIGGER");
}

TEST_F(KernelBypass, applies_to_known_addresses_until_their_deadline) {
  start_bypassed_service();
  bypass_->set_known_clients(std::array{asio::ip::make_address("127.0.0.2")});
  bypass_->set_known_deadline(get_current_time() + std::chrono::hours(1));
  open_connection("127.0.0.2").exchange_messages("TRIGGER");
  EXPECT_EQ(count_queued_packets(), 0U);
  TestConnection unknown = open_connection("127.0.0.3");
  expect_blocked(unknown, "TRIGGER");
  bypass_->remove_all_flows();
  TestConnection late = open_connection("127.0.0.2");
  expect_blocked(late, "TRIGGER");
}

TEST_F(KernelBypass, ends_a_screened_session_whose_input_bypasses_the_guard) {
  start_bypassed_service();
  TestConnection connection = open_connection();
  connection.exchange_messages();
  EXPECT_EQ(get_status().open_session_count, 1U);
  bypass_->set_deadline(get_current_time() + std::chrono::hours(1));
  connection.exchange_messages("TRIG");
  wait_for_status([](const auto& status) { return status.open_session_count == 0; });
  bypass_->remove_all_flows();
  expect_blocked(connection, "GER");
}

TEST_F(KernelBypass, opens_no_closed_gate_and_ends_while_the_service_is_down) {
  start_bypassed_service();
  bypass_->set_deadline(get_current_time() + std::chrono::hours(1));
  TestConnection connection = open_connection();
  close_gate();
  connection.client.send_bytes("first\n");
  wait_for_counter(&GuardCounters::held_count);
  EXPECT_FALSE(connection.service.has_input());
  open_gate();
  EXPECT_EQ(connection.service.receive_bytes(6), "first\n");
  guard_->set_backend(settings_.name, std::nullopt);
  const std::uint64_t held_count = get_status().counters.held_count;
  connection.client.send_bytes("second\n");
  wait_for_counter(&GuardCounters::held_count, held_count + 1);
  EXPECT_FALSE(connection.service.has_input());
}

TEST_F(KernelBypass, leaves_screening_without_a_lease_in_force) {
  settings_.gate_policy = GatePolicy::Screen;
  start_bypassed_service();
  bypass_->set_deadline(get_current_time() + std::chrono::hours(1));
  close_gate();
  TestConnection connection = open_connection();
  expect_blocked(connection, "TRIGGER");
}

TEST_F(KernelBypass, loses_no_datagram_while_it_starts_and_ends) {
  use_udp();
  start_bypassed_service();
  TestSocket client = connect_client();
  const std::jthread writer([this](const std::stop_token& token) {
    for (bool is_on = true; !token.stop_requested(); is_on = !is_on)
      bypass_->set_deadline(is_on ? TimePoint::max() : TimePoint());
  });
  // The writer needs a core of its own for a change between the two hooks.
  int change_count = 0;
  bool was_queued = false;
  const TimePoint end_time = get_current_time() + std::chrono::seconds(1);
  for (int number = 0; change_count < 200 && get_current_time() < end_time; ++number) {
    const std::uint64_t packet_count = count_queued_packets();
    client.send_bytes(std::to_string(number));
    ASSERT_EQ(echo_datagram(), std::to_string(number));
    client.receive_datagram();
    const bool is_queued = count_queued_packets() > packet_count;
    change_count += std::exchange(was_queued, is_queued) != is_queued ? 1 : 0;
  }
  EXPECT_EQ(get_status().counters.backstop_drop_count, 0U);
}

}  // namespace
}  // namespace tocsin
