#include "platform/linux/network/port_reservations.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <poll.h>
#include <sys/socket.h>

#include "platform/linux/network/service_socket.h"
#include "platform/socket_option.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

// The parameter is the address family of the service's sockets.
class SecondUdpSocketTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    FileDescriptor reservation = require_value(reserve_port(Protocol::Udp, 0));
    endpoint_ = get_bound_endpoint(reservation.get()).value();
    address_ = read_socket_name(reservation.get());
    reservations_.add_reservation(Protocol::Udp, std::move(reservation));
  }

  static FileDescriptor open_service_socket(int option) {
    FileDescriptor result(socket(GetParam(), SOCK_DGRAM, 0));
    if (option != 0) set_option(result.get(), SOL_SOCKET, option);
    return result;
  }

  int bind_socket(const FileDescriptor& socket) {
    return reservations_.bind_service_socket(socket.get(), Protocol::Udp, endpoint_);
  }

  // Sends one datagram from each of client_count clients, and returns how many `second` receives.
  int count_second_receipts(const FileDescriptor& first, const FileDescriptor& second,
                            int client_count) {
    int count = 0;
    for (int index = 0; index < client_count; ++index) {
      const FileDescriptor client(socket(AF_INET, SOCK_DGRAM, 0));
      sendto(client.get(), "x", 1, 0, reinterpret_cast<const sockaddr*>(address_.data()),
             address_.size());
      std::array<pollfd, 2> entries{{{first.get(), POLLIN, 0}, {second.get(), POLLIN, 0}}};
      EXPECT_EQ(poll(entries.data(), entries.size(), 30'000), 1);
      const bool is_second = entries[1].revents != 0;
      char byte = 0;
      EXPECT_EQ(recv((is_second ? second : first).get(), &byte, 1, MSG_DONTWAIT), 1);
      count += is_second ? 1 : 0;
    }
    return count;
  }

  PortReservations reservations_;
  Endpoint endpoint_;
  Bytes address_;
};

TEST_P(SecondUdpSocketTest, receives_every_datagram_with_so_reuseaddr) {
  const FileDescriptor first = open_service_socket(SO_REUSEADDR);
  const FileDescriptor second = open_service_socket(SO_REUSEADDR);
  ASSERT_EQ(bind_socket(first), 0);
  ASSERT_EQ(bind_socket(second), 0);
  EXPECT_EQ(count_second_receipts(first, second, 64), 64);
}

TEST_P(SecondUdpSocketTest, receives_a_share_with_so_reuseport) {
  const FileDescriptor first = open_service_socket(SO_REUSEPORT);
  const FileDescriptor second = open_service_socket(SO_REUSEPORT);
  ASSERT_EQ(bind_socket(first), 0);
  ASSERT_EQ(bind_socket(second), 0);
  EXPECT_NE(count_second_receipts(first, second, 64) % 64, 0);
}

TEST_P(SecondUdpSocketTest, has_index_1_for_a_steering_program) {
  const FileDescriptor first = open_service_socket(SO_REUSEPORT);
  const FileDescriptor second = open_service_socket(SO_REUSEPORT);
  ASSERT_EQ(bind_socket(first), 0);
  ASSERT_EQ(bind_socket(second), 0);
  sock_filter instruction{BPF_RET | BPF_K, 0, 0, 1};
  ASSERT_TRUE(
      set_option(first.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{1, &instruction}));
  EXPECT_EQ(count_second_receipts(first, second, 16), 16);
}

TEST_P(SecondUdpSocketTest, is_refused_without_either_until_the_first_has_closed) {
  FileDescriptor first = open_service_socket(0);
  const FileDescriptor second = open_service_socket(0);
  ASSERT_EQ(bind_socket(first), 0);
  EXPECT_EQ(bind_socket(second), EADDRINUSE);
  first.reset();
  EXPECT_EQ(bind_socket(second), 0);
}

INSTANTIATE_TEST_SUITE_P(All, SecondUdpSocketTest, testing::Values(AF_INET, AF_INET6));

}  // namespace
}  // namespace tocsin
