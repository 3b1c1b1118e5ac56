#include "transport/source_address.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <array>
#include <cstring>
#include <memory>

namespace tocsin {
namespace {

bool has_address(const ifaddrs& interface, const asio::ip::address& address) {
  const sockaddr* candidate = interface.ifa_addr;
  if (candidate == nullptr || candidate->sa_family != (address.is_v4() ? AF_INET : AF_INET6))
    return false;
  asio::ip::udp::endpoint endpoint;
  std::memcpy(endpoint.data(), candidate,
              address.is_v4() ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  return endpoint.address() == address;
}

template <typename Value>
void set_control_message(msghdr& message, int level, int type, const Value& value) {
  message.msg_controllen = CMSG_SPACE(sizeof(value));
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {.cmsg_len = CMSG_LEN(sizeof(value)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(header), &value, sizeof(value));
}

}  // namespace

bool is_active_local_address(const asio::ip::address& address) {
  if (address.is_loopback()) return true;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return false;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  for (const ifaddrs* interface = first; interface != nullptr; interface = interface->ifa_next) {
    if ((interface->ifa_flags & IFF_RUNNING) != 0 && has_address(*interface, address)) return true;
  }
  return false;
}

bool send_datagram_from(asio::ip::udp::socket& socket, const asio::ip::address& source,
                        const asio::ip::udp::endpoint& destination, ByteView datagram) {
  asio::ip::udp::endpoint name = destination;
  iovec buffer{const_cast<char*>(datagram.data()), datagram.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  msghdr message{.msg_name = name.data(),
                 .msg_namelen = static_cast<socklen_t>(name.size()),
                 .msg_iov = &buffer,
                 .msg_iovlen = 1,
                 .msg_control = control.data()};
  if (source.is_v4()) {
    set_control_message(message, IPPROTO_IP, IP_PKTINFO,
                        in_pktinfo{.ipi_spec_dst = {htonl(source.to_v4().to_uint())}});
  } else {
    in6_pktinfo information{};
    std::memcpy(&information.ipi6_addr, source.to_v6().to_bytes().data(), sizeof(in6_addr));
    set_control_message(message, IPPROTO_IPV6, IPV6_PKTINFO, information);
  }
  return sendmsg(socket.native_handle(), &message, 0) >= 0;
}

}  // namespace tocsin
