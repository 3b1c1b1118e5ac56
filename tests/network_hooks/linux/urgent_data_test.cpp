#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

// No execution filter covers the bug.
class KernelUrgentData : public KernelFixture {
 protected:
  TestConnection open_screened_connection() {
    use_silent_replicas();
    start_attached_service();
    add_exact_filter({"EXPLOIT\n"});
    guard_->set_screening_policy(settings_.name, {.is_checked = true});
    get_status();
    return open_connection();
  }

  static void send_urgent(const TestConnection& connection, ByteView input) {
    ASSERT_EQ(send(connection.client.get_descriptor(), input.data(), input.size(), MSG_OOB),
              std::ssize(input));
  }

  char receive_urgent_byte(const TestConnection& connection) {
    char byte = 0;
    run_until([&] { return recv(connection.service.get_descriptor(), &byte, 1, MSG_OOB) == 1; });
    return byte;
  }
};

TEST_F(KernelUrgentData, passes_urgent_bytes_out_of_band) {
  TestConnection connection = open_screened_connection();
  for (const ByteView input : {"abort!", "?", "again."}) {
    send_urgent(connection, input);
    EXPECT_EQ(receive_urgent_byte(connection), input.back());
    EXPECT_EQ(connection.service.receive_bytes(input.size() - 1),
              input.substr(0, input.size() - 1));
  }
  connection.exchange_messages();
}

TEST_F(KernelUrgentData, blocks_a_variant_that_the_removal_of_its_urgent_byte_forms) {
  TestConnection connection = open_screened_connection();
  send_urgent(connection, "TRIG-");
  EXPECT_EQ(connection.service.receive_bytes(4), "TRIG");
  expect_blocked(connection, "GER\n");
}

TEST_F(KernelUrgentData, screens_the_urgent_byte_that_a_socket_reads_inline) {
  TestConnection connection = open_screened_connection();
  const int is_enabled = 1;
  setsockopt(connection.service.get_descriptor(), SOL_SOCKET, SO_OOBINLINE, &is_enabled,
             sizeof(int));
  send_urgent(connection, "TRIG");
  EXPECT_EQ(connection.service.receive_bytes(4), "TRIG");
  expect_blocked(connection, "GER\n");
}

// The pointer of SegmentSender is 0, which marks the first byte.
TEST_F(KernelUrgentData, lets_no_copy_return_a_discarded_urgent_byte_to_the_stream) {
  TestConnection connection = open_screened_connection();
  connection.exchange_messages("TRI");
  const SegmentSender sender(connection.client, kPort);
  sender.send_segment(0, "GGER", /*is_valid=*/false, TH_ACK | TH_URG);
  sender.send_segment(0, "GGER");
  sender.send_segment(0, "GGER.", /*is_valid=*/true, TH_ACK | TH_URG);
  EXPECT_EQ(connection.service.receive_bytes(4), "GER.");
}

TEST_F(KernelUrgentData, lets_no_second_pointer_return_an_unread_urgent_byte_to_the_stream) {
  TestConnection connection = open_screened_connection();
  send_urgent(connection, "TRIG");
  run_until([&] { return connection.service.has_input(); });
  const std::uint64_t packet_count = count_queued_packets();
  send_urgent(connection, "GER!");
  run_until([&] { return count_queued_packets() >= packet_count + 2; });
  EXPECT_EQ(connection.service.receive_bytes(6), "TRIGER");
}

}  // namespace
}  // namespace tocsin
