#pragma once

#include <optional>

#include "common/bytes.h"
#include "guard/guard_settings.h"
#include "platform/inet_socket.h"

// Versions 1 and 2 of HAProxy's PROXY protocol, for TCP over IPv4 and IPv6.
namespace tocsin {

// Room for a version 2 header with the extensions that TLS terminators add.
inline constexpr std::size_t kMaxProxyHeaderBytes = 4096;

struct ProxiedAddresses {
  SocketAddress client;
  SocketAddress server;

  bool operator==(const ProxiedAddresses&) const = default;
};

struct ProxyHeader {
  std::size_t size = 0;
  // Absent for LOCAL, UNKNOWN and address families other than TCP over IP.
  std::optional<ProxiedAddresses> addresses;
};

// Parses the header at the start of `input`. Returns std::nullopt if it is incomplete.
[[nodiscard]] Result<std::optional<ProxyHeader>> parse_proxy_header(ByteView input);

// Whether a parsed header has version 2, and so can have TLV fields.
[[nodiscard]] bool is_version_2_header(ByteView header);

// Returns no bytes unless `mode` is ProxyV1 or ProxyV2.
[[nodiscard]] Bytes encode_proxy_header(ClientAddressMode mode, const ProxiedAddresses& addresses);

// What a replica of the service must receive on each connection before a session's messages.
[[nodiscard]] Bytes make_replay_preamble(const GuardServiceSettings& settings);

}  // namespace tocsin
