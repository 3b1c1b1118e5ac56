#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "tls/identity.h"

// The server's side of application protocol negotiation (RFC 7301).
namespace tocsin::tls {

// The guard can frame and bind its text, so it is preferred to every other protocol.
inline constexpr ByteView kHttp1Protocol = "http/1.1";

// A client's cipher suites that the system's policy permits, as OpenSSL lists. An empty list
// selects all of that policy.
struct CipherLists {
  std::string tls12;
  std::string tls13;

  auto operator<=>(const CipherLists&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct ProtocolOffer {
  static constexpr std::size_t kMaxProtocolCount = 32;  // Later ones are ignored.

  std::string server_name;
  std::vector<Bytes> protocols;
  bool excludes_tls13 = false;
  CipherLists ciphers;

  // HTTP/1.1 if it is offered, or else the first. Requires a protocol.
  [[nodiscard]] const Bytes& get_preferred_protocol() const;
  // Ignores `ciphers`, so that clients share the service's choice of a protocol.
  bool operator<(const ProtocolOffer& other) const {
    return std::tie(server_name, protocols, excludes_tls13) <
           std::tie(other.server_name, other.protocols, other.excludes_tls13);
  }
};

// Takes the data of a ClientHello's two extensions. A malformed list counts as empty.
[[nodiscard]] ProtocolOffer parse_protocol_offer(ByteView server_name_extension,
                                                 ByteView protocol_extension);

struct ProtocolNegotiation {
  ProtocolOffer offer;
  std::optional<Bytes> choice;
  bool is_deferred = false;  // The handshake pauses while `choice` is unset.
};

// The application data of each connection of `context` must be a ProtocolNegotiation.
void enable_protocol_negotiation(SSL_CTX* context);

}  // namespace tocsin::tls
