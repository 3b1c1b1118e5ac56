#include "platform/routes.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "common/bytes.h"
#include "platform/file_descriptor.h"

namespace tocsin {
namespace {

struct RouteHeader {
  nlmsghdr message;
  rtmsg route;
};

template <typename Value>
Bytes copy_representation(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

Bytes encode_attribute(std::uint16_t type, const asio::ip::address& address) {
  const Bytes value = address.is_v4() ? copy_representation(address.to_v4().to_bytes())
                                      : copy_representation(address.to_v6().to_bytes());
  return copy_representation(rtattr{static_cast<std::uint16_t>(RTA_LENGTH(value.size())), type}) +
         value;
}

}  // namespace

bool is_routed_locally(const asio::ip::address& destination) {
  const Bytes attributes = encode_attribute(RTA_DST, destination);
  RouteHeader header{
      {.nlmsg_len = static_cast<std::uint32_t>(sizeof(header) + attributes.size()),
       .nlmsg_type = RTM_GETROUTE,
       .nlmsg_flags = NLM_F_REQUEST},
      {.rtm_family = static_cast<std::uint8_t>(destination.is_v4() ? AF_INET : AF_INET6)}};
  const Bytes request = copy_representation(header) + attributes;
  const FileDescriptor kernel(
      socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (send(kernel.get(), request.data(), request.size(), 0) < 0 ||
      recv(kernel.get(), &header, sizeof(header), 0) != sizeof(header)) {
    return true;
  }
  return header.message.nlmsg_type == RTM_NEWROUTE && header.route.rtm_type == RTN_LOCAL;
}

}  // namespace tocsin
