#include "guard/ip_network.h"

#include <fmt/format.h>

#include <algorithm>
#include <asio/ip/network_v4.hpp>
#include <asio/ip/network_v6.hpp>
#include <charconv>

#include "common/bytes.h"
#include "platform/inet_socket.h"

namespace tocsin {
namespace {

constexpr unsigned kIpv4BitCount = 32;
constexpr unsigned kIpv6BitCount = 128;

asio::ip::address mask_address(const asio::ip::address& address, unsigned prefix_length) {
  const auto length = static_cast<std::uint16_t>(prefix_length);
  if (address.is_v4()) {
    return asio::ip::network_v4(address.to_v4(), length).network();
  }
  return asio::ip::network_v6(address.to_v6(), length).network();
}

std::uint64_t get_zone_index(const asio::ip::address& address) {
  return address.is_v6() ? address.to_v6().scope_id() : 0;
}

asio::ip::address remove_zone(const asio::ip::address& address) {
  return address.is_v6() ? asio::ip::address_v6(address.to_v6().to_bytes()) : address;
}

}  // namespace

Result<IpNetwork> parse_ip_network(std::string_view text) {
  const std::size_t slash_index = text.find('/');
  std::error_code error;
  IpNetwork network{asio::ip::make_address(std::string(text.substr(0, slash_index)), error)};
  if (error || text.find('\0') != std::string_view::npos ||
      unmap_address(network.address) != network.address) {
    return make_error("network \"{}\" is not an IPv4 or IPv6 address or CIDR block",
                      escape_bytes(text));
  }
  const unsigned bit_count = network.address.is_v4() ? kIpv4BitCount : kIpv6BitCount;
  network.prefix_length = bit_count;
  if (slash_index != std::string_view::npos) {
    const std::string_view digits = text.substr(slash_index + 1);
    const auto [end, status] = std::from_chars(digits.begin(), digits.end(), network.prefix_length);
    if (status != std::errc() || end != digits.end() || network.prefix_length > bit_count) {
      return make_error("network \"{}\" needs a prefix length from 0 to {}", escape_bytes(text),
                        bit_count);
    }
  }
  const asio::ip::address masked = mask_address(network.address, network.prefix_length);
  if (masked != network.address) {
    return make_error("network \"{}\" has bits set beyond its prefix; the block is {}/{}",
                      escape_bytes(text), masked.to_string(), network.prefix_length);
  }
  return network;
}

std::string to_string(const IpNetwork& network) {
  // The zone is numeric because the confined guard cannot resolve the name of an interface.
  const std::uint64_t zone_index = get_zone_index(network.address);
  return fmt::format("{}{}/{}", remove_zone(network.address).to_string(),
                     zone_index == 0 ? "" : fmt::format("%{}", zone_index), network.prefix_length);
}

bool contains_address(std::span<const IpNetwork> networks, const asio::ip::address& address) {
  const asio::ip::address unmapped = unmap_address(address);
  return std::any_of(networks.begin(), networks.end(), [&](const IpNetwork& network) {
    const bool has_zone = get_zone_index(network.address) != 0;
    return network.address.is_v4() == unmapped.is_v4() &&
           mask_address(has_zone ? unmapped : remove_zone(unmapped), network.prefix_length) ==
               network.address;
  });
}

}  // namespace tocsin
