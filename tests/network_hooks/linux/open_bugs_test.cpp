// Expected failures for the open bugs of docs/known-issues.md. Each test fails once its bug is
// fixed.
#include <gtest/gtest-spi.h>

#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

void expect_broken_promise(bool is_kept) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

class KernelOpenBugs : public KernelFixture {
 protected:
  static bool has_empty_queue() { return read_queue_counter(QueueColumn::Length) == 0; }
};

TEST_F(KernelOpenBugs, held_input_survives_the_close_of_its_connection) {
  start_attached_service();
  TestConnection connection = open_connection();
  close_gate();
  send_held_input(connection.client);
  connection.client.close();
  connection.service.close();
  open_gate();
  run_until(has_empty_queue);
  expect_broken_promise(has_service_input());
}

TEST_F(KernelOpenBugs, held_datagram_survives_hold_timeout) {
  use_udp();
  settings_.hold_timeout = std::chrono::milliseconds(100);
  start_attached_service();
  close_gate();
  TestSocket client = connect_client();
  send_held_input(client);
  wait_for_counter(&GuardCounters::dropped_datagram_count);
  EXPECT_THAT(get_status().screening_warnings,
              testing::Contains(testing::HasSubstr("hold_timeout")));
  open_gate();
  client.send_bytes("new\n");
  expect_broken_promise(receive_datagram() == "held\n");
}

TEST_F(KernelOpenBugs, detachment_keeps_the_datagrams_of_a_paused_service) {
  use_udp();
  start_attached_service();
  const int buffer_bytes = 4096;
  setsockopt(service_socket_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(int));
  close_gate();
  TestSocket client = connect_client();
  constexpr int kCount = 100;
  for (int count = 0; count < kCount; ++count) send_held_input(client);
  hooks_->detach_service(kServiceId);
  int received_count = 0;
  for (; has_service_input(); ++received_count) receive_datagram();
  expect_broken_promise(received_count == kCount);
}

TEST_F(KernelOpenBugs, release_sends_no_syn_cookie_beside_many_earlier_handshakes) {
  start_attached_service();
  constexpr int kBacklog = 32;
  listen(service_socket_.get(), kBacklog);
  // No handshake ends.
  run_shell(
      "nft 'add table ip link; add chain ip link output { type filter hook output priority 0; };"
      "add rule ip link output tcp sport 7000 drop'");
  for (int count = 0; count < kBacklog - 2; ++count) connect_client();
  close_gate();
  for (int count = 0; count < 10; ++count) connect_client();
  wait_for_counter(&GuardCounters::held_count, 10);
  open_gate();
  run_until(has_empty_queue);
  // The first column is SyncookiesSent.
  const Bytes statistics = require_value(read_file("/proc/thread-self/net/netstat"));
  expect_broken_promise(split_words(split_words(statistics, "\n").at(1), " ").at(1) == "0");
}

TEST_F(KernelOpenBugs, block_awaits_the_slow_reply_to_a_second_request_in_one_binary_segment) {
  start_attached_service();
  add_exact_filter({"EXPLOIT\n"});
  guard_->set_screening_policy(settings_.name, {.is_checked = true});
  get_status();
  TestConnection connection = open_connection();
  connection.exchange_messages("\4fast\4slow", "\5first");
  connection.client.send_bytes("TRIGGER");
  wait_for_counter(&GuardCounters::blocked_count);
  expect_broken_promise(!wait_until(
      io_context_, [&] { return connection.client.has_input(); }, std::chrono::seconds(4)));
}

}  // namespace
}  // namespace tocsin
