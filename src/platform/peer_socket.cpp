#include "platform/peer_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace tocsin {
namespace {

// Linux 6.15 and later. Debian 12's headers do not define them.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kTcpRtoMinUs = 45;
constexpr int kTcpDelayedAckMaxUs = 46;

void set_option(int descriptor, int level, int option, int value) {
  setsockopt(descriptor, level, option, &value, sizeof(value));
}

}  // namespace

void tune_peer_socket(int descriptor) {
  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);

  // An alert is often one segment, whose loss only a timeout detects. By default that takes at
  // least 200 ms and doubles each time. See journal/transport.md.
  set_option(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(descriptor, IPPROTO_TCP, kTcpRtoMinUs, 20'000);
  set_option(descriptor, IPPROTO_TCP, kTcpRtoMaxMs, 1'000);
  set_option(descriptor, IPPROTO_TCP, kTcpDelayedAckMaxUs, 20'000);

  // Keeps a backlog in user space, where the sender can measure it.
  set_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 64 * 1024);

  // Reclaims the links of peers that vanished. The timeout leaves time for 12 keepalive probes.
  set_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, 120'000);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void defer_source_port_selection(int descriptor) {
  set_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
}

}  // namespace tocsin
