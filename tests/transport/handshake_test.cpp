// Resumption, and the limit on handshakes.
#include "tests/transport/transport_fixture.h"
#include "transport/handshake_limiter.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

class ResumptionTest : public TransportTest {
 public:
  void SetUp() override {
    ASSERT_TRUE(dial_peer(first, 1));
    ASSERT_TRUE(close_link(2));
  }

  [[nodiscard]] bool close_link(std::size_t second_event_count) {
    first.transport->disconnect_peer(1);
    return wait_for_events(second, second_event_count);
  }

  [[nodiscard]] std::uint64_t count_resumptions() const {
    return first.transport->get_status().resumed_handshake_count;
  }

  TestNode& first = start_node(0);
  TestNode& second = start_node(1);
};

TEST_F(ResumptionTest, resumes_in_both_directions) {
  EXPECT_EQ(count_resumptions(), 0);
  ASSERT_TRUE(dial_peer(first, 1));
  ASSERT_TRUE(close_link(4));
  ASSERT_TRUE(dial_peer(second, 0));
  EXPECT_EQ(count_resumptions(), 2);
  EXPECT_TRUE(deliver_message(first, 1, second));
}

TEST_F(ResumptionTest, uses_signatures_again_after_the_peer_restarts) {
  second.transport.reset();
  TestNode& restarted = start_node(1);
  ASSERT_TRUE(dial_peer(first, 1));
  EXPECT_EQ(count_resumptions(), 0);
  EXPECT_TRUE(deliver_message(first, 1, restarted));
}

TEST_F(ResumptionTest, refuses_a_key_that_the_roster_no_longer_lists) {
  first.transport->set_roster(make_sample_roster({hosts[0], hosts[2]}, 2));
  EXPECT_FALSE(dial_peer(second, 0));
  EXPECT_TRUE(wait_for_warning(first, "is not in roster version=2"));
}

// Returns the key that the client authenticates.
PublicKey run_handshake(const TlsContext& client_context, const TlsContext& server_context,
                        const PublicKey& expected_key) {
  const auto accept_key = [](const PublicKey&) { return Result<>(); };
  const std::array sessions{
      require_value(TlsSession::create(client_context, TlsRole::Client, accept_key, expected_key)),
      require_value(TlsSession::create(server_context, TlsRole::Server, accept_key))};
  std::array<char, TlsSession::kMaxRecordBytes> buffer{};
  for (std::size_t flight_index = 0; flight_index < 3; ++flight_index) {
    const Bytes flight = sessions[flight_index % 2]->take_output();
    for (ByteView input = flight; !input.empty();) {
      require_value(sessions[1 - flight_index % 2]->decrypt_record(input, buffer));
    }
  }
  return sessions[0]->get_peer_key();
}

TEST(TlsSessionTest, reflected_resumption_does_not_pass_as_the_peer) {
  const TlsContext own_context = require_value(TlsContext::create(make_sample_key(0)));
  const TlsContext peer_context = require_value(TlsContext::create(make_sample_key(1)));
  const PublicKey peer_key = make_sample_key(1).get_public_key();
  ASSERT_EQ(run_handshake(own_context, peer_context, peer_key), peer_key);
  EXPECT_EQ(run_handshake(own_context, own_context, peer_key), make_sample_key(0).get_public_key());
}

TEST(HandshakeLimiterTest, limits_a_reconnecting_key_but_not_a_shared_address) {
  HandshakeLimiter limiter;
  const TimePoint time(1h);
  const auto run_handshake = [&](const asio::ip::address& address, std::size_t key_index) {
    limiter.charge_handshake(address, time);
    limiter.handle_authentication(address, make_sample_key(key_index).get_public_key(), time);
  };
  const auto address = asio::ip::make_address("127.0.0.2");
  for (std::size_t key_index = 0; key_index < 200; ++key_index) run_handshake(address, key_index);
  EXPECT_LE(limiter.get_available_time(address), time);
  for (int count = 0; count < 80; ++count) run_handshake(address, 0);
  EXPECT_GT(limiter.get_available_time(address), time);
  EXPECT_LT(limiter.get_available_time(address), time + 2s);
}

TEST_F(TransportTest, postpones_handshakes_of_an_address_that_abandons_them) {
  TestNode& node = start_node(0);
  const Bytes client_hello =
      require_value(TlsSession::create(require_value(TlsContext::create(make_sample_key(1))),
                                       TlsRole::Client, {}))
          ->take_output();
  EXPECT_TRUE(wait_until(io_context, [&] {
    RawPeer(io_context, node).send_ciphertext(client_hello);
    return node.transport->get_status().postponed_handshake_count > 0;
  }));
  EXPECT_TRUE(dial_peer(start_moved_node(2), 0));
}

TEST_F(TransportTest, silent_peer_acknowledges_and_full_peer_does_not) {
  TOCSIN_SKIP_ON_WINDOWS("Wine has no TCP statistics");
  TestNode& node = start_node(0);
  const RawPeer peer = connect_raw_peer(node, 1);
  const std::uint64_t sent_bytes = node.transport->get_status().sent_bytes;
  ASSERT_TRUE(node.transport->send_message(1, "unanswered"));
  EXPECT_TRUE(wait_until(io_context, [&] {
    return node.transport->get_status().sent_bytes > sent_bytes &&
           !node.transport->is_delivery_stalled(1);
  }));
  ASSERT_TRUE(node.transport->send_message(1, Bytes(limits.max_message_bytes, 'x')));
  EXPECT_TRUE(wait_until(io_context, [&] { return node.transport->is_delivery_stalled(1); }));
}

}  // namespace
}  // namespace tocsin
