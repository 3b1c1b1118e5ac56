#include "tests/transport/transport_fixture.h"

namespace tocsin {
namespace {

using testing::ElementsAre;

Bytes make_incomplete_frame(std::uint32_t declared_bytes, std::size_t sent_bytes) {
  Bytes frame;
  append_big_endian(frame, declared_bytes);
  return frame.append(sent_bytes, static_cast<char>(LinkFrameType::Message));
}

TEST_F(TransportTest, reports_truncated_frame_after_delivering_complete_ones) {
  TestNode& node = start_node(0);
  RawPeer peer = connect_raw_peer(node, 1);
  peer.send_frame(LinkFrameType::Message, "complete");
  peer.send_plaintext(make_incomplete_frame(100, 10));
  peer.close_socket();
  EXPECT_TRUE(wait_for_warning(node, "host host-1 at 127.0.0.1: truncated frame"));
  EXPECT_THAT(node.messages, ElementsAre("complete"));
}

TEST_F(TransportTest, rejects_oversized_frame_from_its_header) {
  TestNode& node = start_node(0);
  RawPeer peer = connect_raw_peer(node, 1);
  peer.send_plaintext(make_incomplete_frame(4'000'000'000, 0));
  EXPECT_TRUE(wait_for_warning(node, "4000000000 exceeds max_message_bytes"));
  EXPECT_TRUE(peer.wait_for_close());
}

TEST_F(TransportTest, closes_link_that_trickles_a_frame) {
  limits.frame_timeout = std::chrono::milliseconds(50);
  limits.min_bytes_per_second = 100'000'000;
  TestNode& node = start_node(0);
  RawPeer peer = connect_raw_peer(node, 1);
  peer.send_plaintext(make_incomplete_frame(1'000'000, 1));
  EXPECT_TRUE(wait_until(io_context, [&] {
    peer.send_plaintext("x");
    io_context.restart();
    return node.events.size() == 2;
  }));
  EXPECT_TRUE(wait_for_warning(node, "frame_timeout=50ms"));
}

TEST_F(TransportTest, closes_link_that_stalls_inside_tls_record_but_not_idle_link) {
  limits.frame_timeout = std::chrono::milliseconds(20);
  TestNode& node = start_node(0);
  const RawPeer idle_peer = connect_raw_peer(node, 2);
  RawPeer peer = connect_raw_peer(node, 1);
  peer.send_ciphertext(peer.encrypt_bytes("record").substr(0, 8));
  EXPECT_TRUE(wait_for_warning(node, "slow frame"));
  EXPECT_THAT(node.transport->list_connected_peers(), ElementsAre(2));
}

TEST_F(TransportTest, rejects_message_before_hello) {
  TestNode& node = start_node(0);
  RawPeer peer(io_context, node);
  peer.complete_tls_handshake(1);
  peer.send_frame(LinkFrameType::Message, "early");
  EXPECT_TRUE(wait_for_warning(node, "frame_type=2 is not expected"));
  EXPECT_THAT(node.messages, ElementsAre());
}

TEST_F(TransportTest, closes_silent_connection_after_handshake_timeout) {
  limits.handshake_timeout = std::chrono::milliseconds(20);
  TestNode& node = start_node(0);
  EXPECT_TRUE(RawPeer(io_context, node).wait_for_close());
  EXPECT_TRUE(wait_for_warning(node, "handshake_timeout=20ms"));
}

TEST_F(TransportTest, admits_peer_while_another_address_fills_handshake_slots) {
  limits.max_inbound_handshake_count = 4;
  TestNode& node = start_node(0);
  TestNode& dialler = start_moved_node(1);
  dialler.transport->connect_peer(0);
  std::list<RawPeer> silent_peers;
  for (int index = 0; index < 40; ++index) {
    silent_peers.emplace_back(io_context, node);
  }
  EXPECT_TRUE(silent_peers.front().wait_for_close());
  ASSERT_TRUE(wait_for_events(dialler, 1));
  EXPECT_THAT(dialler.events, ElementsAre("connected 0"));
}

TEST_F(TransportTest, keeps_oldest_and_newest_links_at_inbound_limit) {
  limits.max_inbound_link_count = 2;
  TestNode& node = start_node(0);
  for (HostIndex index = 1; index <= 4; ++index) {
    ASSERT_TRUE(dial_peer(start_node(index), 0));
  }
  ASSERT_TRUE(wait_for_events(node, 6));
  EXPECT_THAT(node.transport->list_connected_peers(), testing::UnorderedElementsAre(1, 4));
}

TEST_F(TransportTest, closes_link_of_peer_that_does_not_read) {
  TestNode& node = start_node(0);
  const RawPeer peer = connect_raw_peer(node, 1);
  const Bytes message(100'000, 'x');
  EXPECT_TRUE(wait_until(io_context, [&] { return !node.transport->send_message(1, message); }));
  EXPECT_TRUE(wait_for_warning(node, "exceeds max_queued_bytes"));
  EXPECT_THAT(node.events, ElementsAre("connected 1", "disconnected 1"));
}

TEST_F(TransportTest, closes_largest_link_when_total_buffers_exceed_limit) {
  limits.max_total_buffered_bytes = 10'000;
  TestNode& node = start_node(0);
  RawPeer large_peer = connect_raw_peer(node, 1);
  RawPeer small_peer = connect_raw_peer(node, 2);
  large_peer.send_plaintext(make_incomplete_frame(1'000'000, 9000));
  small_peer.send_plaintext(make_incomplete_frame(1'000'000, 2000));
  EXPECT_TRUE(wait_for_warning(node, "max_total_buffered_bytes=10000"));
  EXPECT_THAT(node.transport->list_connected_peers(), ElementsAre(2));
}

}  // namespace
}  // namespace tocsin
