#include "tests/transport/transport_fixture.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(TransportTest, delivers_messages_in_order_up_to_size_limit) {
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  EXPECT_FALSE(sender.transport->send_message(1, "not connected"));
  ASSERT_TRUE(dial_peer(sender, 1));
  const std::vector<Bytes> messages = {"first", "", Bytes(limits.max_message_bytes, 'x'), "last"};
  for (const Bytes& message : messages) {
    ASSERT_TRUE(sender.transport->send_message(1, message));
  }
  EXPECT_GT(sender.transport->get_queued_bytes(1), limits.max_message_bytes);
  ASSERT_TRUE(wait_until(io_context, [&] { return receiver.messages == messages; }));
  EXPECT_EQ(sender.transport->get_queued_bytes(1), 0);
  EXPECT_TRUE(deliver_message(receiver, 0, sender));
  EXPECT_EQ(sender.warnings + receiver.warnings, "");
}

TEST_F(TransportTest, flushes_and_reports_nothing_locally_on_disconnect) {
  TestNode& closer = start_node(0);
  TestNode& observer = start_node(1);
  ASSERT_TRUE(dial_peer(closer, 1));
  closer.transport->send_message(1, "final");
  closer.transport->disconnect_peer(1);
  ASSERT_TRUE(wait_for_events(observer, 2));
  EXPECT_THAT(observer.messages, ElementsAre("final"));
  EXPECT_THAT(closer.events, ElementsAre("connected 1"));
}

TEST_F(TransportTest, keeps_one_link_for_simultaneous_dials_at_every_offset) {
  const std::array<TestNode*, 2> pair = {&start_node(0), &start_node(1)};
  const auto count_links = [&] {
    return pair[0]->transport->get_status().link_count +
           pair[1]->transport->get_status().link_count;
  };
  for (unsigned trial = 0; trial < 32; ++trial) {
    const HostIndex first_index = trial % 2;
    pair.at(first_index)->transport->connect_peer(1 - first_index);
    io_context.restart();
    for (unsigned step = 0; step < trial / 2; ++step) {
      io_context.poll_one();
    }
    pair.at(1 - first_index)->transport->connect_peer(first_index);
    ASSERT_TRUE(wait_until(io_context, [&] { return count_links() == 2; }));
    for (const HostIndex index : {0, 1}) {
      ASSERT_TRUE(deliver_message(*pair.at(index), 1 - index, *pair.at(1 - index)));
      EXPECT_THAT(pair.at(index)->events,
                  testing::Contains(testing::StartsWith("connected")).Times(trial + 1));
    }
    pair[0]->transport->disconnect_peer(1);
    ASSERT_TRUE(wait_until(io_context, [&] { return count_links() == 0; }));
  }
  EXPECT_EQ(pair[0]->warnings + pair[1]->warnings, "");
}

TEST_F(TransportTest, orders_connections_of_one_incarnation_by_hello_sequence) {
  TestNode& node = start_node(0);
  RawPeer current_link = connect_raw_peer(node, 1, 5);
  RawPeer delayed_link(io_context, node);
  delayed_link.complete_tls_handshake(1);
  delayed_link.send_hello({.incarnation = 1, .sequence = 4});
  EXPECT_TRUE(delayed_link.wait_for_close());
  EXPECT_THAT(node.events, ElementsAre("connected 1"));

  const RawPeer newer_link = connect_raw_peer(node, 1, 6);
  EXPECT_TRUE(current_link.wait_for_close());
  EXPECT_THAT(node.events, ElementsAre("connected 1", "disconnected 1", "connected 1"));
}

TEST_F(TransportTest, replaces_stale_link_of_restarted_peer_without_probe) {
  TestNode& node = start_node(0);
  const RawPeer stale_link = connect_raw_peer(node, 1, 100);
  TestNode& restarted_node = start_node(1);
  ASSERT_TRUE(dial_peer(restarted_node, 0));
  EXPECT_EQ(node.last_reason, "replaced by a newer connection");
  EXPECT_TRUE(deliver_message(node, 1, restarted_node));
}

TEST_F(TransportTest, accepts_and_redials_known_key_at_new_address) {
  limits.clone_probe_timeout = std::chrono::milliseconds(20);
  TestNode& node = start_node(0);
  const RawPeer stale_link = connect_raw_peer(node, 1);
  TestNode& moved_node = start_moved_node(1);
  ASSERT_TRUE(dial_peer(moved_node, 0));
  EXPECT_TRUE(wait_for_warning(node, "host host-1 connected from address=127.0.0.2:"));

  node.transport->disconnect_peer(1);
  EXPECT_FALSE(dial_peer(node, 1));
  ASSERT_TRUE(dial_peer(node, 1));
  EXPECT_TRUE(deliver_message(node, 1, moved_node));
}

TEST_F(TransportTest, refuses_cloned_key_without_reconnection_loop) {
  TestNode& node = start_node(0);
  TestNode& original = start_node(1);
  TestNode& clone = start_moved_node(1);
  ASSERT_TRUE(dial_peer(original, 0));
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_FALSE(dial_peer(clone, 0));
  }
  EXPECT_TRUE(wait_for_warning(node, "cloned key: live agents at " + to_string(hosts[1].address)));
  EXPECT_TRUE(wait_for_warning(clone, "another live agent uses this host's key"));
  EXPECT_TRUE(clone.transport->get_status().is_key_cloned);
  EXPECT_EQ(node.transport->get_status().handshake_count, 2);
  EXPECT_THAT(node.events, ElementsAre("connected 1"));
  EXPECT_TRUE(deliver_message(node, 1, original));
}

TEST_F(TransportTest, minority_of_peers_causes_no_warning_of_a_cloned_key) {
  TestNode& node = start_node(1);
  start_node(2);
  ASSERT_TRUE(dial_peer(node, 2));
  for (const std::size_t index : {3, 4}) {
    RawPeer peer = connect_raw_peer(node, index);
    const std::size_t event_count = node.events.size();
    peer.send_frame(LinkFrameType::KeyInUse, {});
    ASSERT_TRUE(wait_for_events(node, event_count + 1));
  }
  const TransportStatus status = node.transport->get_status();
  EXPECT_FALSE(status.is_key_cloned);
  EXPECT_THAT(status.recent_warnings, ElementsAre());
}

TEST_F(TransportTest, prefers_roster_address_when_clone_connected_first) {
  TestNode& clone = start_moved_node(1);
  TestNode& node = start_node(0);
  ASSERT_TRUE(dial_peer(clone, 0));
  TestNode& original = start_node(1);
  ASSERT_TRUE(dial_peer(original, 0));
  ASSERT_TRUE(wait_for_events(clone, 2));
  EXPECT_THAT(clone.last_reason, HasSubstr("another agent with this host's key"));
  clone.transport->set_roster(make_sample_roster(hosts));  // Repeats the probe at once.
  EXPECT_TRUE(wait_for_warning(clone, "cloned key"));
  EXPECT_FALSE(original.transport->get_status().is_key_cloned);
  EXPECT_TRUE(deliver_message(node, 1, original));
}

TEST_F(TransportTest, disconnects_removed_key_and_renumbers_other_links) {
  TestNode& node = start_node(0);
  TestNode& removed_node = start_node(1);
  TestNode& kept_node = start_node(2);
  ASSERT_TRUE(dial_peer(node, 1));
  ASSERT_TRUE(dial_peer(node, 2));
  node.transport->set_roster(make_sample_roster({hosts[2], hosts[0]}, 2));
  EXPECT_THAT(node.transport->list_connected_peers(), ElementsAre(0));
  EXPECT_TRUE(deliver_message(node, 0, kept_node));

  ASSERT_TRUE(wait_for_events(removed_node, 2));
  EXPECT_FALSE(dial_peer(removed_node, 0));
  EXPECT_THAT(removed_node.last_reason, HasSubstr("the peer rejected this host's key"));
  EXPECT_TRUE(
      wait_for_warning(node, hosts[1].public_key.to_string() + " is not in roster version=2"));
}

TEST_F(TransportTest, refuses_another_roster_key_at_dialled_address) {
  TestNode& node = start_node(0);
  const TestNode& other_node = start_node_at(2, hosts[1].address);
  EXPECT_FALSE(dial_peer(node, 1));
  EXPECT_THAT(node.last_reason, HasSubstr("the key of host host-2"));
  EXPECT_THAT(other_node.events, ElementsAre());
}

TEST_F(TransportTest, calls_no_handler_after_destruction) {
  TestNode& node = start_node(0);
  RawPeer peer = connect_raw_peer(node, 1);
  peer.send_frame(LinkFrameType::Message, "late");
  node.transport->connect_peer(2);
  node.transport.reset();
  io_context.restart();
  io_context.run();
  EXPECT_THAT(node.events, ElementsAre("connected 1"));
  EXPECT_THAT(node.messages, ElementsAre());
}

}  // namespace
}  // namespace tocsin
