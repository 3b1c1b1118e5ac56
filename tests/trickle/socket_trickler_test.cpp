#include "drill/trickle/socket_trickler.h"

#include "platform/clock.h"
#include "sim/hostile/behaviour.h"
#include "tests/transport/transport_fixture.h"

namespace tocsin::drill {
namespace {

TEST_F(TransportTest, trickled_frame_arrives_intact_one_byte_at_a_time) {
  SocketTrickler trickler(io_context);
  trickler.start_trickling();
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  ASSERT_TRUE(dial_peer(sender, 1));
  ASSERT_TRUE(deliver_message(sender, 1, receiver));

  const std::uint64_t initial_byte_count = receiver.transport->get_status().received_bytes;
  const auto count_received_bytes = [&] {
    return receiver.transport->get_status().received_bytes - initial_byte_count;
  };
  const TimePoint send_time = get_current_time();
  ASSERT_TRUE(sender.transport->send_message(1, "x"));
  // Each call runs one handler, so the receiver reads between two of the sender's writes.
  while (count_received_bytes() == 0) io_context.run_one();
  EXPECT_EQ(receiver.messages.size(), 1);
  ASSERT_TRUE(wait_until(io_context, [&] { return receiver.messages.back() == "x"; }));
  EXPECT_GE(get_current_time() - send_time,
            hostile::kTrickleByteInterval * (count_received_bytes() - 1));
}

}  // namespace
}  // namespace tocsin::drill
