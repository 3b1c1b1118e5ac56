#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/bytes.h"
#include "overlay/flood/alert_format.h"
#include "overlay/topology/membership.h"
#include "overlay/types.h"
#include "overlay/wan/alert_digest.h"

namespace tocsin::overlay {

// Each host has two logs: alerts that it proved, and alerts that it carries for other builds.
enum class LogKind : std::uint8_t { Verified, Relayed };

[[nodiscard]] constexpr LogKind to_log_kind(bool is_relayed) {
  return is_relayed ? LogKind::Relayed : LogKind::Verified;
}

template <typename Value>
struct PerLog {
  Value verified{};
  Value relayed{};

  Value& operator[](LogKind kind) { return kind == LogKind::Verified ? verified : relayed; }
  bool operator==(const PerLog&) const = default;
};

// One log entry. On the wire, a record without encoded_alert is an offer.
struct Record {
  std::uint64_t sequence = 0;  // In the sender's log. Valid for the lifetime of one link.
  AlertId alert_id;
  Claim claim;
  // The origin has recently seen a forgery, which may have used up other builds' allowance of
  // checks and relays for this claim.
  bool is_contested = false;
  HostId origin_id = 0;  // The host that claims to have verified the alert.
  Bytes signature;       // By the origin, over encode_statement(). Needed only for relaying.
  Bytes encoded_alert;
  std::uint32_t alert_bytes = 0;  // A hint for scheduling the fetch. Zero if unknown.
  // A hint over links: the alert has not crossed the WAN, so other sites probably lack it.
  bool is_in_origin_site = false;

  bool operator==(const Record&) const = default;
};

// A running build in the compact form that peers exchange.
struct ServiceKeys {
  std::uint64_t service_key = 0;
  std::uint64_t build_key = 0;  // Also depends on the service name.

  bool operator==(const ServiceKeys&) const = default;
};

[[nodiscard]] std::uint64_t compute_build_key(std::string_view service, const BuildId& build_id);
[[nodiscard]] ServiceKeys compute_service_keys(std::string_view service, const BuildId& build_id);
[[nodiscard]] std::uint64_t compute_claim_key(const Claim& claim);
// Identifies an alert whatever its claim. Shares its key space with claim keys.
// An attacker can choose both a true alert and a forgery, so their keys must resist collisions.
using AlertKey = wan::IndexHash;
[[nodiscard]] AlertKey compute_alert_key(const AlertId& alert_id);
// Covers everything in the statement except the origin.
[[nodiscard]] std::uint64_t compute_record_key(const Record& record);
// The bytes that the origin signs. The verification key identifies the origin.
[[nodiscard]] Bytes encode_statement(const Record& record);

}  // namespace tocsin::overlay
