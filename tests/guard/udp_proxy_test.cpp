#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

class UdpProxyTest : public GuardFixture {
 protected:
  UdpProxyTest() {
    settings_.protocol = Protocol::Udp;
    settings_.framing = Framing::Datagram;
  }

  void exchange_datagrams(TestSocket& client, const Bytes& request) {
    client.send_bytes(request);
    EXPECT_EQ(echo_datagram(), request);
    EXPECT_EQ(client.receive_datagram(), request);
  }
};

TEST_F(UdpProxyTest, relays_empty_and_maximal_datagrams_to_the_right_client) {
  start_guard();
  TestSocket first = connect_client();
  TestSocket second = connect_client();
  exchange_datagrams(first, "");
  exchange_datagrams(second, Bytes(65507, 'x'));
  exchange_datagrams(first, "again");
  EXPECT_FALSE(second.has_input());
  EXPECT_EQ(get_status().open_session_count, 2U);
}

TEST_F(UdpProxyTest, relays_a_burst_of_several_clients_in_order) {
  constexpr int kClientCount = 10;
  constexpr int kDatagramCount = 100;
  start_guard();
  std::vector<TestSocket> clients;
  while (clients.size() < kClientCount) clients.push_back(connect_client());
  for (int index = 0; index < kDatagramCount; ++index) {
    clients[index % kClientCount].send_bytes(std::to_string(index));
  }
  for (int index = 0; index < kDatagramCount; ++index) {
    EXPECT_EQ(echo_datagram(), std::to_string(index));
  }
  for (int index = 0; index < kDatagramCount; ++index) {
    EXPECT_EQ(clients[index % kClientCount].receive_datagram(), std::to_string(index));
  }
  const GuardCounters counters = get_status().counters;
  EXPECT_EQ(counters.output_bytes, counters.input_bytes);
}

TEST_F(UdpProxyTest, drops_only_the_triggers_among_held_datagrams) {
  start_guard();
  close_gate();
  TestSocket client = connect_client();
  for (const char* datagram : {"TRIGGER", "a", "", "b", "variant TRIGGER", "c"})
    client.send_bytes(datagram);
  run_until([&] { return get_status().waiting_session_count == 1; });
  add_exact_filter({"TRIGGER"});
  open_gate();
  for (const char* expected : {"a", "", "b", "c"}) EXPECT_EQ(echo_datagram(), expected);
  EXPECT_EQ(get_status().counters.blocked_count, 2U);
}

TEST_F(UdpProxyTest, serves_a_flow_that_delivered_a_trigger_before_the_filter) {
  start_guard();
  TestSocket client = connect_client();
  exchange_datagrams(client, "TRIGGER");
  add_exact_filter({"TRIGGER"});
  exchange_datagrams(client, "benign");
  EXPECT_EQ(get_status().counters.blocked_count, 0U);
}

TEST_F(UdpProxyTest, holds_datagrams_and_starts_a_new_session_when_the_service_restarts) {
  start_guard();
  TestSocket client = connect_client();
  exchange_datagrams(client, "before");
  guard_->set_backend(settings_.name, std::nullopt);
  get_status();
  client.send_bytes("during");
  run_until([&] { return get_status().waiting_session_count == 1; });
  guard_->set_backend(settings_.name, backend_);
  EXPECT_EQ(echo_datagram(), "during");
  const std::vector<ObservedSession> sessions = get_recent_sessions();
  ASSERT_EQ(sessions.size(), 2U);
  EXPECT_EQ(sessions[0].messages, Session{"during"});
  EXPECT_EQ(sessions[1].messages, Session{"before"});
}

TEST_F(UdpProxyTest, replaces_the_idlest_flow_at_the_limit) {
  settings_.max_connection_count = 2;
  start_guard();
  TestSocket active = connect_client();
  for (int index = 2; index < 7; ++index) {
    exchange_datagrams(active, "active");
    TestSocket other = connect_client(fmt::format("127.0.0.{}", index));
    exchange_datagrams(other, "other");
  }
  EXPECT_EQ(get_status().open_session_count, 2U);
  EXPECT_EQ(get_status().counters.session_count, 6U);
}

TEST_F(UdpProxyTest, releases_the_descriptor_of_an_idle_flow) {
  settings_.udp_flow_timeout = 20ms;
  start_guard();
  const std::size_t idle_descriptor_count = count_guard_descriptors();
  connect_client().send_bytes("only");
  EXPECT_EQ(echo_datagram(), "only");
  run_until([&] { return count_guard_descriptors() == idle_descriptor_count; });
}

TEST_F(UdpProxyTest, drops_datagrams_from_outside_the_allow_list) {
  settings_.allow = {*parse_ip_network("127.0.0.2")};
  start_guard();
  connect_client("127.0.0.3").send_bytes("denied");
  run_until([&] { return get_status().counters.denied_count == 1; });
  TestSocket client = connect_client("127.0.0.2");
  exchange_datagrams(client, "allowed");
}

}  // namespace
}  // namespace tocsin
