#include "sandbox/linux/replay/socket_lookup.h"

#include "common/replay_script.h"
#include "common/socket_index.h"
#include "platform/inet_socket.h"
#include "platform/socket_queues.h"
#include "sandbox/linux/spec/private_port.h"

namespace tocsin {
namespace {

bool has_listener(int diagnostics_socket, Protocol protocol, const Endpoint& endpoint) {
  const SocketAddress address = to_socket_address(endpoint).value();
  if (protocol == Protocol::Tcp)
    return count_free_backlog_slots(diagnostics_socket, address.data()).has_value();
  const SocketAddress source(address.protocol(), 0);
  return query_udp_receive_buffer(diagnostics_socket, source.data(), address.data()).has_value();
}

}  // namespace

Endpoint find_socket_endpoint(int diagnostics_socket, Protocol protocol, const Endpoint& first,
                              std::size_t socket_index) {
  if (socket_index == 0) return first;
  const bool is_ipv6_only = socket_index >= kFirstIpv6SocketIndex;
  std::size_t next_index = is_ipv6_only ? kFirstIpv6SocketIndex : 0;
  for (std::size_t index = 0; index < kMaxSocketCount; ++index) {
    Endpoint endpoint{make_further_address(index, is_ipv6_only), first.port};
    if (index == 0 && !is_ipv6_only) endpoint = first;
    if (has_listener(diagnostics_socket, protocol, endpoint) && next_index++ == socket_index)
      return endpoint;
  }
  return first;
}

}  // namespace tocsin
