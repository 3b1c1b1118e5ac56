#pragma once

#include <gtest/gtest.h>

#include <asio/ip/tcp.hpp>
#include <asio/ip/udp.hpp>
#include <asio/write.hpp>
#include <list>
#include <map>

#include "tests/roster/sample_roster.h"
#include "tests/support/operating_system.h"
#include "tests/support/wait_until.h"
#include "transport/frames.h"
#include "transport/tls.h"
#include "transport/transport.h"

namespace tocsin {

// A transport and the record of its handlers' calls.
struct TestNode {
  std::unique_ptr<Transport> transport;
  std::vector<std::string> events;  // "connected I" or "disconnected I"
  std::vector<Bytes> messages;
  std::vector<std::pair<std::optional<HostIndex>, Bytes>> datagrams;
  std::vector<Bytes> rosters;
  std::string last_reason;
  std::string warnings;
};

// A dialler whose test controls every byte that it sends.
class RawPeer {
 public:
  RawPeer(asio::io_context& io_context, const TestNode& node)
      : io_context_(io_context), socket_(io_context) {
    socket_.connect({asio::ip::address_v4::loopback(), node.transport->get_listen_endpoint().port});
    socket_.set_option(asio::ip::tcp::no_delay(true));
    socket_.non_blocking(true);
  }

  void complete_tls_handshake(std::size_t key_index) {
    tls_ = require_value(
        TlsSession::create(require_value(TlsContext::create(make_sample_key(key_index))),
                           TlsRole::Client, [](const PublicKey&) { return Result<>(); }));
    send_ciphertext(tls_->take_output());
    ASSERT_TRUE(
        wait_until(io_context_, [&] { return receive_input() && tls_->is_authenticated(); }));
    send_ciphertext(tls_->take_output());
  }

  void send_hello(const LinkHello& hello) {
    send_frame(LinkFrameType::Hello, encode_link_hello(hello));
  }

  void send_frame(LinkFrameType type, ByteView payload) {
    Bytes frame;
    append_link_frame(frame, type, payload);
    send_plaintext(frame);
  }

  void send_plaintext(ByteView plaintext) { send_ciphertext(encrypt_bytes(plaintext)); }

  Bytes encrypt_bytes(ByteView plaintext) {
    require_value(tls_->encrypt_bytes(plaintext));
    return tls_->take_output();
  }

  void send_ciphertext(ByteView ciphertext) {
    ASSERT_TRUE(wait_until(io_context_, [&] {
      std::error_code error;
      ciphertext.remove_prefix(asio::write(socket_, asio::buffer(ciphertext), error));
      return error != asio::error::would_block;
    }));
  }

  // Discards available input. Returns false once the other side has closed the connection.
  bool receive_input() {
    std::array<char, TlsSession::kMaxRecordBytes> ciphertext_buffer{};
    std::array<char, TlsSession::kMaxRecordBytes> plaintext_buffer{};
    std::error_code error;
    ByteView ciphertext(ciphertext_buffer.data(),
                        socket_.read_some(asio::buffer(ciphertext_buffer), error));
    while (tls_ && !ciphertext.empty() && tls_->decrypt_record(ciphertext, plaintext_buffer)) {
    }
    return !error || error == asio::error::would_block;
  }

  [[nodiscard]] bool wait_for_close() {
    return wait_until(io_context_, [&] { return !receive_input(); });
  }

  void close_socket() { socket_.close(); }

 private:
  asio::io_context& io_context_;
  asio::ip::tcp::socket socket_;
  std::unique_ptr<TlsSession> tls_;
};

class TransportTest : public testing::Test {
 public:
  TransportTest() {
    for (RosterHost& host : hosts) host.address.port = reserve_port();
    if (kIsWindows) port_reservations.clear();  // There a transport binds its port exclusively.
  }

  // A bound TCP socket that does not listen lets a transport bind the port too. The UDP socket is
  // closed just before that.
  std::uint16_t reserve_port() {
    for (;;) {
      asio::ip::tcp::socket& socket =
          port_reservations.emplace_back(io_context, asio::ip::tcp::v4());
      socket.bind({asio::ip::address_v4::loopback(), 0});
      socket.set_option(asio::socket_base::reuse_address(true));
      const std::uint16_t port = socket.local_endpoint().port();
      std::error_code error;
      udp_reservations.try_emplace(port, io_context, asio::ip::udp::v4())
          .first->second.bind({asio::ip::address_v4::loopback(), port}, error);
      if (!error) return port;
    }
  }

  TestNode& start_node(std::size_t index) { return start_node_at(index, hosts[index].address); }
  TestNode& start_moved_node(std::size_t index) { return start_node_at(index, {"127.0.0.2", 0}); }

  TestNode& start_node_at(std::size_t index, const Endpoint& endpoint) {
    TestNode& node = nodes.emplace_back();
    udp_reservations.erase(endpoint.port);
    TransportHandlers handlers{
        .on_connected =
            [&](HostIndex peer) { node.events.push_back(fmt::format("connected {}", peer)); },
        .on_disconnected =
            [&](HostIndex peer, const std::string& reason) {
              node.events.push_back(fmt::format("disconnected {}", peer));
              node.last_reason = reason;
            },
        .on_message = [&](HostIndex, ByteView message) { node.messages.emplace_back(message); },
        .on_datagram = [&](std::optional<HostIndex> sender,
                           ByteView payload) { node.datagrams.emplace_back(sender, payload); },
        .on_roster = [&](Bytes encoding) { node.rosters.push_back(std::move(encoding)); },
        .on_warning = [&](const std::string& warning) { node.warnings += warning + "\n"; }};
    node.transport =
        require_value(Transport::start(io_context, endpoint, make_sample_key(index),
                                       make_sample_roster(hosts), std::move(handlers), limits));
    return node;
  }

  // Returns whether the dial established a link.
  [[nodiscard]] bool dial_peer(TestNode& node, HostIndex peer) {
    const std::size_t event_count = node.events.size();
    node.transport->connect_peer(peer);
    EXPECT_EQ(node.events.size(), event_count);
    return wait_for_events(node, event_count + 1) && node.events.back().starts_with("connected");
  }

  // Returns an established link to `node` from the host `index`.
  RawPeer connect_raw_peer(TestNode& node, std::size_t index, std::uint64_t sequence = 1) {
    const std::size_t event_count = node.events.size();
    RawPeer peer(io_context, node);
    peer.complete_tls_handshake(index);
    peer.send_hello(
        {.incarnation = 1, .sequence = sequence, .listen_port = hosts[index].address.port});
    EXPECT_TRUE(wait_for_events(node, event_count + 1));
    return peer;
  }

  [[nodiscard]] bool wait_for_events(const TestNode& node, std::size_t event_count) {
    return wait_until(io_context, [&] { return node.events.size() >= event_count; });
  }

  testing::AssertionResult wait_for_warning(const TestNode& node, const std::string& text) {
    const bool is_found =
        wait_until(io_context, [&] { return node.warnings.find(text) != std::string::npos; });
    return testing::AssertionResult(is_found) << node.warnings;
  }

  [[nodiscard]] bool deliver_message(TestNode& sender, HostIndex receiver_index,
                                     TestNode& receiver) {
    receiver.messages.clear();
    return sender.transport->send_message(receiver_index, "probe") &&
           wait_until(io_context, [&] { return receiver.messages == std::vector<Bytes>{"probe"}; });
  }

  asio::io_context io_context;
  std::list<asio::ip::tcp::socket> port_reservations;
  std::map<std::uint16_t, asio::ip::udp::socket> udp_reservations;
  std::vector<RosterHost> hosts = make_sample_hosts(5);
  // A test shortens the timeout that it is about. No other can expire on a loaded machine.
  TransportLimits limits{.handshake_timeout = std::chrono::hours(1),
                         .frame_timeout = std::chrono::hours(1),
                         .clone_probe_timeout = std::chrono::hours(1)};
  std::list<TestNode> nodes;
};

}  // namespace tocsin
