#include "platform/linux/network/socket_status.h"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include "platform/linux/network/socket_diagnostics.h"

namespace tocsin {
namespace {

using Kind = SocketStatus::Kind;

// In network byte order. Both families have it at the same offset.
std::uint16_t get_port(const sockaddr* address) {
  return reinterpret_cast<const sockaddr_in*>(address)->sin_port;
}

SocketStatus parse_status(const nlmsghdr* reply, Protocol protocol) {
  const auto& summary = *static_cast<const inet_diag_msg*>(NLMSG_DATA(reply));
  SocketStatus status{
      .cookie = std::uint64_t{summary.id.idiag_cookie[1]} << 32 | summary.id.idiag_cookie[0],
      .cgroup_id = read_diagnostics_attribute<std::uint64_t>(reply, INET_DIAG_CGROUP_ID),
      .port = ntohs(summary.id.idiag_sport),
      .is_bound_to_interface = summary.id.idiag_if != 0,
      .has_retransmitted = summary.idiag_retrans != 0,
      .has_descriptor = summary.idiag_inode != 0};
  if (protocol == Protocol::Udp) {
    const auto memory = read_diagnostics_attribute<SocketMemoryInfo>(reply, INET_DIAG_SKMEMINFO);
    status.used_capacity = memory[SK_MEMINFO_RMEM_ALLOC];
    status.capacity = memory[SK_MEMINFO_RCVBUF];
  } else if (summary.idiag_state == kTcpListenState) {
    status.kind = Kind::Listener;
    status.used_capacity = summary.idiag_rqueue;
    status.capacity = std::size_t{summary.idiag_wqueue} + 1;  // The queue holds backlog + 1.
  } else {
    const auto information = read_diagnostics_attribute<tcp_info>(reply, INET_DIAG_INFO);
    status.kind = summary.idiag_state == kTcpSynReceivedState ? Kind::Handshake : Kind::Connection;
    status.received_bytes = information.tcpi_bytes_received;
    status.unread_bytes = summary.idiag_rqueue;
    status.acknowledged_bytes = information.tcpi_bytes_acked;
    status.unacknowledged_bytes = summary.idiag_wqueue;
    status.input_idle_duration = std::chrono::milliseconds(information.tcpi_last_data_recv);
  }
  return status;
}

}  // namespace

std::vector<SocketStatus> list_receivers(int diagnostics_socket, Protocol protocol,
                                         std::uint16_t port, TcpScope scope) {
  std::uint32_t tcp_states = 1U << kTcpListenState;
  if (scope >= TcpScope::Handshakes) tcp_states |= 1U << kTcpSynReceivedState;
  if (scope >= TcpScope::Connections)
    tcp_states |= 1U << kTcpEstablishedState | 1U << kTcpCloseWaitState;
  std::vector<SocketStatus> sockets;
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    DiagnosticsRequest request = make_diagnostics_request(protocol, family);
    request.header.nlmsg_flags |= NLM_F_DUMP;
    request.body.idiag_states = protocol == Protocol::Tcp ? tcp_states : UINT32_MAX;
    request.body.id.idiag_sport = htons(port);
    send(diagnostics_socket, &request, sizeof(request), 0);
    std::array<nlmsghdr, 2048> buffer;
    for (ssize_t length = 0;
         (length = recv(diagnostics_socket, buffer.data(), sizeof(buffer), MSG_DONTWAIT)) > 0;) {
      for (const nlmsghdr* reply = buffer.data();
           NLMSG_OK(reply, length) && reply->nlmsg_type == SOCK_DIAG_BY_FAMILY;
           reply = NLMSG_NEXT(reply, length))
        sockets.push_back(parse_status(reply, protocol));
    }
  }
  return sockets;
}

std::optional<SocketStatus> query_socket_status(int diagnostics_socket, Protocol protocol,
                                                const sockaddr* client, const sockaddr* server,
                                                std::uint32_t interface_index) {
  const bool is_tcp = protocol == Protocol::Tcp;
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(diagnostics_socket, protocol, is_tcp ? server : client,
                           is_tcp ? client : server, reply, interface_index))
    return std::nullopt;
  return parse_status(reply.data(), protocol);
}

std::optional<SocketStatus> query_receiver_status(int diagnostics_socket, Protocol protocol,
                                                  const sockaddr* client, const sockaddr* server,
                                                  std::uint32_t interface_index) {
  auto status = query_socket_status(diagnostics_socket, protocol, client, server, interface_index);
  if (status && protocol == Protocol::Tcp && status->kind != Kind::Listener) {
    // No connection has an unspecified peer address.
    const sockaddr_in6 peer{.sin6_family = client->sa_family, .sin6_port = get_port(client)};
    status = query_socket_status(diagnostics_socket, protocol,
                                 reinterpret_cast<const sockaddr*>(&peer), server, interface_index);
  }
  if (status) return status;
  for (const SocketStatus& socket :
       list_receivers(diagnostics_socket, protocol, ntohs(get_port(server)))) {
    if (socket.is_bound_to_interface && (!status || socket.used_capacity > status->used_capacity))
      status = socket;
  }
  return status;
}

}  // namespace tocsin
