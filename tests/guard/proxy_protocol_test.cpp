#include "guard/proxy/proxy_protocol.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/guard/generators.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

SocketAddress draw_address() {
  const auto port = *rc::gen::arbitrary<std::uint16_t>();
  if (draw_size(0, 1) == 0) return {asio::ip::address_v4(draw_size(0, UINT32_MAX)), port};
  return {unmap_address(asio::ip::address_v6(*rc::gen::arbitrary<std::array<unsigned char, 16>>())),
          port};
}

Bytes draw_header(const ProxiedAddresses& addresses) {
  return encode_proxy_header(
      *rc::gen::element(ClientAddressMode::ProxyV1, ClientAddressMode::ProxyV2), addresses);
}

Bytes make_v2_header(const std::string& hex) {
  return *decode_hex("0d0a0d0a000d0a515549540a" + hex);
}

RC_GTEST_PROP(ProxyProtocolProperty, parses_its_own_headers_and_waits_for_prefixes,
              (const Bytes& data)) {
  const ProxiedAddresses addresses{draw_address(), draw_address()};
  const Bytes encoding = draw_header(addresses);
  const ProxyHeader header = require_value(parse_proxy_header(encoding + data)).value();
  RC_ASSERT(header.size == encoding.size());
  RC_ASSERT(header.addresses == addresses);
  RC_ASSERT(!require_value(parse_proxy_header(encoding.substr(0, draw_size(0, header.size - 1)))));
}

RC_GTEST_PROP(ProxyProtocolProperty, stays_inside_a_damaged_header, (const Bytes& damage)) {
  Bytes input = draw_header({draw_address(), draw_address()});
  input.replace(draw_size(0, input.size()), draw_size(0, 3), damage.substr(0, 3));
  const auto header = parse_proxy_header(input).value_or(std::nullopt);
  RC_ASSERT(header.value_or(ProxyHeader()).size <= input.size());
}

TEST(ProxyProtocolTest, writes_a_mapped_version_1_address_in_hexadecimal) {
  const ProxiedAddresses addresses{*to_socket_address({"192.0.2.7", 1}),
                                   *to_socket_address({"::1", 2})};
  EXPECT_EQ(encode_proxy_header(ClientAddressMode::ProxyV1, addresses),
            "PROXY TCP6 ::ffff:c000:207 ::1 1 2\r\n");
}

TEST(ProxyProtocolTest, skips_version_2_extensions) {
  const Bytes input = make_v2_header("21110010c0000207c00002010fa001bb04000100");
  const ProxyHeader header = require_value(parse_proxy_header(input + "data")).value();
  EXPECT_EQ(header.size, input.size());
  EXPECT_EQ(to_string(to_endpoint(header.addresses.value().client)), "192.0.2.7:4000");
  EXPECT_EQ(to_string(to_endpoint(header.addresses.value().server)), "192.0.2.1:443");
}

TEST(ProxyProtocolTest, accepts_headers_without_addresses) {
  for (const Bytes& input : {Bytes("PROXY UNKNOWN\r\n"), Bytes("PROXY UNKNOWN any text\r\n"),
                             make_v2_header("20000000"), make_v2_header("21000000")}) {
    const ProxyHeader header = require_value(parse_proxy_header(input)).value();
    EXPECT_EQ(header.size, input.size());
    EXPECT_FALSE(header.addresses);
  }
}

TEST(ProxyProtocolTest, rejects_malformed_headers) {
  for (const Bytes& input : Session{
           "GET / HTTP/1.1\r\n", "PROXY \r\n", "PROXY TCP4 ::1 ::1 1 2\r\n",
           "PROXY TCP4 192.0.2.7 192.0.2.1 01 2\r\n", "PROXY TCP4 192.0.2.7 192.0.2.1 65536 2\r\n",
           "PROXY TCP4 192.0.2.7  192.0.2.1 1 2\r\n", "PROXY " + Bytes(200, 'x'),
           make_v2_header("31110000"), make_v2_header("21410000"), make_v2_header("21110002ffff"),
           make_v2_header("2111ffff")}) {
    EXPECT_TRUE(has_error(parse_proxy_header(input), "PROXY header")) << escape_bytes(input);
  }
}

}  // namespace
}  // namespace tocsin
