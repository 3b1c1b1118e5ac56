#include "platform/linux/network/replica_network.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/tcp.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "platform/linux/network/service_socket.h"
#include "platform/linux/network/socket_diagnostics.h"
#include "platform/socket_option.h"

namespace tocsin {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
// <netinet/tcp.h> defines the states, but its tcp_info lacks the newer fields.
constexpr int kTcpSynSent = 2;
constexpr int kTcpSynReceived = 3;

Result<sockaddr_in> make_address(const Endpoint& endpoint) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
  if (inet_pton(AF_INET, endpoint.address.c_str(), &address.sin_addr) != 1) {
    return make_error("address={} is not an IPv4 address", endpoint.address);
  }
  return address;
}

Result<> configure_interface(const std::string& name, unsigned long operation, ifreq request) {
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | kSocketFlags, 0));
  if (ioctl(control.get(), operation, &request) != 0) {
    return make_system_error("cannot configure interface={}", name);
  }
  return {};
}

std::optional<ServerSocketState> parse_diagnostics(const nlmsghdr* header, Protocol protocol) {
  const auto* summary = static_cast<const inet_diag_msg*>(NLMSG_DATA(header));
  ServerSocketState state{.unread_bytes = summary->idiag_rqueue,
                          .has_descriptor = summary->idiag_inode != 0};
  if (protocol == Protocol::Udp) return state;
  if (summary->idiag_state == kTcpSynReceived) return ServerSocketState{.is_in_handshake = true};
  if (summary->id.idiag_dport == 0) return std::nullopt;  // The lookup fell back to the listener.
  const ByteView attribute = find_diagnostics_attribute(header, INET_DIAG_INFO);
  if (attribute.empty()) return std::nullopt;  // A socket in TIME_WAIT has no tcp_info.
  tcp_info info{};
  std::memcpy(&info, attribute.data(), std::min(sizeof(info), attribute.size()));
  state.received_bytes = info.tcpi_bytes_received;
  state.unsent_bytes = info.tcpi_notsent_bytes;
  state.sent_bytes = info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
  state.has_unacknowledged_segment = info.tcpi_unacked > 0;
  return state;
}

bool request_ipv4_diagnostics(int diagnostics_socket, Protocol protocol, const sockaddr_in& source,
                              const sockaddr_in& destination, DiagnosticsBuffer& reply) {
  return request_diagnostics(diagnostics_socket, protocol,
                             reinterpret_cast<const sockaddr*>(&source),
                             reinterpret_cast<const sockaddr*>(&destination), reply);
}

sockaddr_in get_own_address(int socket) {
  sockaddr_in address{};
  socklen_t address_bytes = sizeof(address);
  getsockname(socket, reinterpret_cast<sockaddr*>(&address), &address_bytes);
  return address;
}

// The rest of the request follows `message`. A failure sets errno.
bool send_route_request(const nlmsghdr& message) {
  struct {
    nlmsghdr message;
    nlmsgerr status;
  } reply{};
  const FileDescriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | kSocketFlags, NETLINK_ROUTE));
  if (send(kernel.get(), &message, message.nlmsg_len, 0) < 0 ||
      recv(kernel.get(), &reply, sizeof(reply), 0) != sizeof(reply))
    return false;
  errno = -reply.status.error;
  return reply.status.error == 0;
}

}  // namespace

Result<> enable_loopback_interface() {
  ifreq request{};
  request.ifr_flags = IFF_UP;
  return configure_interface("lo", SIOCSIFFLAGS, request);
}

Result<> add_loopback_address(const std::string& address, std::size_t alias_index) {
  TOCSIN_ASSIGN_OR_RETURN(socket_address, make_address({address, 0}));
  ifreq request{};
  std::memcpy(&request.ifr_addr, &socket_address, sizeof(socket_address));
  return configure_interface(fmt::format("lo:{}", alias_index), SIOCSIFADDR, request);
}

Result<> add_loopback_name(const std::string& name, std::uint8_t index) {
  constexpr std::uint16_t kFlags = NLM_F_REQUEST | NLM_F_ACK | NLM_F_CREATE;
  constexpr std::uint32_t kFirstAddress = 0x7f020001;
  const unsigned interface_index = if_nametoindex("lo");
  std::array<char, IFNAMSIZ> text{};
  name.copy(text.data(), text.size() - 1);
  const struct {
    nlmsghdr message;
    ifinfomsg link;
    rtattr list_header;
    rtattr name_header;
    std::array<char, IFNAMSIZ> name;
  } name_request = {
      {.nlmsg_len = sizeof(name_request), .nlmsg_type = RTM_NEWLINKPROP, .nlmsg_flags = kFlags},
      {.ifi_index = static_cast<int>(interface_index)},
      {RTA_LENGTH(RTA_LENGTH(IFNAMSIZ)), IFLA_PROP_LIST | NLA_F_NESTED},
      {RTA_LENGTH(IFNAMSIZ), IFLA_ALT_IFNAME},
      text};
  const struct {
    nlmsghdr message;
    ifaddrmsg interface;
    rtattr address_header;
    in_addr address;
    rtattr label_header;
    std::array<char, IFNAMSIZ> label;
  } address_request = {
      {.nlmsg_len = sizeof(address_request), .nlmsg_type = RTM_NEWADDR, .nlmsg_flags = kFlags},
      {.ifa_family = AF_INET, .ifa_prefixlen = 24, .ifa_index = interface_index},
      {RTA_LENGTH(sizeof(in_addr)), IFA_LOCAL},
      {htonl(kFirstAddress + (index << 8))},
      {RTA_LENGTH(IFNAMSIZ), IFA_LABEL},
      text};
  if (send_route_request(name_request.message) && send_route_request(address_request.message))
    return {};
  return make_system_error("cannot give the loopback interface the name={}", name);
}

Result<> add_local_route(const std::string& address) {
  TOCSIN_ASSIGN_OR_RETURN(destination, make_address({address, 0}));
  const struct {
    nlmsghdr message;
    rtmsg route;
    rtattr destination_header;
    in_addr destination;
    rtattr interface_header;
    std::uint32_t interface_index;
  } request = {{.nlmsg_len = sizeof(request),
                .nlmsg_type = RTM_NEWROUTE,
                .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE},
               {.rtm_family = AF_INET,
                .rtm_dst_len = 32,
                .rtm_table = RT_TABLE_LOCAL,
                .rtm_protocol = RTPROT_STATIC,
                .rtm_scope = RT_SCOPE_HOST,
                .rtm_type = RTN_LOCAL},
               {RTA_LENGTH(sizeof(in_addr)), RTA_DST},
               destination.sin_addr,
               {RTA_LENGTH(sizeof(std::uint32_t)), RTA_OIF},
               if_nametoindex("lo")};
  if (send_route_request(request.message)) return {};
  return make_system_error("cannot add a local route for address={}", address);
}

Result<> bind_to_ipv4(int socket, const Endpoint& endpoint) {
  TOCSIN_ASSIGN_OR_RETURN(address, make_address(endpoint));
  if (bind(socket, reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0)
    return make_system_error("cannot bind to endpoint={}", to_string(endpoint));
  return {};
}

Result<FileDescriptor> listen_on_ipv4(const Endpoint& endpoint) {
  TOCSIN_ASSIGN_OR_RETURN(address, make_address(endpoint));
  FileDescriptor listener(socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
  set_option(listener.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error("cannot listen on endpoint={}", to_string(endpoint));
  }
  return listener;
}

FileDescriptor accept_pending_connection(int listener) {
  return FileDescriptor(accept4(listener, nullptr, nullptr, kSocketFlags));
}

Result<FileDescriptor> create_replay_client(Protocol protocol) {
  const bool is_tcp = protocol == Protocol::Tcp;
  FileDescriptor client(socket(AF_INET, (is_tcp ? SOCK_STREAM : SOCK_DGRAM) | kSocketFlags, 0));
  if (!client.is_valid()) return make_system_error("cannot create a client socket");
  if (is_tcp) {
    set_option(client.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(client.get(), SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  }
  return client;
}

Result<> connect_to_ipv4(int socket, const Endpoint& endpoint) {
  TOCSIN_ASSIGN_OR_RETURN(address, make_address(endpoint));
  if (connect(socket, reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error("cannot connect to endpoint={}", to_string(endpoint));
  }
  return {};
}

Result<> disconnect_socket(int socket) {
  const sockaddr no_address{.sa_family = AF_UNSPEC};
  if (connect(socket, &no_address, sizeof(no_address)) != 0) {
    return make_system_error("cannot disconnect a client socket");
  }
  return {};
}

std::optional<std::size_t> send_available(int socket, ByteView data) {
  const ssize_t length = send(socket, data.data(), data.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (length >= 0) return length;
  if (errno == EAGAIN) return 0;
  return std::nullopt;
}

bool send_end_of_stream(int socket) {
  tcp_info info{};
  socklen_t length = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length);
  if (info.tcpi_state == kTcpSynSent) return false;
  shutdown(socket, SHUT_WR);
  return true;
}

AvailableData receive_available(int socket, Protocol protocol) {
  AvailableData available;
  std::array<char, 65536> buffer;
  for (int read_count = 0; read_count < 16; ++read_count) {
    const ssize_t length = recv(socket, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (length <= 0) {
      available.is_end_of_stream = length == 0 ? protocol == Protocol::Tcp : errno != EAGAIN;
      break;
    }
    available.data.append(buffer.data(), length);
    if (protocol == Protocol::Tcp) set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 1);
  }
  return available;
}

Result<FileDescriptor> open_socket_diagnostics(Protocol protocol) {
  FileDescriptor diagnostics = open_diagnostics_socket();
  if (!diagnostics.is_valid()) return make_system_error("cannot open a sock_diag socket");
  TOCSIN_ASSIGN_OR_RETURN(probe, protocol == Protocol::Tcp ? listen_on_ipv4({"127.0.0.1", 0})
                                                           : reserve_port(protocol, 0));
  const sockaddr_in address = get_own_address(probe.get());
  if (DiagnosticsBuffer reply{};
      !request_ipv4_diagnostics(diagnostics.get(), protocol, address, address, reply)) {
    return make_error("cannot query sockets (it needs the kernel module {}_diag)",
                      to_string(protocol));
  }
  return diagnostics;
}

std::optional<ServerSocketState> query_server_socket(int diagnostics_socket, int client_socket,
                                                     const Endpoint& server, Protocol protocol) {
  sockaddr_in source = make_address(server).value_or(sockaddr_in{});
  sockaddr_in destination = get_own_address(client_socket);
  // tcp_diag takes the socket's own address as the source, and udp_diag takes its peer's.
  if (protocol == Protocol::Udp) std::swap(source, destination);
  DiagnosticsBuffer reply{};
  if (!request_ipv4_diagnostics(diagnostics_socket, protocol, source, destination, reply)) {
    return std::nullopt;
  }
  return parse_diagnostics(reply.data(), protocol);
}

}  // namespace tocsin
