#pragma once

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <deque>
#include <random>
#include <thread>

#include "common/bytes.h"
#include "platform/available_data.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// A TUN device that returns each IPv4 packet after a delay, with its addresses swapped. So a client
// of kRemoteAddress reaches the ports of its own network namespace. It loses that share of the TCP
// segments.
class DelayedLink {
 public:
  static constexpr const char* kRemoteAddress = "10.9.0.2";

  explicit DelayedLink(Duration delay, double loss_share = 0, std::uint32_t seed = 0)
      : delay_(delay), is_lost_(loss_share), generator_(seed) {
    ifreq request{};
    std::strcpy(request.ifr_name, "delayed");  // NOLINT(clang-analyzer-security.insecureAPI.strcpy)
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    if (ioctl(device_.get(), TUNSETIFF, &request) != 0 ||
        std::system("PATH=$PATH:/usr/sbin; ip address add 10.9.0.1/24 dev delayed && "  // NOLINT
                    "ip link set delayed up txqueuelen 16384") != 0)
      throw std::runtime_error("cannot create a TUN device");
    thread_ = std::jthread([this](const std::stop_token& token) {
      while (!token.stop_requested()) relay_packets();
    });
  }

 private:
  static constexpr std::size_t kProtocolOffset = 9;
  static constexpr std::size_t kSourceOffset = 12;

  void relay_packets() {
    std::ignore = wait_until_readable(device_.get(), std::chrono::milliseconds(1));
    std::array<char, 2048> buffer{};
    for (ssize_t length = 0; (length = read(device_.get(), buffer.data(), buffer.size())) > 0;) {
      if (buffer[0] >> 4 != 4 || (buffer[kProtocolOffset] == IPPROTO_TCP && is_lost_(generator_)))
        continue;
      char* const source = &buffer[kSourceOffset];
      std::swap_ranges(source, source + 4, source + 4);
      packets_.emplace_back(get_current_time() + delay_, Bytes(buffer.data(), length));
    }
    for (; !packets_.empty() && packets_.front().first <= get_current_time();
         packets_.pop_front()) {
      const Bytes& packet = packets_.front().second;
      std::ignore = write(device_.get(), packet.data(), packet.size());
    }
  }

  FileDescriptor device_{open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  Duration delay_;
  std::bernoulli_distribution is_lost_;
  std::mt19937 generator_;
  std::deque<std::pair<TimePoint, Bytes>> packets_;
  std::jthread thread_;
};

}  // namespace tocsin
