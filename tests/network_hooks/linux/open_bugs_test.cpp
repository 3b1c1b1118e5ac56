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
  void start_screened_service(bool is_covered) {
    start_attached_service();
    add_exact_filter({"EXPLOIT\n"});
    guard_->set_screening_policy(settings_.name, {.is_covered = is_covered, .is_checked = true});
    get_status();
  }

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

TEST_F(KernelOpenBugs, urgent_segment_passes_without_an_execution_filter) {
  start_screened_service(/*is_covered=*/false);
  TestConnection connection = open_connection();
  ASSERT_EQ(send(connection.client.get_descriptor(), "abort!", 6, MSG_OOB), 6);
  run_until([&] { return count_queued_packets() >= 2 || connection.service.has_input(); });
  expect_broken_promise(connection.service.has_input());
}

TEST_F(KernelOpenBugs, variant_with_an_urgent_byte_is_blocked) {
  start_screened_service(/*is_covered=*/true);
  TestConnection connection = open_connection();
  ASSERT_EQ(send(connection.client.get_descriptor(), "TRIG-", 5, MSG_OOB), 5);
  EXPECT_EQ(connection.service.receive_bytes(4), "TRIG");
  connection.client.send_bytes("GER\n");
  expect_broken_promise(connection.service.receive_bytes(4) != "GER\n");
}

TEST_F(KernelOpenBugs, block_awaits_the_slow_reply_to_a_second_pipelined_request) {
  settings_.framing = Framing::Line;
  start_screened_service(/*is_covered=*/true);
  TestConnection connection = open_connection();
  connection.client.send_bytes("fast\nslow\n");
  EXPECT_EQ(connection.service.receive_bytes(10), "fast\nslow\n");
  connection.service.send_bytes("first\n");
  EXPECT_EQ(connection.client.receive_bytes(6), "first\n");
  connection.client.send_bytes("TRIGGER\n");
  wait_for_counter(&GuardCounters::blocked_count);
  expect_broken_promise(!wait_until(
      io_context_, [&] { return connection.client.has_input(); }, std::chrono::seconds(4)));
}

}  // namespace
}  // namespace tocsin
