#include <asio/ip/udp.hpp>

#include "tests/transport/transport_fixture.h"

namespace tocsin {
namespace {

using asio::ip::udp;
using Datagrams = std::vector<std::pair<std::optional<HostIndex>, Bytes>>;

class DatagramTest : public TransportTest {
 public:
  [[nodiscard]] bool wait_for_datagrams(const TestNode& node, std::size_t count) {
    return wait_until(io_context, [&] { return node.datagrams.size() >= count; });
  }

  [[nodiscard]] udp::endpoint get_address(std::size_t index) const {
    return {asio::ip::address_v4::loopback(), hosts[index].address.port};
  }

  // The UDP payload that `sender` sends to host 1, which must not be running.
  Bytes capture_datagram(TestNode& sender, ByteView payload) {
    udp_reservations.erase(hosts[1].address.port);
    udp::socket socket(io_context, get_address(1));
    sender.transport->send_datagram(1, payload, DatagramSecurity::Sealed);
    Bytes datagram(2048, '\0');
    datagram.resize(socket.receive(asio::buffer(datagram)));
    return datagram;
  }

  udp::socket raw_socket{io_context, udp::v4()};
};

TEST_F(DatagramTest, delivers_both_kinds_without_a_link) {
  TestNode& sender = start_node(0);
  const TestNode& receiver = start_node(1);
  const Bytes largest_payload(kMaxDatagramBytes, 'x');
  sender.transport->send_datagram(1, "plain", DatagramSecurity::Plain);
  sender.transport->send_datagram(1, largest_payload, DatagramSecurity::Sealed);
  ASSERT_TRUE(wait_for_datagrams(receiver, 2));
  EXPECT_EQ(receiver.datagrams, (Datagrams{{std::nullopt, "plain"}, {0, largest_payload}}));
  EXPECT_EQ(receiver.transport->get_status().handshake_count, 0);
}

TEST_F(DatagramTest, encrypts_with_a_fresh_nonce_and_the_stated_overhead) {
  constexpr std::size_t kUdpAndIpHeaderBytes = 28;
  TestNode& sender = start_node(0);
  const Bytes datagram = capture_datagram(sender, "secret");
  EXPECT_EQ(datagram.find("secret"), Bytes::npos);
  EXPECT_NE(datagram, capture_datagram(sender, "secret"));
  EXPECT_EQ(datagram.size() + kUdpAndIpHeaderBytes,
            6 + get_datagram_overhead_bytes(DatagramSecurity::Sealed));
}

TEST_F(DatagramTest, rejects_every_modified_or_truncated_datagram) {
  const Bytes datagram = capture_datagram(start_node(0), "payload");
  const TestNode& receiver = start_node(1);
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    Bytes modified = datagram;
    modified[index] ^= 0x10;
    raw_socket.send_to(asio::buffer(modified), get_address(1));
    raw_socket.send_to(asio::buffer(datagram, index), get_address(1));
  }
  raw_socket.send_to(asio::buffer(datagram), get_address(1));
  ASSERT_TRUE(wait_for_datagrams(receiver, 1));
  EXPECT_EQ(receiver.datagrams, (Datagrams{{0, "payload"}}));
  EXPECT_EQ(receiver.transport->get_status().datagrams.rejected_count, 2 * datagram.size());
  EXPECT_EQ(raw_socket.available(), 0);
}

TEST_F(DatagramTest, accepts_reordered_datagrams_once) {
  TestNode& sender = start_node(0);
  const Bytes first = capture_datagram(sender, "first");
  const Bytes second = capture_datagram(sender, "second");
  const Bytes third = capture_datagram(sender, "third");
  const TestNode& receiver = start_node(1);
  for (const Bytes& datagram : {second, first, second, first, third})
    raw_socket.send_to(asio::buffer(datagram), get_address(1));
  ASSERT_TRUE(wait_for_datagrams(receiver, 3));
  EXPECT_EQ(receiver.datagrams, (Datagrams{{0, "second"}, {0, "first"}, {0, "third"}}));
}

TEST_F(DatagramTest, delivers_a_newer_roster_to_a_host_that_lacks_the_senders_key) {
  TestNode& sender = start_node(3);
  TestNode& receiver = start_node(0);
  receiver.transport->set_roster(make_sample_roster({hosts[0], hosts[1]}));
  std::vector<RosterHost> new_hosts = make_sample_hosts(700);
  std::ranges::copy(hosts, new_hosts.begin());
  const auto roster = make_sample_roster(new_hosts, 2);
  sender.transport->set_roster(roster);
  sender.transport->send_roster_offer(0);
  ASSERT_TRUE(wait_until(io_context, [&] { return !receiver.rosters.empty(); }));
  EXPECT_EQ(receiver.rosters, std::vector{roster->get_encoding()});
}

TEST_F(DatagramTest, reaches_a_host_that_has_returned_to_its_roster_address) {
  TestNode& sender = start_node(0);
  TestNode& moved_node = start_moved_node(1);
  ASSERT_TRUE(dial_peer(moved_node, 0));
  ASSERT_TRUE(wait_for_events(sender, 1));
  moved_node.transport.reset();
  const TestNode& receiver = start_node(1);
  sender.transport->send_datagram(1, "payload", DatagramSecurity::Sealed);
  EXPECT_TRUE(wait_for_datagrams(receiver, 1));
}

TEST_F(DatagramTest, warns_of_another_roster_with_the_same_version) {
  TestNode& first = start_node(0);
  TestNode& second = start_node(1);
  second.transport->set_roster(make_sample_roster({hosts[0], hosts[1]}));
  ASSERT_TRUE(dial_peer(first, 1));
  EXPECT_TRUE(wait_for_warning(first, "another roster with the same roster_version=1"));
}

TEST_F(DatagramTest, rejects_a_datagram_that_was_sealed_for_another_host) {
  TestNode& sender = start_node(0);
  const TestNode& bystander = start_node(2);
  const Bytes datagram = capture_datagram(sender, "payload");
  raw_socket.send_to(asio::buffer(datagram), get_address(0));
  raw_socket.send_to(asio::buffer(datagram), get_address(2));
  EXPECT_TRUE(wait_until(io_context, [&] {
    return sender.transport->get_status().datagrams.rejected_count == 1 &&
           bystander.transport->get_status().datagrams.rejected_count == 1;
  }));
}

TEST_F(DatagramTest, sends_to_a_new_address_and_still_to_the_listed_one) {
  TestNode& moved_node = start_moved_node(0);
  const TestNode& listed_node = start_node(0);
  TestNode& sender = start_node(1);
  moved_node.transport->send_datagram(1, "request", DatagramSecurity::Sealed);
  ASSERT_TRUE(wait_for_datagrams(sender, 1));
  sender.transport->send_datagram(0, "later", DatagramSecurity::Plain);
  EXPECT_TRUE(wait_for_datagrams(moved_node, 1));
  EXPECT_TRUE(wait_for_datagrams(listed_node, 1));
}

TEST_F(DatagramTest, limits_replies_to_a_host_of_the_site_only_in_another_sites_network) {
  for (RosterHost& host : hosts) host.site = "north";
  hosts[4].site = "south";
  hosts[4].address.address = "127.9.0.1";
  TestNode& sender = start_node(1);
  const auto count_sent_bytes = [&](HostIndex peer, const std::string& address) {
    const std::size_t datagram_count = sender.datagrams.size();
    start_node_at(peer, {address, 0}).transport->send_datagram(1, "x", DatagramSecurity::Sealed);
    EXPECT_TRUE(wait_for_datagrams(sender, datagram_count + 1));
    const std::uint64_t initial_bytes = sender.transport->get_status().datagrams.sent_bytes;
    for (int count = 0; count < 1000; ++count) {
      sender.transport->send_datagram(peer, Bytes(999, 'x'), DatagramSecurity::Plain);
    }
    return sender.transport->get_status().datagrams.sent_bytes - initial_bytes;
  };
  // The roster address gets 1 MB in both cases.
  EXPECT_EQ(count_sent_bytes(0, "127.0.0.2"), 2'000'000);
  EXPECT_LT(count_sent_bytes(2, "127.9.0.2"), 1'250'000);
}

TEST_F(DatagramTest, follows_a_roster_that_removes_a_host) {
  TestNode& removed_node = start_node(0);
  TestNode& kept_node = start_node(1);
  TestNode& receiver = start_node(2);
  for (const std::size_t expected_count : {2, 3}) {
    removed_node.transport->send_datagram(2, "removed", DatagramSecurity::Sealed);
    kept_node.transport->send_datagram(2, "kept", DatagramSecurity::Sealed);
    ASSERT_TRUE(wait_for_datagrams(receiver, expected_count));
    receiver.transport->set_roster(make_sample_roster({hosts.begin() + 1, hosts.end()}));
  }
  EXPECT_EQ(receiver.datagrams, (Datagrams{{0, "removed"}, {1, "kept"}, {0, "kept"}}));
}

TEST_F(DatagramTest, marks_every_socket_with_the_dscp) {
  TOCSIN_SKIP_ON_WINDOWS("a QoS policy decides the marking");
  limits.dscp = 46;
  TestNode& node = start_node(0);
  start_node(1);
  ASSERT_TRUE(dial_peer(node, 1));
  int marked_socket_count = 0;
  for (int descriptor = 0; descriptor < 256; ++descriptor) {
    int type_of_service = 0;
    socklen_t size = sizeof(type_of_service);
    getsockopt(descriptor, IPPROTO_IP, IP_TOS, reinterpret_cast<char*>(&type_of_service), &size);
    if (type_of_service >> 2 == 46) ++marked_socket_count;
  }
  // Each host has a listener, a UDP socket and one end of the link.
  EXPECT_EQ(marked_socket_count, 6);
}

}  // namespace
}  // namespace tocsin
