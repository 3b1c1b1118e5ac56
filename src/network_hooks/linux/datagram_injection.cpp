#include "network_hooks/linux/datagram_injection.h"

#include <sys/socket.h>

#include "network_hooks/linux/flow_key.h"

namespace tocsin {
namespace {

// Only the route to a local address has that address as its source.
bool is_local_address(const SocketAddress& address) {
  const FileDescriptor probe(socket(address.data()->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return address.address().is_loopback() ||
         (connect(probe.get(), address.data(), address.size()) == 0 &&
          get_local_address(probe.get()).address() == address.address());
}

}  // namespace

bool inject_packet(ByteView packet, const FlowKey& flow, std::uint32_t interface_index,
                   std::uint32_t mark) {
  SocketAddress destination = get_service_endpoint(flow);
  if (const asio::ip::address address = destination.address();
      address.is_v6() && address.to_v6().is_link_local())
    destination.address(asio::ip::address_v6(address.to_v6().to_bytes(), interface_index));
  if (!is_local_address(destination)) return false;
  destination.port(0);
  const FileDescriptor sender(
      socket(destination.data()->sa_family, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, IPPROTO_RAW));
  setsockopt(sender.get(), SOL_SOCKET, SO_PRIORITY, &mark, sizeof(mark));
  return sendto(sender.get(), packet.data(), packet.size(), 0, destination.data(),
                destination.size()) >= 0;
}

}  // namespace tocsin
