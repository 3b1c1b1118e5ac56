#include "platform/linux/network/service_socket.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "platform/socket_option.h"

namespace tocsin {
namespace {

int get_integer_option(int socket, int level, int option) {
  int value = -1;
  socklen_t length = sizeof(value);
  getsockopt(socket, level, option, &value, &length);
  return value;
}

template <typename Address>
ByteView view_address(const Address& address) {
  return {reinterpret_cast<const char*>(&address), sizeof(address)};
}

int bind_endpoint(int socket, const Endpoint& endpoint) {
  const bool is_ipv6 = is_ipv6_socket(socket);
  if (is_ipv6) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  return bind_socket_address(socket, encode_socket_address(endpoint, is_ipv6));
}

}  // namespace

std::optional<Endpoint> decode_socket_address(ByteView address) {
  sockaddr_in ipv4{};
  sockaddr_in6 ipv6{};
  if (address.size() < sizeof(ipv4)) return std::nullopt;
  std::memcpy(&ipv4, address.data(), sizeof(ipv4));
  std::memcpy(&ipv6, address.data(), std::min(address.size(), sizeof(ipv6)));
  std::array<char, INET6_ADDRSTRLEN> text{};
  // bind accepts AF_UNSPEC for the IPv4 wildcard address.
  if (ipv4.sin_family == AF_INET || ipv4.sin_family == AF_UNSPEC) {
    inet_ntop(AF_INET, &ipv4.sin_addr, text.data(), text.size());
  } else if (ipv6.sin6_family != AF_INET6) {
    return std::nullopt;
  } else if (IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)) {
    inet_ntop(AF_INET, &ipv6.sin6_addr.s6_addr32[3], text.data(), text.size());
  } else {
    inet_ntop(AF_INET6, &ipv6.sin6_addr, text.data(), text.size());
  }
  return Endpoint{text.data(), ntohs(ipv4.sin_port)};
}

Bytes encode_socket_address(const Endpoint& endpoint, bool is_ipv6) {
  if (!is_ipv6) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    if (inet_pton(AF_INET, endpoint.address.c_str(), &address.sin_addr) != 1) return {};
    return Bytes(view_address(address));
  }
  const bool is_mapped = endpoint.address.find(':') == std::string::npos;
  const std::string text = (is_mapped ? "::ffff:" : "") + endpoint.address;
  sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
  if (inet_pton(AF_INET6, text.c_str(), &address.sin6_addr) != 1) return {};
  return Bytes(view_address(address));
}

std::optional<Protocol> get_socket_protocol(int socket) {
  const int protocol = get_integer_option(socket, SOL_SOCKET, SO_PROTOCOL);
  if (protocol == IPPROTO_TCP || protocol == IPPROTO_MPTCP) return Protocol::Tcp;
  if (protocol == IPPROTO_UDP) return Protocol::Udp;
  return std::nullopt;
}

bool is_ipv6_socket(int socket) {
  return get_integer_option(socket, SOL_SOCKET, SO_DOMAIN) == AF_INET6;
}

bool is_ipv6_only_socket(int socket) {
  return get_integer_option(socket, IPPROTO_IPV6, IPV6_V6ONLY) == 1;
}

bool is_ipv6_only_bind(const std::string& requested_address, int socket) {
  return requested_address == "::" ? is_ipv6_only_socket(socket)
                                   : requested_address.find(':') != std::string::npos;
}

bool reuses_port(int socket) { return get_integer_option(socket, SOL_SOCKET, SO_REUSEPORT) == 1; }

bool reuses_address(int socket) {
  return get_integer_option(socket, SOL_SOCKET, SO_REUSEADDR) == 1;
}

bool bind_to_loopback_interface(int socket) {
  constexpr std::array<char, 3> kLoopbackName{"lo"};
  // Changing a socket's interface needs CAP_NET_RAW, even to the same one.
  return get_integer_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX) == 1 ||
         set_option(socket, SOL_SOCKET, SO_BINDTODEVICE, kLoopbackName);
}

Bytes read_socket_name(int socket) {
  sockaddr_storage address{};
  socklen_t length = sizeof(address);
  if (getsockname(socket, reinterpret_cast<sockaddr*>(&address), &length) != 0) return {};
  return Bytes(view_address(address).substr(0, length));
}

Bytes read_peer_name(int socket) {
  sockaddr_storage address{};
  socklen_t length = sizeof(address);
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&address), &length) != 0) return {};
  return Bytes(view_address(address).substr(0, length));
}

std::optional<Endpoint> get_bound_endpoint(int socket) {
  return decode_socket_address(read_socket_name(socket));
}

void reset_tcp_connection(int socket) {
  if (get_socket_protocol(socket) != Protocol::Tcp || read_peer_name(socket).empty()) return;
  const sockaddr unspecified{.sa_family = AF_UNSPEC};
  std::ignore = connect(socket, &unspecified, sizeof(unspecified));
}

int bind_socket_address(int socket, ByteView address) {
  const auto* socket_address = reinterpret_cast<const sockaddr*>(address.data());
  return bind(socket, socket_address, address.size()) == 0 ? 0 : errno;
}

int bind_private_endpoint(int socket, const Endpoint& endpoint) {
  set_option(socket, SOL_SOCKET, SO_REUSEADDR);
  return bind_endpoint(socket, endpoint);
}

int open_reservation(Protocol protocol, const Endpoint& endpoint, bool reuses_address,
                     FileDescriptor& reservation) {
  const int family = endpoint.address.find(':') == std::string::npos ? AF_INET : AF_INET6;
  const int type = protocol == Protocol::Tcp ? SOCK_STREAM : SOCK_DGRAM;
  reservation = FileDescriptor(socket(family, type | SOCK_CLOEXEC, 0));
  if (!reservation.is_valid()) return errno;
  // The kernel groups the sockets of one interface. In the service's group, the reservation would
  // take an index of its steering program (SO_ATTACH_REUSEPORT_CBPF).
  if (protocol == Protocol::Udp) bind_to_loopback_interface(reservation.get());
  // Binding without SO_REUSEADDR fails if anything else has the port.
  if (reuses_address) set_option(reservation.get(), SOL_SOCKET, SO_REUSEADDR);
  const int error_number = bind_endpoint(reservation.get(), endpoint);
  if (error_number != 0 || protocol == Protocol::Tcp) return error_number;
  // A UDP socket that is connected to itself matches no client's datagram.
  const Bytes name = read_socket_name(reservation.get());
  const auto* address = reinterpret_cast<const sockaddr*>(name.data());
  return connect(reservation.get(), address, name.size()) == 0 ? 0 : errno;
}

Result<FileDescriptor> reserve_port(Protocol protocol, std::uint16_t port) {
  FileDescriptor reservation;
  errno = open_reservation(protocol, {"127.0.0.1", port}, /*reuses_address=*/false, reservation);
  if (errno != 0) return make_system_error("cannot reserve port={}", port);
  set_option(reservation.get(), SOL_SOCKET, SO_REUSEADDR);
  return reservation;
}

Result<PeerCredentials> read_peer_credentials(int socket) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0) {
    return make_system_error("cannot read the peer's credentials");
  }
  return PeerCredentials{credentials.pid, credentials.uid};
}

}  // namespace tocsin
