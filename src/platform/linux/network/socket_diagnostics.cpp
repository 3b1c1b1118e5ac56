#include "platform/linux/network/socket_diagnostics.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

#include "platform/socket_option.h"

namespace tocsin {
namespace {

// The mark is a send buffer size: an unprivileged process can set it, and sock_diag reports it
// (doubled, as socket(7) describes). The kernel's own sizes are multiples of 4.
constexpr int kOrphanSendBufferBytes = 100'003;

// Copies the IP address to address_words and returns the port, both in network byte order.
std::uint16_t split_address(const sockaddr* address, std::uint32_t* address_words) {
  if (address->sa_family == AF_INET6) {
    const auto* ipv6_address = reinterpret_cast<const sockaddr_in6*>(address);
    std::memcpy(address_words, &ipv6_address->sin6_addr, sizeof(in6_addr));
    return ipv6_address->sin6_port;
  }
  const auto* ipv4_address = reinterpret_cast<const sockaddr_in*>(address);
  *address_words = ipv4_address->sin_addr.s_addr;
  return ipv4_address->sin_port;
}

}  // namespace

FileDescriptor open_diagnostics_socket() {
  return FileDescriptor(
      socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
}

DiagnosticsRequest make_diagnostics_request(Protocol protocol, std::uint8_t family) {
  const bool is_tcp = protocol == Protocol::Tcp;
  DiagnosticsRequest request{};
  request.header = {sizeof(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0};
  request.body.sdiag_family = family;
  request.body.sdiag_protocol = is_tcp ? IPPROTO_TCP : IPPROTO_UDP;
  request.body.idiag_ext =
      (is_tcp ? 1 << (INET_DIAG_INFO - 1) : 0) | 1 << (INET_DIAG_SKMEMINFO - 1);
  return request;
}

bool request_diagnostics(int diagnostics_socket, Protocol protocol, const sockaddr* source,
                         const sockaddr* destination, DiagnosticsBuffer& reply,
                         std::uint32_t interface_index) {
  DiagnosticsRequest request =
      make_diagnostics_request(protocol, static_cast<std::uint8_t>(destination->sa_family));
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = split_address(source, id.idiag_src);
  id.idiag_dport = split_address(destination, id.idiag_dst);
  id.idiag_if = interface_index;
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  send(diagnostics_socket, &request, sizeof(request), 0);

  const ssize_t length = recv(diagnostics_socket, reply.data(), sizeof(reply), 0);
  return NLMSG_OK(reply.data(), length) && reply[0].nlmsg_type == SOCK_DIAG_BY_FAMILY;
}

ByteView find_diagnostics_attribute(const nlmsghdr* reply, int attribute_type) {
  const auto* summary = static_cast<const inet_diag_msg*>(NLMSG_DATA(reply));
  auto length = static_cast<int>(reply->nlmsg_len - NLMSG_LENGTH(sizeof(*summary)));
  for (const auto* attribute = reinterpret_cast<const rtattr*>(summary + 1);
       RTA_OK(attribute, length); attribute = RTA_NEXT(attribute, length)) {
    if (attribute->rta_type == attribute_type) {
      return {static_cast<const char*>(RTA_DATA(attribute)), RTA_PAYLOAD(attribute)};
    }
  }
  return {};
}

std::optional<ReceiveBufferUsage> query_udp_receive_buffer(int diagnostics_socket,
                                                           const sockaddr* source,
                                                           const sockaddr* destination) {
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(diagnostics_socket, Protocol::Udp, source, destination, reply)) {
    return std::nullopt;
  }
  const auto values =
      read_diagnostics_attribute<SocketMemoryInfo>(reply.data(), INET_DIAG_SKMEMINFO);
  if (values[SK_MEMINFO_RCVBUF] == 0) return std::nullopt;
  return ReceiveBufferUsage{values[SK_MEMINFO_RMEM_ALLOC], values[SK_MEMINFO_RCVBUF]};
}

std::optional<std::size_t> count_free_backlog_slots(int diagnostics_socket, const sockaddr* server,
                                                    std::uint16_t sample_number) {
  // No connection has an unspecified peer address. Both families have the port at the same offset.
  const sockaddr_in6 client{.sin6_family = server->sa_family, .sin6_port = sample_number};
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(diagnostics_socket, Protocol::Tcp, server,
                           reinterpret_cast<const sockaddr*>(&client), reply)) {
    return std::nullopt;
  }
  // The queue is full only when its length exceeds the backlog.
  const auto* summary = static_cast<const inet_diag_msg*>(NLMSG_DATA(reply.data()));
  return std::max<std::int64_t>(0, std::int64_t{1} + summary->idiag_wqueue - summary->idiag_rqueue);
}

bool is_tcp_handshake_pending(int diagnostics_socket, const sockaddr* local,
                              const sockaddr* remote) {
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(diagnostics_socket, Protocol::Tcp, local, remote, reply)) return false;
  const auto* summary = static_cast<const inet_diag_msg*>(NLMSG_DATA(reply.data()));
  return summary->idiag_state == kTcpSynSentState || summary->idiag_state == kTcpSynReceivedState;
}

std::size_t count_unread_tcp_bytes(int diagnostics_socket, const sockaddr* server,
                                   const sockaddr* client) {
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(diagnostics_socket, Protocol::Tcp, server, client, reply)) return 0;
  const auto* summary = static_cast<const inet_diag_msg*>(NLMSG_DATA(reply.data()));
  // The lookup falls back to the listener.
  return summary->id.idiag_dport == 0 ? 0 : summary->idiag_rqueue;
}

std::optional<std::uint64_t> count_orphan_read_bytes(int diagnostics_socket, const sockaddr* server,
                                                     const sockaddr* client) {
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(diagnostics_socket, Protocol::Tcp, server, client, reply) ||
      read_diagnostics_attribute<SocketMemoryInfo>(
          reply.data(), INET_DIAG_SKMEMINFO)[SK_MEMINFO_SNDBUF] != 2 * kOrphanSendBufferBytes) {
    return std::nullopt;
  }
  const auto* summary = static_cast<const inet_diag_msg*>(NLMSG_DATA(reply.data()));
  return read_diagnostics_attribute<tcp_info>(reply.data(), INET_DIAG_INFO).tcpi_bytes_received -
         summary->idiag_rqueue;
}

bool mark_connection_orphaned(int socket) {
  if (!set_option(socket, SOL_SOCKET, SO_SNDBUF, kOrphanSendBufferBytes)) return false;
  pollfd entry{socket, POLLRDHUP, 0};
  if (poll(&entry, 1, 0) == 0) return shutdown(socket, SHUT_WR) == 0;
  // A second FIN would end the connection, and sock_diag would no longer find it.
  int unread_bytes = 0;
  ioctl(socket, FIONREAD, &unread_bytes);
  return unread_bytes > 0 && send(socket, "", 1, MSG_OOB | MSG_DONTWAIT | MSG_NOSIGNAL) == 1;
}

}  // namespace tocsin
