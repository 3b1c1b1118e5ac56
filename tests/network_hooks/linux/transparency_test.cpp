#include <list>

#include "tests/network_hooks/linux/delayed_link.h"
#include "tests/network_hooks/linux/kernel_fixture.h"

namespace tocsin {
namespace {

// By the first line of a connection, or the first word of a datagram: all that it has delivered.
// A connection's entry is made when it ends.
using Transcript = std::map<Bytes, Bytes>;

// A service with a TCP and a UDP socket on one port, and its clients. Nothing blocks.
class Deployment {
 public:
  Deployment(FileDescriptor listener, FileDescriptor datagram_socket)
      : listener_(std::move(listener)),
        datagram_socket_(std::move(datagram_socket)),
        address_(*to_socket_address(
            {DelayedLink::kRemoteAddress, get_local_address(listener_.get()).port()})) {
    listen(listener_.get(), 32);
  }

  // The first call for a name opens its connection.
  void send_stream(const Bytes& name, ByteView bytes, bool should_close) {
    const auto [entry, is_new] = clients_.try_emplace(name);
    Client& client = entry->second;
    if (is_new) client = {connect_socket(Protocol::Tcp), name + "\n"};
    client.unsent_bytes += bytes;
    client.should_close = should_close;
  }

  void send_datagram(const Bytes& name, ByteView bytes) {
    FileDescriptor& socket = datagram_clients_[name];
    if (!socket.is_valid()) socket = connect_socket(Protocol::Udp);
    ASSERT_TRUE(send_some(socket.get(), name + " " + Bytes(bytes)));
  }

  void transfer_bytes() {
    for (auto& [name, client] : clients_) {
      if (!client.socket.is_valid()) continue;
      client.unsent_bytes.erase(0, send_some(client.socket.get(), client.unsent_bytes).value_or(0));
      if (client.should_close && client.unsent_bytes.empty()) client.socket.reset();
    }
    while (auto socket = accept_client(listener_.get(), nullptr))
      connections_.emplace_back(std::move(*socket), "");
    connections_.remove_if([this](auto& connection) { return !read_stream(connection); });
    while (const auto length = receive_some(datagram_socket_.get(), buffer_)) {
      const ByteView datagram(buffer_.data(), *length);
      transcript_[Bytes(datagram.substr(0, datagram.find(' ')))] += datagram;
    }
  }

  [[nodiscard]] const Transcript& get_transcript() const { return transcript_; }

 private:
  struct Client {
    FileDescriptor socket;
    Bytes unsent_bytes;
    bool should_close = false;
  };

  [[nodiscard]] FileDescriptor connect_socket(Protocol protocol) const {
    FileDescriptor socket = open_socket(protocol, address_);
    EXPECT_TRUE(connect(socket.get(), address_.data(), address_.size()) == 0 ||
                errno == EINPROGRESS);
    return socket;
  }

  // Returns false at the end of the stream.
  bool read_stream(std::pair<FileDescriptor, Bytes>& connection) {
    auto& [socket, bytes] = connection;
    SocketResult<std::size_t> length;
    while ((length = receive_some(socket.get(), buffer_)).value_or(0) > 0)
      bytes.append(buffer_.data(), *length);
    if (!length && length.error() == SocketError::WouldBlock) return true;
    transcript_[bytes.substr(0, bytes.find('\n'))] += bytes + (length ? "" : "<reset>");
    return false;
  }

  FileDescriptor listener_;
  FileDescriptor datagram_socket_;
  SocketAddress address_;
  std::map<Bytes, Client> clients_;
  std::map<Bytes, FileDescriptor> datagram_clients_;
  std::list<std::pair<FileDescriptor, Bytes>> connections_;
  std::array<char, 65536> buffer_{};
  Transcript transcript_;
};

// The parameters are the seed, and whether the attached service has a filter.
class KernelTransparency : public KernelFixture,
                           public testing::WithParamInterface<std::tuple<std::uint32_t, bool>> {
 protected:
  static constexpr int kLongConnectionCount = 6;
  static constexpr int kDatagramFlowCount = 8;

  Bytes generate_text(std::size_t max_length) {
    Bytes text(1 + generator_() % max_length, '\0');
    for (char& byte : text) byte = static_cast<char>('a' + generator_() % 26);
    return text;
  }

  void send_stream(const Bytes& name, const Bytes& bytes, bool should_close) {
    expected_.try_emplace(name, name + "\n").first->second += bytes;
    for (Deployment& deployment : deployments_) deployment.send_stream(name, bytes, should_close);
  }

  // One message on a new connection, input on a long one, and some datagrams.
  void send_step(int step_number) {
    send_stream(fmt::format("short{}", step_number), generate_text(6000), /*should_close=*/true);
    send_stream(fmt::format("long{}", generator_() % kLongConnectionCount), generate_text(20000),
                /*should_close=*/false);
    for (int count = 0; count < 4; ++count) {
      const Bytes name = fmt::format("flow{}", generator_() % kDatagramFlowCount);
      const Bytes bytes = generate_text(1200);
      expected_[name].append(name).append(" ").append(bytes);
      for (Deployment& deployment : deployments_) deployment.send_datagram(name, bytes);
    }
  }

  [[nodiscard]] bool transfer_until(const std::function<bool()>& predicate) {
    return wait_until(io_context_, [&] {
      for (Deployment& deployment : deployments_) deployment.transfer_bytes();
      return predicate();
    });
  }

  std::mt19937 generator_{std::get<0>(GetParam())};
  std::list<Deployment> deployments_;  // The bare one is first.
  Transcript expected_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, KernelTransparency,
                         testing::Combine(testing::Values(1U, 2U), testing::Bool()));

TEST_P(KernelTransparency, delivers_the_same_input_as_to_a_bare_service_across_closures) {
  const auto [seed, has_filter] = GetParam();
  settings_.listen.address = "0.0.0.0";
  FileDescriptor datagram_socket = open_service_socket(Protocol::Udp, settings_.listen);
  const ChildProcess datagram_process = hold_socket(datagram_socket);
  start_attached_service();
  guard_->set_backend(
      settings_.name, settings_.listen, nullptr,
      {{"0.0.0.0", settings_.listen, Protocol::Tcp}, {"0.0.0.0", settings_.listen, Protocol::Udp}});
  if (has_filter) add_exact_filter({"EXPLOIT\n"});
  guard_->set_screening_policy(settings_.name, {.is_checked = true});
  const DelayedLink link(std::chrono::milliseconds(5), /*loss_share=*/0.01, seed);
  const SocketAddress bare_address = *to_socket_address({"0.0.0.0", kPort + 1});
  deployments_.emplace_back(require_value(open_listener(Protocol::Tcp, bare_address)),
                            require_value(open_listener(Protocol::Udp, bare_address)));
  deployments_.emplace_back(std::move(service_socket_), std::move(datagram_socket));

  int step_number = 0;
  for (int phase = 0; phase < 6; ++phase) {
    phase % 2 == 0 ? open_gate() : close_gate();
    // A closure collects more connections than the backlog takes, and retransmissions of each kind.
    for (const int end = step_number + (phase % 2 == 0 ? 15 : 60); step_number < end;) {
      send_step(step_number++);
      const TimePoint end_time = get_current_time() + std::chrono::milliseconds(5);
      ASSERT_TRUE(transfer_until([&] { return get_current_time() > end_time; }));
    }
  }
  for (int number = 0; number < kLongConnectionCount; ++number)
    send_stream(fmt::format("long{}", number), "", /*should_close=*/true);
  open_gate();

  EXPECT_TRUE(transfer_until([&] {
    return std::ranges::all_of(deployments_, [&](const Deployment& deployment) {
      return deployment.get_transcript() == expected_;
    });
  }));
  for (const auto& [name, bytes] : expected_) {
    for (const Deployment& deployment : deployments_) {
      const auto entry = deployment.get_transcript().find(name);
      const Bytes received = entry == deployment.get_transcript().end() ? "" : entry->second;
      EXPECT_TRUE(received == bytes)
          << fmt::format("name={} is_bare={} expected_bytes={} received_bytes={}", name,
                         &deployment == &deployments_.front(), bytes.size(), received.size());
    }
  }
  EXPECT_GT(get_status().counters.held_count, 0U);
  EXPECT_EQ(get_status().counters.screened_frame_count > 0, has_filter);
}

}  // namespace
}  // namespace tocsin
