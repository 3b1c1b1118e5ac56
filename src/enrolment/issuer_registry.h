#pragma once

#include <map>

#include "enrolment/change_budget.h"
#include "enrolment/messages.h"

namespace tocsin {

// What the issuer keeps on disk: its tokens, and the hosts that the roster should have. Its clocks
// count only while it runs, so no wall clock is involved.
struct IssuerRegistry {
  struct TokenRecord {
    Bytes secret_digest;
    Bytes site;
    std::uint32_t max_use_count = 0;
    std::uint32_t use_count = 0;
    std::uint64_t expiry_time_ms = 0;  // On run_time_ms.
    std::uint8_t is_revoked = 0;
    TOCSIN_WIRE_FIELDS(secret_digest, site, max_use_count, use_count, expiry_time_ms, is_revoked);
  };

  // An expired host returns by itself. A removed one is remembered until the operator's next
  // roster lacks it, because that may come from an export that precedes the removal.
  enum class HostState : std::uint8_t { Active, Expired, Removed };
  // A silent host that the operator has listed may run a version before 0.7.0, without issuers.
  enum class Contact : std::uint8_t { Unknown, Joined, Renewed };

  struct Registration {
    RosterHost host;  // Never on probation.
    HostState state = HostState::Active;
    Contact contact = Contact::Unknown;
    std::string token_id;
    std::uint64_t revision = 0;  // The first that has it, or lacks it if removed. 0 until signed.
    std::uint64_t renewal_time_ms = 0;  // On lease_time_ms.
  };

  std::uint64_t run_time_ms = 0;
  std::uint64_t lease_time_ms = 0;  // Stops while the issuer is cut off.
  std::uint64_t tick_time_ms = 0;   // On run_time_ms.
  // Of the newest roster that the issuer has seen or signed.
  std::uint64_t roster_version = 0;
  std::uint64_t roster_revision = 0;
  std::map<std::string, TokenRecord> tokens;  // By ID.
  std::map<PublicKey, Registration> hosts;
  ChangeBudget budget;  // On get_run_time(). The other hosts' budgets outlast the issuer's restart.

  [[nodiscard]] TimePoint get_run_time() const {
    return TimePoint(std::chrono::milliseconds(run_time_ms));
  }
};

[[nodiscard]] Bytes encode_issuer_registry(const IssuerRegistry& registry);
[[nodiscard]] Result<IssuerRegistry> decode_issuer_registry(ByteView encoding);

}  // namespace tocsin
