#include "sandbox/linux/replay/socket_lookup.h"

#include "common/replay_script.h"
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
  std::size_t open_count = 0;
  for (std::size_t index = 0; index < kMaxSocketCount; ++index) {
    Endpoint endpoint{index == 0 ? first.address : make_further_address(index), first.port};
    if (has_listener(diagnostics_socket, protocol, endpoint) && open_count++ == socket_index)
      return endpoint;
  }
  return first;
}

}  // namespace tocsin
