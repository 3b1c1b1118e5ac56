// Released clients never wait for a retransmission, whatever options the service's listeners have.
#include <netinet/tcp.h>

#include "platform/socket_option.h"
#include "tests/guard/screening_fixture.h"

namespace tocsin {
namespace {

struct ListenerOptions {
  bool defers_accept = false;
  int listener_count = 1;
  bool is_screened = false;
};

std::ostream& operator<<(std::ostream& stream, const ListenerOptions& options) {
  return stream << "defers_accept=" << options.defers_accept
                << ",listener_count=" << options.listener_count
                << ",is_screened=" << options.is_screened;
}

class AcceptQueueTest : public ScreeningTest {
 protected:
  FileDescriptor open_service_listener(bool defers_accept) {
    const SocketAddress address = require_value(to_socket_address(backend_));
    FileDescriptor listener = open_socket(Protocol::Tcp, address);
    EXPECT_TRUE(set_option(listener.get(), SOL_SOCKET, SO_REUSEPORT));
    if (defers_accept) set_option(listener.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, 30);
    EXPECT_EQ(bind(listener.get(), address.data(), address.size()), 0);
    EXPECT_EQ(listen(listener.get(), 5), 0);
    return listener;
  }
};

class ListenerOptionsTest : public AcceptQueueTest,
                            public testing::WithParamInterface<ListenerOptions> {};

TEST_P(ListenerOptionsTest, serves_released_clients_as_fast_as_the_service_accepts) {
  constexpr std::size_t kClientCount = 300;
  service_socket_.reset();
  std::vector<FileDescriptor> listeners;
  while (std::ssize(listeners) < GetParam().listener_count)
    listeners.push_back(open_service_listener(GetParam().defers_accept));
  if (GetParam().is_screened) add_filter(kUncovered);
  close_gate();
  std::vector<TestSocket> clients;
  while (clients.size() < kClientCount) clients.emplace_back(connect_client()).send_bytes("x");
  run_until([&] { return get_status().waiting_session_count == kClientCount; });
  open_gate();
  // Input that the guard has sent is in an accept queue, unless that has overflowed.
  for (std::size_t accepted_count = 0; accepted_count < kClientCount;) {
    std::uint64_t sent_count = 0;
    run_until([&] { return (sent_count = get_status().counters.input_bytes) > accepted_count; });
    for (int index = 0; index < 20; ++index) sent_count = get_status().counters.input_bytes;
    ASSERT_LE(sent_count - accepted_count, 6 * listeners.size());
    for (const FileDescriptor& listener : listeners) {
      for (int index = 0; index < 6; ++index) {
        SocketResult<FileDescriptor> descriptor = accept_client(listener.get(), nullptr);
        if (!descriptor) break;
        TestSocket service(io_context_, std::move(*descriptor));
        service.send_bytes(service.receive_bytes(1));
        ++accepted_count;
      }
    }
  }
  for (TestSocket& client : clients) ASSERT_EQ(client.receive_until_end(), "x");
}

INSTANTIATE_TEST_SUITE_P(
    All, ListenerOptionsTest,
    testing::Values(ListenerOptions{.defers_accept = true},
                    ListenerOptions{.defers_accept = true, .is_screened = true},
                    ListenerOptions{.listener_count = 4}, ListenerOptions{true, 4}));

// The first listener never accepts, so a SYN that the kernel repeats would never succeed.
TEST_F(AcceptQueueTest, connects_to_another_listener_when_one_queue_is_full) {
  constexpr std::size_t kClientCount = 100;
  service_socket_.reset();
  const FileDescriptor stalled_listener = open_service_listener(/*defers_accept=*/false);
  service_socket_ = open_service_listener(/*defers_accept=*/false);
  close_gate();
  std::vector<TestSocket> clients;
  while (clients.size() < kClientCount) clients.emplace_back(connect_client()).send_bytes("x");
  run_until([&] { return get_status().waiting_session_count == kClientCount; });
  open_gate();
  for (std::size_t index = 0; index < kClientCount - 6; ++index)
    ASSERT_EQ(accept_from_guard().receive_bytes(1), "x");
}

}  // namespace
}  // namespace tocsin
