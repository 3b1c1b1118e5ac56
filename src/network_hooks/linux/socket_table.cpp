#include "network_hooks/linux/socket_table.h"

#include <libmnl/libmnl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
// The kernel's headers need the C library's.
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>

#include <cstring>
#include <optional>

#include "network_hooks/linux/netlink_socket.h"
#include "network_hooks/linux/network_hooks.h"

namespace tocsin {
namespace {

struct Request {
  nlmsghdr header{sizeof(Request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST};
  inet_diag_req_v2 body{};
};

const inet_diag_msg& get_body(const nlmsghdr& message) {
  return *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&message));
}

SocketEntry parse_entry(const nlmsghdr& message, std::uint32_t protocol) {
  const inet_diag_msg& body = get_body(message);
  SocketEntry entry{protocol, std::to_array(body.id.idiag_src), ntohs(body.id.idiag_sport),
                    body.idiag_inode};
  if (body.idiag_family == AF_INET) entry.address = {0, 0, htonl(0xffff), entry.address[0]};
  mnl_attr_parse(
      &message, sizeof(body),
      [](const nlattr* attribute, void* context) {
        auto& result = *static_cast<SocketEntry*>(context);
        if (mnl_attr_get_type(attribute) == INET_DIAG_CGROUP_ID)
          result.cgroup_id = mnl_attr_get_u64(attribute);
        if (mnl_attr_get_type(attribute) == INET_DIAG_SKV6ONLY)
          result.is_dual_stack = mnl_attr_get_u8(attribute) == 0 && result.address == kIpv6Wildcard;
        return MNL_CB_OK;
      },
      &entry);
  return entry;
}

Result<> append_sockets(int diagnostics_socket, std::uint8_t protocol, std::uint32_t states,
                        std::vector<SocketEntry>& entries) {
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    Request request{.body = {family, protocol, 0, 0, states}};
    request.header.nlmsg_flags |= NLM_F_DUMP;
    errno = exchange_netlink_messages(
        diagnostics_socket, get_message_bytes(request.header),
        [&](const nlmsghdr& message) { entries.push_back(parse_entry(message, protocol)); });
    if (errno != 0)
      return make_system_error("cannot list sockets; it needs the modules tcp_diag and udp_diag");
  }
  return {};
}

}  // namespace

Result<std::vector<SocketEntry>> list_server_sockets(int diagnostics_socket) {
  std::vector<SocketEntry> entries;
  TOCSIN_RETURN_IF_ERROR(append_sockets(diagnostics_socket, IPPROTO_TCP, 1 << TCP_LISTEN, entries));
  TOCSIN_RETURN_IF_ERROR(append_sockets(diagnostics_socket, IPPROTO_UDP, 1 << TCP_CLOSE, entries));
  return entries;
}

Result<std::vector<SocketEntry>> list_tcp_connections(int diagnostics_socket) {
  constexpr std::uint32_t kStates = 1 << TCP_ESTABLISHED | 1 << TCP_FIN_WAIT1 | 1 << TCP_FIN_WAIT2;
  std::vector<SocketEntry> entries;
  TOCSIN_RETURN_IF_ERROR(append_sockets(diagnostics_socket, IPPROTO_TCP, kStates, entries));
  return entries;
}

// The look-up of an ended connection finds the listener, so SOCK_DESTROY gets a checked cookie.
void destroy_tcp_connection(int diagnostics_socket, const FlowKey& flow,
                            std::uint32_t interface_index) {
  Request request{.body = {.sdiag_family = AF_INET6,  // It also finds IPv4-mapped addresses.
                           .sdiag_protocol = IPPROTO_TCP,
                           .id = {.idiag_sport = htons(flow.service_port),
                                  .idiag_dport = htons(flow.client_port),
                                  .idiag_if = interface_index,
                                  .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  inet_diag_sockid& id = request.body.id;
  std::memcpy(id.idiag_src, flow.service_address, sizeof(id.idiag_src));
  std::memcpy(id.idiag_dst, flow.client_address, sizeof(id.idiag_dst));
  std::optional<inet_diag_msg> found;
  std::ignore =
      exchange_netlink_messages(diagnostics_socket, get_message_bytes(request.header),
                                [&](const nlmsghdr& message) { found = get_body(message); });
  if (!found || found->idiag_state == TCP_LISTEN) return;
  std::memcpy(id.idiag_cookie, found->id.idiag_cookie, sizeof(id.idiag_cookie));
  request.header.nlmsg_type = SOCK_DESTROY;
  std::ignore = exchange_netlink_messages(diagnostics_socket, get_message_bytes(request.header));
}

}  // namespace tocsin
