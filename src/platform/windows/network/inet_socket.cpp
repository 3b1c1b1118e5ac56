#include "platform/inet_socket.h"

#include <mstcpip.h>

#include "platform/windows/io/poll_interest.h"
#include "platform/windows/network/winsock.h"

namespace tocsin {
namespace {

constexpr int kKeepaliveIdleSeconds = 300;
constexpr int kUdpReceiveBufferBytes = 4 << 20;
// Winsock accepts a send of any length while its buffer has room, and keeps all of it in the
// kernel.
constexpr std::size_t kMaxSendBytes = std::size_t{256} << 10;
constexpr int kTcpKeepIdleOption = 3;  // TCP_KEEPIDLE

template <typename Value>
void control_socket(int socket, DWORD control_code, Value value) {
  DWORD length = 0;
  WSAIoctl(socket, control_code, &value, sizeof(value), nullptr, 0, &length, nullptr, nullptr);
}

// Without SO_EXCLUSIVEADDRUSE another process could bind the port too, and take its traffic.
bool bind_exclusively(int socket, const SocketAddress& address) {
  return set_option(socket, SOL_SOCKET, SO_EXCLUSIVEADDRUSE) &&
         bind(socket, address.data(), static_cast<int>(address.size())) == 0;
}

tl::unexpected<Error> make_socket_error(std::string_view operation, Protocol protocol,
                                        const SocketAddress& address) {
  const DWORD code = GetLastError();
  return make_error("cannot {} {} {}: {}", operation, to_string(protocol),
                    to_string(to_endpoint(address)), describe_win32_error(code));
}

tl::unexpected<SocketError> classify_last_error() {
  switch (WSAGetLastError()) {
    case WSAEWOULDBLOCK:
      return tl::make_unexpected(SocketError::WouldBlock);
    case WSAEMFILE:
    case WSAENOBUFS:
      return tl::make_unexpected(SocketError::OutOfResources);
    case WSAECONNRESET:
    case WSAECONNABORTED:
      return tl::make_unexpected(SocketError::Reset);
    case WSAESHUTDOWN:
      return tl::make_unexpected(SocketError::BrokenPipe);
    default:
      return tl::make_unexpected(SocketError::Failed);
  }
}

SocketResult<std::size_t> to_transfer_result(int length) {
  if (length < 0) return classify_last_error();
  return static_cast<std::size_t>(length);
}

// An ICMP error for one peer would otherwise fail a read that is meant for all of them.
void ignore_unreachable_ports(int socket) {
  control_socket(socket, SIO_UDP_CONNRESET, BOOL{FALSE});
}

bool set_listener_options(int socket, Protocol protocol, const asio::ip::address& address) {
  if (address.is_v6() && !set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0)) return false;
  if (protocol == Protocol::Tcp) {
    set_option(socket, IPPROTO_TCP, kTcpKeepIdleOption, kKeepaliveIdleSeconds);
    return set_option(socket, SOL_SOCKET, SO_KEEPALIVE) &&
           set_option(socket, IPPROTO_TCP, TCP_NODELAY);
  }
  ignore_unreachable_ports(socket);
  if (!set_option(socket, SOL_SOCKET, SO_RCVBUF, kUdpReceiveBufferBytes)) return false;
  if (!unmap_address(address).is_unspecified()) return true;
  // A dual-stack socket needs both options.
  const bool has_ipv4_option = set_option(socket, IPPROTO_IP, IP_PKTINFO);
  return address.is_v6() ? set_option(socket, IPPROTO_IPV6, IPV6_PKTINFO) : has_ipv4_option;
}

// Windows otherwise repeats a refused SYN for two seconds.
void disable_connect_retries(int socket) {
  struct InitialTimeout {               // TCP_INITIAL_RTO_PARAMETERS
    USHORT round_trip_ms = 0xffff;      // TCP_INITIAL_RTO_UNSPECIFIED_RTT
    UCHAR retransmission_count = 0xfe;  // TCP_INITIAL_RTO_NO_SYN_RETRANSMISSIONS
  };
  control_socket(socket, _WSAIOW(IOC_VENDOR, 17), InitialTimeout());  // SIO_TCP_INITIAL_RTO
}

}  // namespace

FileDescriptor open_socket(Protocol protocol, const SocketAddress& address) {
  const int type = protocol == Protocol::Tcp ? SOCK_STREAM : SOCK_DGRAM;
  return adopt_socket(
      WSASocketW(address.data()->sa_family, type, 0, nullptr, 0, kSocketCreationFlags));
}

Result<FileDescriptor> open_listener(Protocol protocol, const SocketAddress& address) {
  FileDescriptor listener = open_socket(protocol, address);
  // A negative backlog is SOMAXCONN_HINT.
  if (!listener.is_valid() || !set_listener_options(listener.get(), protocol, address.address()) ||
      !bind_exclusively(listener.get(), address) ||
      (protocol == Protocol::Tcp && listen(listener.get(), -UINT16_MAX) != 0)) {
    return make_socket_error("listen on", protocol, address);
  }
  return listener;
}

SocketResult<FileDescriptor> accept_client(int listener, SocketAddress* peer) {
  if (peer == nullptr && get_option(listener, SO_ACCEPTCONN) == 0) {  // See listen_local_socket.
    int client = -1;
    const auto length = receive_some(listener, {reinterpret_cast<char*>(&client), sizeof(client)});
    if (length == sizeof(client)) return FileDescriptor(client);
    return tl::make_unexpected(length ? SocketError::Failed : length.error());
  }
  SocketAddress address;
  auto length = static_cast<int>(address.capacity());
  FileDescriptor client = adopt_socket(accept(listener, address.data(), &length));
  if (!client.is_valid()) return classify_last_error();
  if (peer != nullptr) *peer = unmap_address(address);
  return client;
}

Result<FileDescriptor> start_connect(Protocol protocol, const SocketAddress& destination) {
  FileDescriptor result = open_socket(protocol, destination);
  if (result.is_valid() && protocol == Protocol::Tcp) {
    set_option(result.get(), IPPROTO_TCP, TCP_NODELAY);
    if (destination.address().is_loopback()) disable_connect_retries(result.get());
  }
  if (!result.is_valid() ||
      (connect(result.get(), destination.data(), static_cast<int>(destination.size())) != 0 &&
       WSAGetLastError() != WSAEWOULDBLOCK)) {
    return make_socket_error("connect to", protocol, destination);
  }
  return result;
}

Result<FileDescriptor> open_datagram_socket(const SocketAddress& source) {
  FileDescriptor result = open_socket(Protocol::Udp, source);
  if (!result.is_valid() || !bind_exclusively(result.get(), source))
    return make_socket_error("bind", Protocol::Udp, source);
  set_option(result.get(), SOL_SOCKET, SO_RCVBUF, kUdpReceiveBufferBytes);
  ignore_unreachable_ports(result.get());
  return result;
}

std::size_t get_descriptor_limit() { return std::size_t{1} << 24; }

SocketAddress get_local_address(int descriptor) {
  SocketAddress address;
  auto length = static_cast<int>(address.capacity());
  getsockname(descriptor, address.data(), &length);
  return unmap_address(address);
}

SocketAddress get_peer_address(int socket) {
  SocketAddress address;
  auto length = static_cast<int>(address.capacity());
  getpeername(socket, address.data(), &length);
  return unmap_address(address);
}

int get_incoming_cpu(int /*descriptor*/) { return -1; }

SocketResult<std::size_t> receive_some(int descriptor, std::span<char> buffer) {
  resume_input_poll(descriptor);
  const int length = recv(descriptor, buffer.data(), static_cast<int>(buffer.size()), 0);
  // Under Wine, recv reports a reset that a poll has already seen as the end of the stream.
  WSAPOLLFD state{static_cast<SOCKET>(descriptor), POLLRDNORM};
  if (length == 0 && WSAPoll(&state, 1, 0) == 1 && (state.revents & POLLERR) != 0)
    return tl::make_unexpected(get_option(descriptor, SO_ERROR) == WSAECONNREFUSED
                                   ? SocketError::Failed
                                   : SocketError::Reset);
  return to_transfer_result(length);
}

SocketResult<std::size_t> send_some(int descriptor, ByteView data) {
  std::size_t offset = 0;
  do {
    const ByteView chunk = data.substr(offset, kMaxSendBytes);
    const auto length =
        to_transfer_result(send(descriptor, chunk.data(), static_cast<int>(chunk.size()), 0));
    if (!length) {
      resume_output_poll(descriptor);
      return offset > 0 ? offset : length;
    }
    offset += *length;
  } while (offset < data.size());
  return offset;
}

// SIOCATMARK tells only whether urgent data is queued. FIONREAD counts the ordinary data of one
// read, so the byte never overtakes any.
std::optional<char> receive_urgent_byte(int descriptor) {
  u_long ordinary_bytes = 0;
  char byte = 0;
  if (ioctlsocket(descriptor, FIONREAD, &ordinary_bytes) != 0 || ordinary_bytes > 0 ||
      recv(descriptor, &byte, 1, MSG_OOB) != 1)
    return std::nullopt;
  return byte;
}

SocketResult<std::size_t> send_urgent_byte(int descriptor, char byte) {
  const auto length = to_transfer_result(send(descriptor, &byte, 1, MSG_OOB));
  if (!length) resume_output_poll(descriptor);
  return length;
}

SocketResult<std::size_t> receive_datagram(int descriptor, std::span<char> buffer,
                                           SocketAddress& source) {
  resume_input_poll(descriptor);
  auto length = static_cast<int>(source.capacity());
  return to_transfer_result(recvfrom(descriptor, buffer.data(), static_cast<int>(buffer.size()), 0,
                                     source.data(), &length));
}

SocketResult<std::size_t> send_datagram(int descriptor, ByteView data,
                                        const SocketAddress& destination) {
  return to_transfer_result(sendto(descriptor, data.data(), static_cast<int>(data.size()), 0,
                                   destination.data(), static_cast<int>(destination.size())));
}

std::uint32_t count_dropped_datagrams(int /*descriptor*/) { return 0; }

void shut_down_output(int descriptor) { shutdown(descriptor, SD_SEND); }

void enable_reset_on_close(int descriptor, bool is_enabled) {
  set_option(descriptor, SOL_SOCKET, SO_LINGER, linger{.l_onoff = is_enabled, .l_linger = 0});
}

}  // namespace tocsin
