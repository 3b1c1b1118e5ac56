// No client gets another's route, replies or capacity.
#include <csignal>
#include <set>

#include "guard/proxy/flow_socket.h"
#include "platform/child_process.h"
#include "platform/socket_option.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

class ListenerIsolationTest : public GuardFixture {
 protected:
  // Returns the service's socket for the new listener.
  FileDescriptor add_listener(Protocol protocol) {
    if (backend_.port == 0) backend_ = allocate_endpoint(settings_.protocol);
    const Endpoint endpoint = allocate_endpoint(protocol);
    FileDescriptor socket = require_value(open_listener(protocol, *to_socket_address(endpoint)));
    settings_.extra_listeners.push_back(
        {.protocol = protocol,
         .listen = allocate_endpoint(protocol),
         .framing = protocol == Protocol::Udp ? Framing::Datagram : Framing::Stream,
         .backend_port = endpoint.port});
    return socket;
  }

  TestSocket connect_to_listener(const ListenerSettings& listener) {
    return {io_context_,
            require_value(start_connect(listener.protocol, *to_socket_address(listener.listen)))};
  }

  void use_udp() {
    settings_.protocol = Protocol::Udp;
    settings_.framing = Framing::Datagram;
    settings_.udp_flow_timeout = 1h;
  }

  // Returns the flow's address at the service.
  SocketAddress exchange_datagrams(TestSocket& client) {
    SocketAddress flow_address;
    client.send_bytes("request");
    echo_datagram(&flow_address);
    EXPECT_EQ(client.receive_datagram(), "request");
    return flow_address;
  }

  void send_reply(const SocketAddress& flow_address, ByteView reply) {
    ASSERT_TRUE(send_datagram(service_socket_.get(), reply, flow_address));
  }
};

TEST_F(ListenerIsolationTest, keeps_each_connection_with_its_listener_when_another_is_removed) {
  FileDescriptor public_socket = add_listener(Protocol::Tcp);
  FileDescriptor private_socket = add_listener(Protocol::Tcp);
  start_guard();
  close_gate();
  TestSocket removed_client = connect_to_listener(settings_.extra_listeners[0]);
  TestSocket kept_client = connect_to_listener(settings_.extra_listeners[1]);
  removed_client.send_bytes("public");
  kept_client.send_bytes("private");
  run_until([&] { return get_status().waiting_session_count == 2; });
  settings_.extra_listeners.erase(settings_.extra_listeners.begin());
  require_value(configure_guard({settings_}));
  open_gate();
  service_socket_ = std::move(private_socket);
  EXPECT_EQ(accept_from_guard().receive_bytes(6), "privat");
  EXPECT_EQ(removed_client.receive_until_end(), "<reset>");
  EXPECT_EQ(get_recent_sessions().at(0).listener_index, 1);
}

TEST_F(ListenerIsolationTest, accepts_a_connection_while_udp_flows_fill_the_limit) {
  use_udp();
  settings_.max_connection_count = 4;
  FileDescriptor tcp_socket = add_listener(Protocol::Tcp);
  start_guard();
  std::list<TestSocket> clients;
  while (clients.size() < 4) exchange_datagrams(clients.emplace_back(connect_client()));
  service_socket_ = std::move(tcp_socket);
  TestConnection{connect_to_listener(settings_.extra_listeners[0]), accept_from_guard()}
      .exchange_messages();
}

TEST_F(ListenerIsolationTest, accepts_a_connection_while_another_listener_is_full) {
  settings_.max_connection_count = 4;
  FileDescriptor second_socket = add_listener(Protocol::Tcp);
  start_guard();
  std::list<TestSocket> clients;
  while (clients.size() < 8) clients.push_back(connect_client());
  run_until([&] { return get_status().counters.accept_pause_count > 0; });
  std::swap(service_socket_, second_socket);
  TestConnection{connect_to_listener(settings_.extra_listeners[0]), accept_from_guard()}
      .exchange_messages();
}

TEST_F(ListenerIsolationTest, replaces_the_idlest_flow_of_any_listener_in_either_direction) {
  use_udp();
  settings_.max_connection_count = 4;
  FileDescriptor second_socket = add_listener(Protocol::Udp);
  start_guard();
  std::list<TestSocket> clients;
  TestSocket& subscriber = clients.emplace_back(connect_client());
  const SocketAddress subscription = exchange_datagrams(subscriber);
  while (clients.size() < 4) exchange_datagrams(clients.emplace_back(connect_client()));
  send_reply(subscription, "first");
  EXPECT_EQ(subscriber.receive_datagram(), "first");

  std::list<TestSocket> second_clients;
  while (second_clients.size() < 3)
    second_clients.emplace_back(connect_to_listener(settings_.extra_listeners[0])).send_bytes("x");
  run_until([&] { return get_status().counters.session_count == 7; });
  send_reply(subscription, "second");
  EXPECT_EQ(subscriber.receive_datagram(), "second");
  std::swap(service_socket_, second_socket);
  for (int index = 0; index < 3; ++index) echo_datagram();
  for (TestSocket& client : second_clients) EXPECT_EQ(client.receive_datagram(), "x");
}

TEST_F(ListenerIsolationTest, gives_each_new_client_a_source_port_that_no_other_had) {
  use_udp();
  settings_.max_connection_count = 1;
  start_guard();
  std::set<SocketAddress> flow_addresses;
  for (int index = 0; index < 1000; ++index) {
    TestSocket client = connect_client(fmt::format("127.1.{}.{}", index / 250, 1 + index % 250));
    ASSERT_TRUE(flow_addresses.insert(exchange_datagrams(client)).second) << "index=" << index;
  }
}

TEST(FlowSocketTest, keeps_an_endpoint_for_its_client_although_more_clients_than_ports_follow) {
  const SocketAddress backend(asio::ip::address_v4::loopback(), 7000);
  const auto find_endpoint = [&](const SocketAddress& client) {
    return get_local_address(require_value(open_flow_socket(client, backend)).get());
  };
  const SocketAddress subscriber(asio::ip::make_address("192.0.2.1"), 1);
  const SocketAddress subscriber_endpoint = find_endpoint(subscriber);
  for (std::uint32_t index = 0; index < 65536; ++index)
    ASSERT_NE(find_endpoint({asio::ip::address_v4(0xc6120000 + index), 1}), subscriber_endpoint);
  EXPECT_EQ(find_endpoint(subscriber), subscriber_endpoint);
}

TEST_F(ListenerIsolationTest, relays_or_counts_every_reply_of_a_burst) {
  constexpr std::size_t kReplyCount = 400;
  const Bytes reply(60'000, 'x');
  use_udp();
  start_guard();
  TestSocket client = connect_client();
  const SocketAddress flow_address = exchange_datagrams(client);
  const std::size_t earlier_bytes = get_status().counters.output_bytes;
  set_process_paused(guard_->get_guard_pid().value(), true);
  for (std::size_t index = 0; index < kReplyCount; ++index) send_reply(flow_address, reply);
  set_process_paused(guard_->get_guard_pid().value(), false);
  run_until([&] {
    const GuardCounters counters = get_status().counters;
    return (counters.output_bytes - earlier_bytes) / reply.size() +
               counters.dropped_datagram_count ==
           kReplyCount;
  });
}

TEST_F(ListenerIsolationTest, answers_a_broadcast_on_a_dual_stack_listener) {
  use_udp();
  settings_.allow = {*parse_ip_network("127.0.0.0/8")};
  settings_.listen = to_endpoint(get_local_address(
      require_value(open_listener(Protocol::Udp, {asio::ip::address_v6::any(), 0})).get()));
  start_guard();
  const SocketAddress destination(asio::ip::make_address("127.255.255.255"), settings_.listen.port);
  TestSocket client(io_context_, open_socket(Protocol::Udp, destination));
  ASSERT_TRUE(set_option(client.get_descriptor(), SOL_SOCKET, SO_BROADCAST));
  ASSERT_TRUE(send_datagram(client.get_descriptor(), "request", destination));
  echo_datagram();
  EXPECT_EQ(client.receive_datagram(), "request");
}

}  // namespace
}  // namespace tocsin
