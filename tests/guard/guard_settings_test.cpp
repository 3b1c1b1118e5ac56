#include "guard/guard_settings.h"

#include <gtest/gtest.h>

#include <cmath>

#include "guard/control/guard_wire.h"
#include "tests/support/operating_system.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

bool is_in_network(const char* network, const char* address) {
  return contains_address(std::array{require_value(parse_ip_network(network))},
                          asio::ip::make_address(address));
}

TEST(IpNetworkTest, matches_addresses_of_its_own_family) {
  EXPECT_TRUE(is_in_network("10.16.0.0/12", "10.31.255.255"));
  EXPECT_FALSE(is_in_network("10.16.0.0/12", "10.32.0.0"));
  EXPECT_TRUE(is_in_network("10.0.0.1", "::ffff:10.0.0.1"));
  EXPECT_TRUE(is_in_network("0.0.0.0/0", "192.0.2.1"));
  EXPECT_FALSE(is_in_network("::/0", "192.0.2.1"));
  EXPECT_TRUE(is_in_network("fc00::/7", "fd00::1"));
  EXPECT_FALSE(is_in_network("fd00::1", "fd00::2"));
}

TEST(IpNetworkTest, matches_a_link_local_client_on_any_interface_unless_a_zone_is_given) {
  EXPECT_TRUE(is_in_network("fe80::/10", "fe80::1%2"));
  EXPECT_TRUE(is_in_network("::/0", "fe80::1%2"));
  EXPECT_TRUE(is_in_network("fe80::%2/64", "fe80::1%2"));
  EXPECT_FALSE(is_in_network("fe80::%1/64", "fe80::1%2"));
  if (kIsWindows) return;  // Zones are numbers there.
  EXPECT_EQ(to_string(require_value(parse_ip_network("fe80::%lo/64"))), "fe80::%1/64");
}

TEST(IpNetworkTest, rejects_malformed_text) {
  for (const char* text :
       {"", "host", "10.0.0.0/", "10.0.0.0/33", "10.0.0.0/-1", "::/8x", "10.0.0.1/8"}) {
    EXPECT_TRUE(has_error(parse_ip_network(text), text));
  }
}

TEST(GuardSettingsTest, refuses_to_make_remote_clients_look_local) {
  GuardServiceSettings settings{.listen = {"0.0.0.0", 7000}};
  EXPECT_TRUE(has_error(validate_guard_settings(settings), "listen=\"0.0.0.0:7000\""));
  settings.client_address = ClientAddressMode::ProxyV2;
  EXPECT_TRUE(validate_guard_settings(settings));
  settings = {.listen = {"127.0.0.1", 7000}, .trusted_proxies = {*parse_ip_network("127.0.0.1")}};
  EXPECT_FALSE(validate_guard_settings(settings));
  settings.allow = {*parse_ip_network("10.0.0.0/8")};
  EXPECT_TRUE(validate_guard_settings(settings));
}

TEST(GuardSettingsTest, names_the_key_and_value_of_an_invalid_setting) {
  const Endpoint listen{"127.0.0.1", 7000};
  const std::vector<std::pair<GuardServiceSettings, std::string>> cases = {
      {{.protocol = Protocol::Udp, .listen = listen}, "framing=\"stream\""},
      {{.listen = listen, .length_prefix = {.width = 9}}, "length_prefix.width=9 "},
      {{.listen = listen, .shadow_share = std::nan("")}, "shadow_share=nan"},
      {{.listen = listen, .max_frame_bytes = 1000000}, "max_frame_bytes=1000000 "}};
  for (const auto& [settings, expected] : cases) {
    EXPECT_TRUE(has_error(validate_guard_settings(settings), expected));
  }
}

TEST(GuardSettingsTest, survives_the_wire_format) {
  const GuardServiceSettings settings{"toy",
                                      Protocol::Tcp,
                                      {"::", 1},
                                      Framing::LengthPrefixed,
                                      {1, 2, false, -3},
                                      GuardMode::Observe,
                                      1700000000000,
                                      GatePolicy::Screen,
                                      ScreeningSkip::Never,
                                      ClientAddressMode::ProxyV1,
                                      {*parse_ip_network("10.0.0.0/8")},
                                      {*parse_ip_network("fd00::/8")},
                                      {*parse_ip_network("::1")},
                                      0.5,
                                      5,
                                      2000,
                                      9000,
                                      70,
                                      1s,
                                      2s,
                                      3s,
                                      4s};
  EXPECT_TRUE(require_value(decode_message(encode_message(settings))) == settings);
}

}  // namespace
}  // namespace tocsin
