#include "platform/linux/network/public_address.h"

#include <linux/inet_diag.h>
#include <linux/tcp.h>

#include <cstring>

#include "platform/linux/network/local_addresses.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/network/socket_diagnostics.h"
#include "platform/socket_option.h"

namespace tocsin {
namespace {

// The tag is a pacing limit far above any link's rate. An unprivileged process can set its 64 bits,
// and sock_diag reports them.
constexpr std::uint64_t kTagFlag = std::uint64_t{1} << 62;

// The low 32 bits are those of the address, so they hold a whole IPv4 address.
std::uint64_t compute_address_tag(const in6_addr& address) {
  const std::uint64_t hash =
      std::hash<ByteView>()({reinterpret_cast<const char*>(&address), sizeof(address)});
  return kTagFlag | (hash >> 34) << 32 | address.s6_addr32[3];
}

std::optional<std::uint64_t> read_peer_tag(ByteView own_name, ByteView peer_name) {
  sockaddr_storage own_address{};
  sockaddr_storage peer_address{};
  own_name.copy(reinterpret_cast<char*>(&own_address), sizeof(own_address));
  peer_name.copy(reinterpret_cast<char*>(&peer_address), sizeof(peer_address));
  DiagnosticsBuffer reply{};
  if (!request_diagnostics(open_diagnostics_socket().get(), Protocol::Tcp,
                           reinterpret_cast<const sockaddr*>(&peer_address),
                           reinterpret_cast<const sockaddr*>(&own_address), reply)) {
    return std::nullopt;
  }
  tcp_info info{};
  find_diagnostics_attribute(reply.data(), INET_DIAG_INFO)
      .copy(reinterpret_cast<char*>(&info), sizeof(info));
  if (info.tcpi_max_pacing_rate / kTagFlag != 1) return std::nullopt;
  return info.tcpi_max_pacing_rate;
}

template <typename Value>
void write_field(Bytes& name, std::size_t offset, const Value& value) {
  std::memcpy(&name.at(offset), &value, sizeof(value));
}

}  // namespace

void record_public_address(int socket, ByteView client, const std::string& public_address) {
  const std::uint64_t tag =
      compute_address_tag(to_mapped_address(public_address.substr(0, public_address.find('%'))));
  // Any limit enables the kernel's pacing, so the usual address has no tag.
  const auto route_source = decode_socket_address(find_route_source(client));
  if (!route_source || compute_address_tag(to_mapped_address(route_source->address)) != tag)
    set_option(socket, SOL_SOCKET, SO_MAX_PACING_RATE, tag);
}

Bytes find_public_socket_name(int socket) {
  Bytes own_name = read_socket_name(socket);
  const Bytes peer_name = read_peer_name(socket);
  const std::optional<Endpoint> peer = decode_socket_address(peer_name);
  if (!peer) return own_name;
  Bytes name = find_route_source(peer_name);
  if (name.empty()) name = own_name;
  const std::optional<std::uint64_t> tag = read_peer_tag(own_name, peer_name);
  if (!tag) return name;
  constexpr std::size_t kIpv6Offset = offsetof(sockaddr_in6, sin6_addr);
  if (peer->address.find(':') == std::string::npos) {
    const std::size_t offset = is_ipv6_socket(socket)
                                   ? kIpv6Offset + sizeof(in6_addr) - sizeof(in_addr)
                                   : offsetof(sockaddr_in, sin_addr);
    write_field(name, offset, static_cast<std::uint32_t>(*tag));
    return name;
  }
  for (const LocalAddress& entry : list_local_addresses()) {
    if (compute_address_tag(entry.address) == *tag) write_field(name, kIpv6Offset, entry.address);
  }
  return name;
}

}  // namespace tocsin
