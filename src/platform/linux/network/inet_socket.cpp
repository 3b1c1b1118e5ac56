#include "platform/inet_socket.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "platform/socket_option.h"

namespace tocsin {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kKeepaliveIdleSeconds = 300;
constexpr int kUdpReceiveBufferBytes = 4 << 20;  // The kernel caps it at net.core.rmem_max.

tl::unexpected<Error> make_socket_error(std::string_view operation, Protocol protocol,
                                        const SocketAddress& address) {
  const std::error_code code(errno, std::generic_category());  // to_endpoint clears errno.
  return make_error("cannot {} {} {}: {}", operation, to_string(protocol),
                    to_string(to_endpoint(address)), code.message());
}

tl::unexpected<SocketError> classify_errno() {
  switch (errno) {
    case EAGAIN:
      return tl::make_unexpected(SocketError::WouldBlock);
    case EMFILE:
    case ENFILE:
    case ENOBUFS:
    case ENOMEM:
      return tl::make_unexpected(SocketError::OutOfResources);
    case ECONNRESET:
      return tl::make_unexpected(SocketError::Reset);
    case EPIPE:
      return tl::make_unexpected(SocketError::BrokenPipe);
    default:
      return tl::make_unexpected(SocketError::Failed);
  }
}

SocketResult<std::size_t> to_transfer_result(ssize_t length) {
  if (length < 0) return classify_errno();
  return static_cast<std::size_t>(length);
}

bool set_listener_options(int descriptor, Protocol protocol, const asio::ip::address& address) {
  const bool is_ipv6 = address.is_v6();
  if (is_ipv6 && !set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0)) return false;
  if (!set_option(descriptor, IPPROTO_IP, IP_FREEBIND)) return false;
  if (protocol == Protocol::Udp) {
    if (!set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kUdpReceiveBufferBytes)) return false;
    // Only a wildcard socket has to learn the source address of each reply.
    if (!unmap_address(address).is_unspecified()) return true;
    // The service joins the groups. IP_MULTICAST_ALL is on by default only for an IPv4 socket.
    return set_option(descriptor, IPPROTO_IP, IP_PKTINFO) &&
           set_option(descriptor, IPPROTO_IP, IP_MULTICAST_ALL) &&
           (!is_ipv6 || set_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO));
  }
  return set_option(descriptor, SOL_SOCKET, SO_REUSEADDR) &&
         set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE) &&
         set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds) &&
         set_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
}

}  // namespace

FileDescriptor open_socket(Protocol protocol, const SocketAddress& address) {
  const int type = protocol == Protocol::Tcp ? SOCK_STREAM : SOCK_DGRAM;
  return FileDescriptor(socket(address.data()->sa_family, type | kSocketFlags, 0));
}

Result<FileDescriptor> open_listener(Protocol protocol, const SocketAddress& address) {
  FileDescriptor listener = open_socket(protocol, address);
  // The kernel caps the backlog at net.core.somaxconn.
  if (!listener.is_valid() || !set_listener_options(listener.get(), protocol, address.address()) ||
      bind(listener.get(), address.data(), address.size()) != 0 ||
      (protocol == Protocol::Tcp && listen(listener.get(), UINT16_MAX) != 0)) {
    return make_socket_error("listen on", protocol, address);
  }
  return listener;
}

SocketResult<FileDescriptor> accept_client(int listener, SocketAddress* peer) {
  SocketAddress address;
  auto length = static_cast<socklen_t>(address.capacity());
  FileDescriptor client(accept4(listener, address.data(), &length, kSocketFlags));
  if (!client.is_valid()) return classify_errno();
  if (peer != nullptr) *peer = unmap_address(address);
  return client;
}

Result<FileDescriptor> start_connect(Protocol protocol, const SocketAddress& destination) {
  FileDescriptor result = open_socket(protocol, destination);
  if (!result.is_valid() ||
      (protocol == Protocol::Tcp && !set_option(result.get(), IPPROTO_TCP, TCP_NODELAY)) ||
      (connect(result.get(), destination.data(), destination.size()) != 0 &&
       errno != EINPROGRESS)) {
    return make_socket_error("connect to", protocol, destination);
  }
  return result;
}

Result<FileDescriptor> open_datagram_socket(const SocketAddress& source) {
  FileDescriptor result = open_socket(Protocol::Udp, source);
  if (!result.is_valid() ||
      !set_option(result.get(), SOL_SOCKET, SO_RCVBUF, kUdpReceiveBufferBytes) ||
      bind(result.get(), source.data(), source.size()) != 0) {
    return make_socket_error("bind", Protocol::Udp, source);
  }
  return result;
}

std::size_t get_descriptor_limit() { return sysconf(_SC_OPEN_MAX); }

SocketAddress get_local_address(int descriptor) {
  SocketAddress address;
  auto length = static_cast<socklen_t>(address.capacity());
  getsockname(descriptor, address.data(), &length);
  return unmap_address(address);
}

int get_incoming_cpu(int descriptor) {
  int cpu = -1;
  socklen_t length = sizeof(cpu);
  getsockopt(descriptor, SOL_SOCKET, SO_INCOMING_CPU, &cpu, &length);
  return cpu;
}

SocketResult<std::size_t> receive_some(int descriptor, std::span<char> buffer) {
  return to_transfer_result(recv(descriptor, buffer.data(), buffer.size(), MSG_DONTWAIT));
}

SocketResult<std::size_t> send_some(int descriptor, ByteView data) {
  return to_transfer_result(
      send(descriptor, data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
}

std::optional<char> receive_urgent_byte(int descriptor) {
  char byte = 0;
  if (sockatmark(descriptor) != 1 || recv(descriptor, &byte, 1, MSG_OOB | MSG_DONTWAIT) != 1)
    return std::nullopt;
  return byte;
}

SocketResult<std::size_t> send_urgent_byte(int descriptor, char byte) {
  return to_transfer_result(send(descriptor, &byte, 1, MSG_OOB | MSG_DONTWAIT | MSG_NOSIGNAL));
}

SocketResult<std::size_t> receive_datagram(int descriptor, std::span<char> buffer,
                                           SocketAddress& source) {
  auto length = static_cast<socklen_t>(source.capacity());
  return to_transfer_result(
      recvfrom(descriptor, buffer.data(), buffer.size(), MSG_DONTWAIT, source.data(), &length));
}

SocketResult<std::size_t> send_datagram(int descriptor, ByteView data,
                                        const SocketAddress& destination) {
  return to_transfer_result(sendto(descriptor, data.data(), data.size(), MSG_DONTWAIT,
                                   destination.data(), destination.size()));
}

std::size_t count_unacknowledged_bytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, SIOCOUTQ, &byte_count);
  return byte_count;
}

std::uint32_t count_dropped_datagrams(int descriptor) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t length = sizeof(values);
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &length);
  return values[SK_MEMINFO_DROPS];
}

void shut_down_output(int descriptor) { shutdown(descriptor, SHUT_WR); }

void enable_reset_on_close(int descriptor, bool is_enabled) {
  const linger value{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &value, sizeof(value));
}

}  // namespace tocsin
