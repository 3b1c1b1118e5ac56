// The limits of TransportLimits, at their defaults, under ten times the demand from peers that
// hold valid keys.

#include "platform/child_process.h"
#include "tests/limits/resource_cap.h"
#include "tests/transport/transport_fixture.h"

namespace tocsin {
namespace {

class LinkLimitTest : public TransportTest {
 protected:
  static constexpr std::size_t kFirstRawIndex = 5;
  // A buffer's capacity can be twice its content, and the raw peers share the process.
  static constexpr int kMaxGrowthMib = 2 * 64 + 32;

  // Starts host 0 with a link to the well-behaved host 1, which must survive the test.
  TestNode& start_fleet(std::size_t raw_peer_count) {
    raise_descriptor_limit();
    const std::vector<RosterHost> all_hosts = make_sample_hosts(kFirstRawIndex + raw_peer_count);
    hosts.insert(hosts.end(), all_hosts.begin() + kFirstRawIndex, all_hosts.end());
    TestNode& node = start_node(0);
    EXPECT_TRUE(dial_peer(start_node(1), 0) && wait_for_events(node, 1));
    return node;
  }

  void TearDown() override {
    EXPECT_TRUE(deliver_message(nodes.back(), 0, nodes.front()));
    EXPECT_THAT(nodes.back().events, testing::ElementsAre("connected 0"));
  }

  std::list<RawPeer> peers_;
};

TEST_F(LinkLimitTest, bounds_640_mib_of_incomplete_frames) {
  TestNode& node = start_fleet(320);
  Bytes frame;
  append_link_frame(frame, LinkFrameType::Message, Bytes(limits.max_message_bytes, 'x'));
  frame.pop_back();
  const ResourceCap cap(kMaxGrowthMib);
  for (std::size_t index = kFirstRawIndex; index < hosts.size(); ++index)
    peers_.emplace_back(connect_raw_peer(node, index)).send_plaintext(frame);
  EXPECT_TRUE(wait_for_warning(node, "max_total_buffered_bytes=67108864"));
}

TEST_F(LinkLimitTest, bounds_640_mib_for_peers_that_do_not_read) {
  TestNode& node = start_fleet(80);
  const Bytes message(kMebibyte - 1024, 'x');
  const ResourceCap cap(kMaxGrowthMib);
  for (HostIndex index = kFirstRawIndex; index < hosts.size(); ++index) {
    peers_.push_back(connect_raw_peer(node, index));
    ASSERT_TRUE(
        wait_until(io_context, [&] { return node.transport->send_message(index, message); }));
    for (int count = 1; count < 8; ++count)
      std::ignore = node.transport->send_message(index, message);
  }
  EXPECT_TRUE(wait_for_warning(node, "max_total_buffered_bytes=67108864"));
}

TEST_F(LinkLimitTest, keeps_no_buffer_after_320_links_have_each_carried_a_maximal_message) {
  TestNode& node = start_fleet(320);
  const Bytes message(limits.max_message_bytes, 'x');
  const ResourceCap cap(64);
  for (std::size_t index = kFirstRawIndex; index < hosts.size(); ++index) {
    peers_.emplace_back(connect_raw_peer(node, index)).send_frame(LinkFrameType::Message, message);
    ASSERT_TRUE(wait_until(io_context, [&] { return !node.messages.empty(); }));
    ASSERT_TRUE(std::exchange(node.messages, {}).at(0) == message);
  }
}

TEST_F(LinkLimitTest, refuses_a_message_of_20_mib_in_both_directions) {
  TestNode& node = start_fleet(2);
  const Bytes message(10 * limits.max_message_bytes, 'x');
  connect_raw_peer(node, kFirstRawIndex).send_frame(LinkFrameType::Message, message);
  EXPECT_TRUE(wait_for_warning(node, "max_message_bytes"));
  const RawPeer peer = connect_raw_peer(node, kFirstRawIndex + 1);
  EXPECT_FALSE(node.transport->send_message(kFirstRawIndex + 1, message));
}

TEST_F(LinkLimitTest, bounds_the_answers_to_80_mib_of_pings_that_are_never_read) {
  TestNode& node = start_fleet(1);
  Bytes pings;
  while (pings.size() < kMebibyte) append_link_frame(pings, LinkFrameType::Ping, "");
  RawPeer peer = connect_raw_peer(node, kFirstRawIndex);
  const ResourceCap cap(48);
  for (int count = 0; count < 80 && node.events.size() == 2; ++count) peer.send_plaintext(pings);
  EXPECT_TRUE(wait_for_warning(node, "max_queued_bytes"));
}

TEST_F(LinkLimitTest, keeps_1024_inbound_links) {
  TestNode& node = start_fleet(1500);
  const ResourceCap cap(96);
  for (std::size_t index = kFirstRawIndex; index < hosts.size(); ++index) {
    peers_.push_back(connect_raw_peer(node, index));
    if (index % 256 == 0) peers_.remove_if([](RawPeer& peer) { return !peer.receive_input(); });
  }
  EXPECT_EQ(node.transport->list_connected_peers().size(), 1024);
}

}  // namespace
}  // namespace tocsin
