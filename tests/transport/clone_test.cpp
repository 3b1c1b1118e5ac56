#include <random>

#include "tests/transport/transport_fixture.h"
#include "transport/clone_probe.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr const char* kWarning = "another live agent uses this host's key";

class CloneTest : public TransportTest {
 public:
  void send_to_peer(TestNode& sender, TestNode& peer) {
    const std::size_t datagram_count = peer.datagrams.size();
    sender.transport->send_datagram(0, "request", DatagramSecurity::Sealed);
    ASSERT_TRUE(wait_until(io_context, [&] { return peer.datagrams.size() > datagram_count; }));
  }

  [[nodiscard]] DatagramCipher make_cipher(std::size_t key_index) const {
    return require_value(
        DatagramCipher::create(make_sample_key(key_index), make_sample_roster(hosts)));
  }
};

TEST_F(CloneTest, both_agents_report_a_clone_without_any_peer) {
  TestNode& original = start_node(1);
  TestNode& clone = start_moved_node(1);
  EXPECT_TRUE(wait_for_warning(clone, kWarning));
  EXPECT_TRUE(wait_for_warning(original, "only this one has the roster's address"));
  EXPECT_TRUE(clone.transport->get_status().is_key_cloned);
  EXPECT_FALSE(original.transport->get_status().is_key_cloned);
}

TEST_F(CloneTest, peer_without_links_reveals_clones_that_both_lack_the_roster_address) {
  TestNode& peer = start_node(0);
  const std::array clones{&start_moved_node(1), &start_node_at(1, {"127.0.0.3", 0})};
  for (const std::size_t index : {0, 1, 0}) send_to_peer(*clones.at(index), peer);
  for (const TestNode* clone : clones) {
    EXPECT_TRUE(wait_for_warning(*clone, kWarning));
    EXPECT_TRUE(clone->transport->get_status().is_key_cloned);
  }
}

TEST_F(CloneTest, restarts_at_changing_addresses_cause_no_warning) {
  TestNode& peer = start_node(0);
  for (const char* address : {"127.0.0.2", "127.0.0.3"}) {
    TestNode& node = start_node_at(1, {address, 0});
    send_to_peer(node, peer);
    node.transport.reset();
  }
  TestNode& node = start_node(1);
  send_to_peer(node, peer);
  // The peer's invitation has arrived by the time that a later datagram does.
  peer.transport->send_datagram(1, "reply", DatagramSecurity::Sealed);
  ASSERT_TRUE(wait_until(io_context, [&] { return !node.datagrams.empty(); }));
  send_to_peer(node, peer);
  EXPECT_EQ(node.warnings + peer.warnings, "");
}

// The attacker delivers any earlier message of any earlier process, at any time.
TEST_F(CloneTest, replayed_modified_and_foreign_messages_prove_nothing) {
  const DatagramCipher cipher = make_cipher(1);
  const DatagramCipher hostile_cipher = make_cipher(2);
  std::mt19937_64 random(1);
  std::vector<Bytes> messages;
  TimePoint time;
  for (int process_index = 0; process_index < 50; ++process_index) {
    CloneProbe probe(cipher);
    for (int step = 0; step < 200; ++step, time += random() % 1000 * 1ms) {
      if (step % 10 == 0) messages.push_back(probe.make_probe(true, time));
      const std::size_t age = random() % std::min<std::size_t>(messages.size(), 12);
      Bytes message = messages[messages.size() - 1 - age];
      EXPECT_FALSE(CloneProbe(hostile_cipher).handle_message(message, false, time).is_authentic);
      const auto outcome = probe.handle_message(message, true, time);
      if (!outcome.reply.empty()) messages.push_back(outcome.reply);
      ASSERT_FALSE(probe.find_clone(time));
      message[random() % message.size()] ^= 1;
      EXPECT_FALSE(probe.handle_message(message, true, time).is_authentic);
    }
  }
}

TEST_F(CloneTest, report_ends_a_minute_after_the_last_proof) {
  const DatagramCipher cipher = make_cipher(1);
  CloneProbe first(cipher);
  CloneProbe second(cipher);
  const TimePoint time;
  const Bytes answer = second.handle_message(first.make_probe(false, time), true, time).reply;
  EXPECT_TRUE(first.handle_message(answer, false, time).is_proof);
  EXPECT_TRUE(first.find_clone(time + 59s));
  EXPECT_FALSE(first.find_clone(time + 60s));
}

TEST_F(CloneTest, wildcard_listener_sends_from_its_roster_address) {
  hosts[0].address.address = "127.0.0.7";
  TestNode& sender = start_node_at(0, {"0.0.0.0", hosts[0].address.port});
  sender.transport->send_datagram(1, "payload", DatagramSecurity::Plain);
  std::array<char, 64> buffer{};
  asio::ip::udp::endpoint source;
  udp_reservations.at(hosts[1].address.port).receive_from(asio::buffer(buffer), source);
#ifndef _WIN32  // Under Wine, the source address in WSASendMsg has no effect.
  EXPECT_EQ(source.address().to_string(), "127.0.0.7");
#endif

  TestNode& receiver = start_node(2);
  ASSERT_TRUE(dial_peer(sender, 2));
  ASSERT_TRUE(deliver_message(sender, 2, receiver));
  EXPECT_EQ(receiver.warnings, "");
}

}  // namespace
}  // namespace tocsin
