#include "platform/socket_option.h"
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

  // Linux doubles the value, which gives the default of net.core.rmem_default.
  void set_default_receive_buffer() {
    ASSERT_TRUE(set_option(service_socket_.get(), SOL_SOCKET, SO_RCVBUF, 104 << 10));
  }

  // Each flow sends "FLOW_INDEX SEQUENCE_NUMBER", padded with spaces to datagram_bytes.
  void hold_datagrams(int flow_count, int datagrams_per_flow, std::size_t datagram_bytes = 16) {
    close_gate();
    for (int flow_index = 0; flow_index < flow_count; ++flow_index) {
      TestSocket& client = clients_.emplace_back(connect_client());
      for (int index = 0; index < datagrams_per_flow; ++index) {
        client.send_bytes(fmt::format("{:<8}{:<{}}", flow_index, index, datagram_bytes - 8));
        if (datagram_bytes > 2000 || index % 16 == 0) get_status();
      }
    }
    get_status();
  }

  // The service reads nothing until the guard has had the opportunity to overflow its buffer.
  void check_release(int flow_count, int datagrams_per_flow, std::size_t datagram_bytes = 16) {
    TOCSIN_SKIP_ON_WINDOWS("the guard cannot see the service's receive queue");
    start_guard();
    set_default_receive_buffer();
    hold_datagrams(flow_count, datagrams_per_flow, datagram_bytes);
    open_gate();
    for (int index = 0; index < 20; ++index) get_status();
    std::vector<int> received_counts(flow_count);
    for (int index = 0; index < flow_count * datagrams_per_flow; ++index) {
      const Bytes datagram = echo_datagram();
      ASSERT_EQ(std::stoi(datagram.substr(8)), received_counts.at(std::stoi(datagram))++);
    }
    EXPECT_EQ(get_status().counters.dropped_datagram_count, 0U);
    EXPECT_EQ(get_status().waiting_session_count, 0U);
  }

  std::vector<TestSocket> clients_;
};

TEST_F(UdpProxyTest, delivers_2000_held_datagrams_of_one_flow_in_order) { check_release(1, 2000); }

TEST_F(UdpProxyTest, delivers_the_held_datagrams_of_500_flows_in_order) { check_release(500, 4); }

TEST_F(UdpProxyTest, delivers_maximal_held_datagrams) { check_release(3, 20, 65507); }

TEST_F(UdpProxyTest, delivers_held_datagrams_to_an_ipv6_service) {
  backend_ = to_endpoint(get_local_address(
      require_value(open_listener(Protocol::Udp, {asio::ip::address_v6::loopback(), 0})).get()));
  check_release(2, 500, 1400);
}

TEST_F(UdpProxyTest, applies_a_new_filter_and_keeps_the_order_during_a_release) {
  start_guard();
  set_default_receive_buffer();
  // Windows does not pace a release, so there all datagrams must fit the receive buffer.
  constexpr int kDatagramCount = kIsWindows ? 250 : 1000;
  hold_datagrams(1, kDatagramCount);
  clients_[0].send_bytes("TRIGGER");
  open_gate();
  clients_[0].send_bytes("last");
  add_exact_filter({"TRIGGER"});
  for (int index = 0; index < kDatagramCount; ++index)
    ASSERT_EQ(std::stoi(echo_datagram().substr(8)), index);
  EXPECT_EQ(echo_datagram(), "last");
}

TEST_F(UdpProxyTest, counts_held_datagrams_that_a_stalled_service_never_receives) {
  TOCSIN_SKIP_ON_WINDOWS("the guard cannot see the service's receive queue");
  start_guard();
  set_default_receive_buffer();
  hold_datagrams(1, 1000);
  settings_.hold_timeout = 50ms;  // Applies from the first forwarded datagram.
  require_value(configure_guard({settings_}));
  open_gate();
  run_until([&] { return get_status().waiting_session_count == 0; });
  std::size_t received_count = 0;
  for (Bytes buffer(16, '\0'); receive_some(service_socket_.get(), buffer);) ++received_count;
  EXPECT_EQ(received_count + get_status().counters.dropped_datagram_count, 1000U);
}

TEST_F(UdpProxyTest, keeps_the_flow_when_a_held_datagram_expires) {
  settings_.hold_timeout = 50ms;
  start_guard();
  TestSocket client = connect_client();
  exchange_datagrams(client, "before");
  close_gate();
  client.send_bytes("expired");
  run_until([&] { return get_status().counters.dropped_datagram_count == 1; });
  open_gate();
  exchange_datagrams(client, "after");
  EXPECT_EQ(get_status().counters.session_count, 1U);
}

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
