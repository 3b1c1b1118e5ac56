#include "transport/source_address.h"

#include <array>
#include <asio/io_context.hpp>
#include <cstring>

namespace tocsin {
namespace {

// The layout that the WSA_CMSG macros describe.
template <typename Value>
struct ControlMessage {
  WSACMSGHDR header;
  Value value;
};

template <typename Value>
bool send_with_control(asio::ip::udp::socket& socket, asio::ip::udp::endpoint destination,
                       ByteView datagram, int level, int type, const Value& value) {
  ControlMessage<Value> control{{sizeof(WSACMSGHDR) + sizeof(Value), level, type}, value};
  WSABUF buffer{static_cast<ULONG>(datagram.size()), const_cast<char*>(datagram.data())};
  WSAMSG message{.name = destination.data(),
                 .namelen = static_cast<INT>(destination.size()),
                 .lpBuffers = &buffer,
                 .dwBufferCount = 1,
                 .Control = {sizeof(control), reinterpret_cast<char*>(&control)}};
  DWORD sent_bytes = 0;
  return WSASendMsg(socket.native_handle(), &message, 0, &sent_bytes, nullptr, nullptr) == 0;
}

}  // namespace

// Windows withdraws the addresses of an interface that has no link.
bool is_active_local_address(const asio::ip::address& address) {
  asio::io_context io_context;
  asio::ip::udp::socket socket(io_context);
  const asio::ip::udp::endpoint endpoint(address, 0);
  std::error_code error;
  socket.open(endpoint.protocol(), error);
  if (!error) socket.bind(endpoint, error);
  return !error;
}

bool send_datagram_from(asio::ip::udp::socket& socket, const asio::ip::address& source,
                        const asio::ip::udp::endpoint& destination, ByteView datagram) {
  if (source.is_v4()) {
    IN_PKTINFO information{};
    information.ipi_addr.s_addr = htonl(source.to_v4().to_uint());
    return send_with_control(socket, destination, datagram, IPPROTO_IP, IP_PKTINFO, information);
  }
  IN6_PKTINFO information{};
  std::memcpy(&information.ipi6_addr, source.to_v6().to_bytes().data(), sizeof(IN6_ADDR));
  return send_with_control(socket, destination, datagram, IPPROTO_IPV6, IPV6_PKTINFO, information);
}

}  // namespace tocsin
