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
