#include "platform/keepalive.h"

#include <linux/inet_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "platform/linux/network/socket_diagnostics.h"
#include "platform/socket_option.h"

namespace tocsin {
namespace {

constexpr std::uint8_t kKeepaliveTimer = 2;  // See idiag_timer in sock_diag(7).
constexpr int kMaxKeepaliveProbeCount = 127;
constexpr int kMaxHopCount = 255;

}  // namespace

std::optional<Duration> query_keepalive_delay(int diagnostics_socket, const sockaddr* server,
                                              const sockaddr* client) {
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(diagnostics_socket, Protocol::Tcp, server, client, reply))
    return std::nullopt;
  const auto* summary = static_cast<const inet_diag_msg*>(NLMSG_DATA(reply.data()));
  // The timer of a socket that its process has closed is that of FIN_WAIT2.
  if (summary->idiag_timer != kKeepaliveTimer || summary->idiag_inode == 0) return std::nullopt;
  return std::chrono::milliseconds(summary->idiag_expires);
}

bool has_tcp_connection(int diagnostics_socket, const sockaddr* server, const sockaddr* client) {
  DiagnosticsBuffer reply{};
  // The lookup falls back to the listener.
  return request_diagnostics(diagnostics_socket, Protocol::Tcp, server, client, reply) &&
         static_cast<const inet_diag_msg*>(NLMSG_DATA(reply.data()))->id.idiag_dport != 0;
}

void set_keepalive_interval(int descriptor, std::chrono::seconds interval) {
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kMaxKeepaliveProbeCount);
  for (const int option : {TCP_KEEPINTVL, TCP_KEEPIDLE})
    set_option(descriptor, IPPROTO_TCP, option, static_cast<int>(interval.count()));
}

bool is_peer_unresponsive(int descriptor, Duration min_silence) {
  tcp_info info{};
  socklen_t length = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length);
  const std::chrono::milliseconds silence(
      std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
  return (info.tcpi_probes > 0 || info.tcpi_retransmits > 0) && silence >= min_silence;
}

// A peer sends with the default TTL of 64. A socket filter would need CAP_NET_ADMIN.
void discard_incoming_segments(int descriptor, bool is_enabled) {
  set_option(descriptor, IPPROTO_IP, IP_MINTTL, is_enabled ? kMaxHopCount : 0);
  set_option(descriptor, IPPROTO_IPV6, IPV6_MINHOPCOUNT, is_enabled ? kMaxHopCount : 0);
}

}  // namespace tocsin
