#include "guard/proxy/proxy_protocol.h"

#include <algorithm>
#include <charconv>
#include <vector>

namespace tocsin {
namespace {

using ParseResult = Result<std::optional<ProxyHeader>>;

constexpr ByteView kV1Signature = "PROXY ";
constexpr std::size_t kMaxV1Bytes = 107;
constexpr ByteView kV2Signature{"\r\n\r\n\0\r\nQUIT\n", 12};
constexpr std::size_t kV2FixedBytes = 16;
constexpr std::uint8_t kV2LocalCommand = 0x20;
constexpr std::uint8_t kV2ProxyCommand = 0x21;
constexpr std::uint8_t kV2TcpOverIpv4 = 0x11;
constexpr std::uint8_t kV2TcpOverIpv6 = 0x21;

Result<SocketAddress> parse_v1_address(ByteView address_text, ByteView port_text, bool is_ipv4) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(std::string(address_text), error);
  std::uint16_t port = 0;
  std::from_chars(port_text.begin(), port_text.end(), port);
  if (error || address.is_v4() != is_ipv4 || std::to_string(port) != port_text ||
      address_text.find_first_not_of("0123456789abcdefABCDEF.:") != ByteView::npos) {
    return make_error("PROXY header has invalid address=\"{}\" or port=\"{}\"",
                      escape_bytes(address_text), escape_bytes(port_text));
  }
  return SocketAddress(unmap_address(address), port);
}

ParseResult parse_v1_header(ByteView input) {
  const std::size_t line_length = input.substr(0, kMaxV1Bytes).find("\r\n");
  if (line_length == ByteView::npos) {
    if (input.size() < kMaxV1Bytes) return std::nullopt;
    return make_error("PROXY header has no CRLF within {} bytes", kMaxV1Bytes);
  }
  const ByteView line = input.substr(0, line_length);
  std::vector<ByteView> fields;
  for (std::size_t start = kV1Signature.size(); start <= line.size();) {
    fields.push_back(line.substr(start, line.find(' ', start) - start));
    start += fields.back().size() + 1;
  }
  if (fields[0] == "UNKNOWN") return ProxyHeader{line_length + 2};
  if (fields.size() != 5 || (fields[0] != "TCP4" && fields[0] != "TCP6")) {
    return make_error("PROXY header \"{}\" is malformed", escape_bytes(line));
  }
  TOCSIN_ASSIGN_OR_RETURN(client, parse_v1_address(fields[1], fields[3], fields[0] == "TCP4"));
  TOCSIN_ASSIGN_OR_RETURN(server, parse_v1_address(fields[2], fields[4], fields[0] == "TCP4"));
  return ProxyHeader{line_length + 2, ProxiedAddresses{client, server}};
}

// The block holds the client address, the server address, the client port and the server port.
template <typename Address>
ParseResult parse_v2_addresses(ByteView block) {
  typename Address::bytes_type bytes;
  if (block.size() < 2 * bytes.size() + 4) {
    return make_error("PROXY header length={} is too short for its addresses", block.size());
  }
  const auto load_address = [&](std::size_t index) {
    std::copy_n(block.begin() + index * bytes.size(), bytes.size(), bytes.begin());
    const auto port = load_big_endian<std::uint16_t>(block.substr(2 * (bytes.size() + index)));
    return SocketAddress(unmap_address(Address(bytes)), port);
  };
  return ProxyHeader{kV2FixedBytes + block.size(),
                     ProxiedAddresses{load_address(0), load_address(1)}};
}

ParseResult parse_v2_header(ByteView input) {
  if (input.size() < kV2FixedBytes) return std::nullopt;
  const auto command = static_cast<std::uint8_t>(input[12]);
  const auto family = static_cast<std::uint8_t>(input[13]);
  const std::size_t size = kV2FixedBytes + load_big_endian<std::uint16_t>(input.substr(14));
  if ((command != kV2LocalCommand && command != kV2ProxyCommand) ||
      (command == kV2ProxyCommand && (family >> 4 > 3 || (family & 0xf) > 2))) {
    return make_error("PROXY header has unknown command={:#x} or family={:#x}", command, family);
  }
  if (size > kMaxProxyHeaderBytes) {
    return make_error("PROXY header size={} exceeds {} bytes", size, kMaxProxyHeaderBytes);
  }
  if (input.size() < size) return std::nullopt;
  const ByteView block = input.substr(kV2FixedBytes, size - kV2FixedBytes);
  if (command == kV2ProxyCommand) {
    if (family == kV2TcpOverIpv4) return parse_v2_addresses<asio::ip::address_v4>(block);
    if (family == kV2TcpOverIpv6) return parse_v2_addresses<asio::ip::address_v6>(block);
  }
  return ProxyHeader{size};
}

asio::ip::address map_to_ipv6(const asio::ip::address& address) {
  if (address.is_v6()) return asio::ip::address_v6(address.to_v6().to_bytes());  // No scope.
  return asio::ip::make_address_v6(asio::ip::v4_mapped, address.to_v4());
}

// Version 1 allows only hexadecimal groups for IPv6, but inet_ntop ends some with a dotted quad.
std::string format_v1_address(const asio::ip::address& address) {
  std::string text = address.to_string();
  if (address.is_v4() || text.find('.') == std::string::npos) return text;
  const auto bytes = address.to_v6().to_bytes();
  return fmt::format("{}:{:x}:{:x}", text.substr(0, text.rfind(':')), bytes[12] << 8 | bytes[13],
                     bytes[14] << 8 | bytes[15]);
}

void append_address(Bytes& output, const asio::ip::address& address) {
  if (address.is_v4()) return append_big_endian<std::uint32_t>(output, address.to_v4().to_uint());
  const auto bytes = address.to_v6().to_bytes();
  output.append(bytes.begin(), bytes.end());
}

}  // namespace

ParseResult parse_proxy_header(ByteView input) {
  if (input.starts_with(kV1Signature)) return parse_v1_header(input);
  if (input.starts_with(kV2Signature)) return parse_v2_header(input);
  if (kV1Signature.starts_with(input) || kV2Signature.starts_with(input)) return std::nullopt;
  return make_error("input \"{}\" is not a PROXY header", escape_bytes(input, 16));
}

bool is_version_2_header(ByteView header) { return header.starts_with(kV2Signature); }

Bytes encode_proxy_header(ClientAddressMode mode, const ProxiedAddresses& addresses) {
  const auto& [client, server] = addresses;
  const bool is_ipv4 = client.address().is_v4() && server.address().is_v4();
  const asio::ip::address source = is_ipv4 ? client.address() : map_to_ipv6(client.address());
  const asio::ip::address destination = is_ipv4 ? server.address() : map_to_ipv6(server.address());
  if (mode == ClientAddressMode::ProxyV1) {
    return fmt::format("PROXY TCP{} {} {} {} {}\r\n", is_ipv4 ? 4 : 6, format_v1_address(source),
                       format_v1_address(destination), client.port(), server.port());
  }
  if (mode != ClientAddressMode::ProxyV2) return {};
  Bytes header(kV2Signature);
  append_big_endian(header, kV2ProxyCommand);
  append_big_endian(header, is_ipv4 ? kV2TcpOverIpv4 : kV2TcpOverIpv6);
  append_big_endian<std::uint16_t>(header, is_ipv4 ? 12 : 36);
  append_address(header, source);
  append_address(header, destination);
  append_big_endian<std::uint16_t>(header, client.port());
  append_big_endian<std::uint16_t>(header, server.port());
  return header;
}

Bytes make_replay_preamble(const GuardServiceSettings& settings) {
  // Access rules usually trust loopback most, so a replica refuses no request that the live
  // service would accept.
  const SocketAddress loopback(asio::ip::address_v4::loopback(), settings.listen.port);
  return encode_proxy_header(settings.client_address, {loopback, loopback});
}

}  // namespace tocsin
