#include "platform/inet_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace tocsin {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kKeepaliveIdleSeconds = 300;
constexpr int kUdpReceiveBufferBytes = 4 << 20;  // The kernel caps it at net.core.rmem_max.

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> bytes{};
};

bool set_option(int descriptor, int level, int name, int value = 1) {
  return setsockopt(descriptor, level, name, &value, sizeof(value)) == 0;
}

FileDescriptor open_socket(Protocol protocol, const SocketAddress& address) {
  const int type = protocol == Protocol::Tcp ? SOCK_STREAM : SOCK_DGRAM;
  return FileDescriptor(socket(address.data()->sa_family, type | kSocketFlags, 0));
}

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
    case EPIPE:
      return tl::make_unexpected(SocketError::Reset);
    default:
      return tl::make_unexpected(SocketError::Failed);
  }
}

SocketResult<std::size_t> to_transfer_result(ssize_t length) {
  if (length < 0) return classify_errno();
  return static_cast<std::size_t>(length);
}

bool set_listener_options(int descriptor, Protocol protocol, bool is_ipv6) {
  if (is_ipv6 && !set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0)) return false;
  if (protocol == Protocol::Udp) {
    return set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kUdpReceiveBufferBytes) &&
           (is_ipv6 ? set_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO)
                    : set_option(descriptor, IPPROTO_IP, IP_PKTINFO));
  }
  return set_option(descriptor, SOL_SOCKET, SO_REUSEADDR) &&
         set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE) &&
         set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds) &&
         set_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
}

bool bind_transparently(int descriptor, const asio::ip::address& source) {
  const SocketAddress address(source, 0);
  return (source.is_v6() ? set_option(descriptor, IPPROTO_IPV6, IPV6_TRANSPARENT)
                         : set_option(descriptor, IPPROTO_IP, IP_TRANSPARENT)) &&
         set_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT) &&
         bind(descriptor, address.data(), address.size()) == 0;
}

asio::ip::address decode_packet_information(const cmsghdr& control) {
  if (control.cmsg_level == IPPROTO_IP) {
    in_pktinfo information{};
    std::memcpy(&information, CMSG_DATA(&control), sizeof(information));
    return asio::ip::address_v4(ntohl(information.ipi_spec_dst.s_addr));
  }
  asio::ip::address_v6::bytes_type bytes;
  std::memcpy(bytes.data(), CMSG_DATA(&control) + offsetof(in6_pktinfo, ipi6_addr), bytes.size());
  return asio::ip::address_v6(bytes);
}

template <typename Information>
std::size_t encode_control(ControlBuffer& buffer, int level, int type,
                           const Information& information) {
  const cmsghdr header{
      .cmsg_len = CMSG_LEN(sizeof(information)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(buffer.bytes.data(), &header, sizeof(header));
  std::memcpy(buffer.bytes.data() + CMSG_LEN(0), &information, sizeof(information));
  return CMSG_SPACE(sizeof(information));
}

std::size_t encode_packet_information(ControlBuffer& buffer, const asio::ip::address& source) {
  if (source.is_v4()) {
    return encode_control(buffer, IPPROTO_IP, IP_PKTINFO,
                          in_pktinfo{.ipi_spec_dst = {htonl(source.to_v4().to_uint())}});
  }
  in6_pktinfo information{};
  std::memcpy(&information.ipi6_addr, source.to_v6().to_bytes().data(), sizeof(in6_addr));
  return encode_control(buffer, IPPROTO_IPV6, IPV6_PKTINFO, information);
}

}  // namespace

Result<SocketAddress> to_socket_address(const Endpoint& endpoint) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(endpoint.address, error);
  if (error) return make_error("\"{}\" is not an IP address", escape_bytes(endpoint.address));
  return SocketAddress(address, endpoint.port);
}

Endpoint to_endpoint(const SocketAddress& address) {
  return {address.address().to_string(), address.port()};
}

asio::ip::address unmap_address(const asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6());
  }
  return address;
}

SocketAddress unmap_address(const SocketAddress& address) {
  return {unmap_address(address.address()), address.port()};
}

Result<FileDescriptor> open_listener(Protocol protocol, const SocketAddress& address) {
  FileDescriptor listener = open_socket(protocol, address);
  // The kernel caps the backlog at net.core.somaxconn.
  if (!listener.is_valid() ||
      !set_listener_options(listener.get(), protocol, address.address().is_v6()) ||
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

Result<FileDescriptor> start_connect(Protocol protocol, const SocketAddress& destination,
                                     const std::optional<asio::ip::address>& transparent_source) {
  FileDescriptor result = open_socket(protocol, destination);
  if (!result.is_valid() ||
      (protocol == Protocol::Tcp && !set_option(result.get(), IPPROTO_TCP, TCP_NODELAY)) ||
      (transparent_source && !bind_transparently(result.get(), *transparent_source)) ||
      (connect(result.get(), destination.data(), destination.size()) != 0 &&
       errno != EINPROGRESS)) {
    return make_socket_error("connect to", protocol, destination);
  }
  return result;
}

Result<> check_transparent_permission() {
  const FileDescriptor probe = open_socket(Protocol::Tcp, SocketAddress());
  if (!probe.is_valid() || !set_option(probe.get(), IPPROTO_IP, IP_TRANSPARENT)) {
    return make_system_error("client_address=\"transparent\" needs CAP_NET_RAW");
  }
  return {};
}

std::size_t get_descriptor_limit() { return sysconf(_SC_OPEN_MAX); }

SocketAddress get_local_address(int descriptor) {
  SocketAddress address;
  auto length = static_cast<socklen_t>(address.capacity());
  getsockname(descriptor, address.data(), &length);
  return unmap_address(address);
}

SocketResult<std::size_t> receive_some(int descriptor, std::span<char> buffer) {
  return to_transfer_result(recv(descriptor, buffer.data(), buffer.size(), MSG_DONTWAIT));
}

SocketResult<std::size_t> send_some(int descriptor, ByteView data) {
  return to_transfer_result(
      send(descriptor, data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
}

void shut_down_output(int descriptor) { shutdown(descriptor, SHUT_WR); }

void enable_reset_on_close(int descriptor) {
  const linger value{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &value, sizeof(value));
}

SocketResult<std::size_t> receive_datagram(int listener, std::span<char> buffer,
                                           DatagramAddresses& addresses) {
  iovec vector{buffer.data(), buffer.size()};
  ControlBuffer control;
  msghdr message{.msg_name = addresses.peer.data(),
                 .msg_namelen = static_cast<socklen_t>(addresses.peer.capacity()),
                 .msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = sizeof(control)};
  auto length = to_transfer_result(recvmsg(listener, &message, 0));
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); length && header != nullptr) {
    addresses.local = decode_packet_information(*header);
  }
  return length;
}

SocketResult<std::size_t> send_datagram(int listener, ByteView data,
                                        const DatagramAddresses& addresses) {
  iovec vector{const_cast<char*>(data.data()), data.size()};
  ControlBuffer control;
  const msghdr message{.msg_name = const_cast<sockaddr*>(addresses.peer.data()),
                       .msg_namelen = static_cast<socklen_t>(addresses.peer.size()),
                       .msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = &control,
                       .msg_controllen = encode_packet_information(control, addresses.local)};
  return to_transfer_result(sendmsg(listener, &message, 0));
}

}  // namespace tocsin
