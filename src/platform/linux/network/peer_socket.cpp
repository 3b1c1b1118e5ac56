#include "platform/peer_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "platform/file_descriptor.h"
#include "platform/socket_option.h"

namespace tocsin {
namespace {

// Linux 6.15 and later. Debian 12's headers do not define them.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kTcpRtoMinUs = 45;
constexpr int kTcpDelayedAckMaxUs = 46;

constexpr int kStalledRetransmissionCount = 2;

tcp_info read_tcp_info(NativeSocket descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void tune_peer_socket(NativeSocket descriptor) {
  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);

  // An alert is often one segment, whose loss only a timeout detects. By default that takes at
  // least 200 ms and doubles each time. Short timeouts must still double, or retransmissions fill a
  // congested link. See journal/transport.md.
  if (!set_option(descriptor, IPPROTO_TCP, kTcpRtoMinUs, 20'000)) {
    set_option(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  }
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

void set_dscp(NativeSocket descriptor, int dscp) {
  // An IPv6 socket needs both options, because it may carry IPv4 too.
  set_option(descriptor, IPPROTO_IP, IP_TOS, dscp << 2);
  set_option(descriptor, IPPROTO_IPV6, IPV6_TCLASS, dscp << 2);
}

void defer_source_port_selection(NativeSocket descriptor) {
  set_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
}

void acknowledge_input(NativeSocket descriptor) {
  set_option(descriptor, IPPROTO_TCP, TCP_QUICKACK, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_QUICKACK, 0);
}

void reset_on_close_if_stalled(NativeSocket descriptor) {
  if (read_tcp_info(descriptor).tcpi_retransmits < kStalledRetransmissionCount) return;
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

bool is_tcp_stalled(NativeSocket descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  // The backoff also rises while data cannot be sent, as when the route is gone.
  return info.tcpi_state == TCP_SYN_SENT || info.tcpi_retransmits > 0 || info.tcpi_backoff > 0;
}

// Asio would poll for writability for good, and so get a spurious event for each message.
// Registering the socket again ends that.
void finish_peer_connect(asio::ip::tcp::socket& socket, const asio::ip::tcp& protocol,
                         std::error_code& error) {
  FileDescriptor descriptor(socket.release());
  socket.assign(protocol, descriptor.get(), error);
  if (!error) std::ignore = descriptor.release();
}

}  // namespace tocsin
