#include "platform/linux/network/local_addresses.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstdlib>

#include "common/text.h"
#include "platform/files.h"
#include "platform/linux/network/service_socket.h"

namespace tocsin {
namespace {

bool is_link_local(const LocalAddress& local) { return IN6_IS_ADDR_LINKLOCAL(&local.address); }

LocalAddress find_only_link(const std::vector<LocalAddress>& local_addresses) {
  const auto first = std::ranges::find_if(local_addresses, is_link_local);
  const auto is_on_other_link = [&](const LocalAddress& local) {
    return is_link_local(local) && local.interface_index != first->interface_index;
  };
  return first == local_addresses.end() || std::ranges::any_of(local_addresses, is_on_other_link)
             ? LocalAddress()
             : *first;
}

// Unlike getifaddrs, it needs no AF_NETLINK.
std::vector<LocalAddress> read_ipv6_addresses() {
  constexpr std::size_t kDigitCount = 2 * sizeof(in6_addr);
  std::vector<LocalAddress> addresses;
  for (const std::string& line :
       split_words(read_file("/proc/self/net/if_inet6").value_or(""), "\n")) {
    if (line.size() <= kDigitCount) continue;
    std::string text = line.substr(0, 4);
    for (std::size_t offset = 4; offset < kDigitCount; offset += 4)
      text += ":" + line.substr(offset, 4);
    const auto interface_index =
        static_cast<unsigned>(std::strtoul(&line[kDigitCount], nullptr, 16));
    addresses.push_back({to_mapped_address(text), interface_index});
  }
  return addresses;
}

}  // namespace

in6_addr to_mapped_address(const std::string& text) {
  in6_addr address{};
  const bool is_ipv6 = text.find(':') != std::string::npos;
  inet_pton(AF_INET6, (is_ipv6 ? text : "::ffff:" + text).c_str(), &address);
  return address;
}

std::vector<LocalAddress> list_local_addresses() {
  std::vector<LocalAddress> addresses;
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return read_ipv6_addresses();
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    const auto endpoint =
        decode_socket_address({reinterpret_cast<const char*>(entry->ifa_addr),
                               family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6)});
    if (endpoint)
      addresses.push_back({to_mapped_address(endpoint->address), if_nametoindex(entry->ifa_name)});
  }
  freeifaddrs(entries);
  return addresses;
}

std::optional<LocalAddress> find_facing_address(ByteView peer,
                                                const std::vector<LocalAddress>& local_addresses) {
  const std::optional<Endpoint> endpoint = decode_socket_address(peer);
  if (!endpoint) return std::nullopt;
  if (is_link_local({to_mapped_address(endpoint->address)})) return find_only_link(local_addresses);
  const std::optional<Endpoint> source = decode_socket_address(find_route_source(peer));
  const bool is_ipv6 = endpoint->address.find(':') != std::string::npos;
  const Endpoint unspecified{is_ipv6 ? "::" : "0.0.0.0"};
  const LocalAddress unknown{to_mapped_address(source.value_or(unspecified).address)};
  const auto local = std::ranges::find_if(local_addresses, [&](const LocalAddress& candidate) {
    return IN6_ARE_ADDR_EQUAL(&candidate.address, &unknown.address);
  });
  return local == local_addresses.end() ? unknown : *local;
}

}  // namespace tocsin
