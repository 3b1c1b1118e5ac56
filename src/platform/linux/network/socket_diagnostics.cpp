#include "platform/linux/network/socket_diagnostics.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <cstring>

namespace tocsin {
namespace {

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

bool request_diagnostics(int diagnostics_socket, Protocol protocol, const sockaddr* source,
                         const sockaddr* destination, DiagnosticsBuffer& reply) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  const bool is_tcp = protocol == Protocol::Tcp;
  request.header = {sizeof(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0};
  request.body.sdiag_family = static_cast<std::uint8_t>(destination->sa_family);
  request.body.sdiag_protocol = is_tcp ? IPPROTO_TCP : IPPROTO_UDP;
  request.body.idiag_ext = is_tcp ? 1 << (INET_DIAG_INFO - 1) : 1 << (INET_DIAG_SKMEMINFO - 1);
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = split_address(source, id.idiag_src);
  id.idiag_dport = split_address(destination, id.idiag_dst);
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
  const ByteView attribute = find_diagnostics_attribute(reply.data(), INET_DIAG_SKMEMINFO);
  std::array<std::uint32_t, SK_MEMINFO_RCVBUF + 1> values{};
  if (attribute.size() < sizeof(values)) return std::nullopt;
  std::memcpy(values.data(), attribute.data(), sizeof(values));
  return ReceiveBufferUsage{values[SK_MEMINFO_RMEM_ALLOC], values[SK_MEMINFO_RCVBUF]};
}

std::size_t count_unread_tcp_bytes(int diagnostics_socket, const sockaddr* server,
                                   const sockaddr* client) {
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(diagnostics_socket, Protocol::Tcp, server, client, reply)) return 0;
  const auto* summary = static_cast<const inet_diag_msg*>(NLMSG_DATA(reply.data()));
  // The lookup falls back to the listener.
  return summary->id.idiag_dport == 0 ? 0 : summary->idiag_rqueue;
}

}  // namespace tocsin
