#pragma once

#include <vector>

#include "overlay/protocol/field_codec.h"
#include "roster/roster.h"

// The messages between a host and the issuer. Each is an introduction on the peer port, so it is
// encrypted, and both keys are authenticated. A host repeats its request until it is admitted or
// refused, and the issuer keeps no session.
namespace tocsin::enrolment {

using KeyBytes = std::array<std::uint8_t, kPublicKeyBytes>;
using Cookie = std::array<std::uint8_t, 16>;

// A host as a message or file holds it. Its text is not validated.
struct WireHost {
  KeyBytes key{};
  Bytes name;
  Bytes site;
  Bytes address;
  std::uint16_t port = 0;
  std::uint8_t is_intermittent = 0;
  std::uint8_t is_installed = 1;
  TOCSIN_WIRE_FIELDS(key, name, site, address, port, is_intermittent, is_installed);
};

[[nodiscard]] WireHost to_wire_host(const RosterHost& host);
[[nodiscard]] RosterHost from_wire_host(const WireHost& host);

// Joins with a token. Without one it renews a host's membership.
struct Request {
  std::uint64_t request_id = 0;  // Each reply repeats it, so an old reply is ignored.
  Cookie cookie{};
  Bytes token_secret;
  Bytes name;
  // The host listens on this port of the request's source address. 0 keeps its address.
  std::uint16_t port = 0;
  std::uint8_t is_intermittent = 0;
  std::uint8_t needs_documents = 0;  // No host of its site has supplied them.
  TOCSIN_WIRE_FIELDS(request_id, cookie, token_secret, name, port, is_intermittent,
                     needs_documents);
};

// Proves that the request is recent, and that its source address is the host's.
struct Challenge {
  std::uint64_t request_id = 0;
  Cookie cookie{};
  TOCSIN_WIRE_FIELDS(request_id, cookie);
};

struct Deferral {
  std::uint64_t request_id = 0;
  std::uint32_t delay_ms = 0;
  Bytes reason;
  TOCSIN_WIRE_FIELDS(request_id, delay_ms, reason);
};

struct Refusal {
  std::uint64_t request_id = 0;
  Bytes reason;
  TOCSIN_WIRE_FIELDS(request_id, reason);
};

struct Peer {
  KeyBytes key{};
  Bytes address;
  std::uint16_t port = 0;
  TOCSIN_WIRE_FIELDS(key, address, port);
};

// The host is in a saved roster.
struct Admission {
  std::uint64_t request_id = 0;
  std::uint32_t host_count = 0;
  // Where a joining host fetches the documents. Without one, the issuer supplies them.
  std::vector<Peer> peers;
  TOCSIN_WIRE_FIELDS(request_id, host_count, peers);
};

// The issuer asks whether a host runs, before another one takes its name or address.
struct Probe {
  std::uint64_t nonce = 0;
  TOCSIN_WIRE_FIELDS(nonce);
};

struct ProbeReply {
  std::uint64_t nonce = 0;
  TOCSIN_WIRE_FIELDS(nonce);
};

// Between any two hosts.
struct SupplementMessage {
  Bytes content;  // A message of RosterTransfer.
  TOCSIN_WIRE_FIELDS(content);
};

using Message = std::variant<Request, Challenge, Deferral, Refusal, Admission, Probe, ProbeReply,
                             SupplementMessage>;

// 0 for a message without one.
[[nodiscard]] std::uint64_t get_request_id(const Message& message);
[[nodiscard]] Bytes encode_message(const Message& message);
[[nodiscard]] Result<Message> decode_message(ByteView payload);

}  // namespace tocsin::enrolment
