#include "network_hooks/linux/netlink_socket.h"

#include <libmnl/libmnl.h>

#include <array>

namespace tocsin {

Result<FileDescriptor> open_netlink_socket(int protocol) {
  FileDescriptor descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, protocol));
  if (!descriptor.is_valid())
    return make_system_error("cannot open a netlink socket of protocol={}", protocol);
  return descriptor;
}

std::uint64_t get_socket_cookie(int socket) {
  std::uint64_t cookie = 0;
  socklen_t length = sizeof(cookie);
  getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &length);
  return cookie;
}

int exchange_netlink_messages(int socket, ByteView messages,
                              const std::function<void(const nlmsghdr&)>& visitor) {
  if (send(socket, messages.data(), messages.size(), 0) < 0) return errno;
  alignas(nlmsghdr) std::array<char, 32768> buffer;
  int error_number = 0;
  for (int length = 0;
       (length = static_cast<int>(recv(socket, buffer.data(), buffer.size(), 0))) > 0;) {
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data());
         mnl_nlmsg_ok(message, length); message = mnl_nlmsg_next(message, &length)) {
      if (message->nlmsg_type == NLMSG_ERROR || message->nlmsg_type == NLMSG_DONE) {
        if (error_number == 0) error_number = -*static_cast<int*>(mnl_nlmsg_get_payload(message));
      } else if (visitor) {
        visitor(*message);
      }
    }
  }
  return error_number;
}

ByteView get_message_bytes(const nlmsghdr& message) {
  return {reinterpret_cast<const char*>(&message), NLMSG_ALIGN(message.nlmsg_len)};
}

}  // namespace tocsin
