#pragma once

#include <string>
#include <vector>

#include "common/digest.h"
#include "common/time.h"
#include "roster/keys.h"

namespace tocsin {

// `count` hosts may join at once, and as many in each further `period`. As many may leave.
struct EnrolmentRate {
  std::uint32_t count = 100;
  Duration period = std::chrono::hours(1);

  bool operator==(const EnrolmentRate&) const = default;
};

// Parses "500/min". The units are s, min, h and d.
[[nodiscard]] Result<EnrolmentRate> parse_enrolment_rate(std::string_view text);
[[nodiscard]] std::string to_string(const EnrolmentRate& rate);

// What the operator allows one host of a roster, the issuer, to change in it.
struct IssuerGrant {
  Digest roster_digest;  // Of the signed roster, so the next roster ends the grant.
  PublicKey issuer_key;
  std::vector<std::string> sites;  // Empty: every site, and new ones.
  EnrolmentRate rate;
  Duration probation = std::chrono::hours(24);  // Until a joined host counts for the lease.
  Duration expiry = std::chrono::days(7);       // Until a silent host is removed.
  // The operator has seen the previous roster up to this revision. The issuer adds the hosts that
  // joined after it to this one.
  std::uint64_t reviewed_revision = 0;

  // A host that is silent for this long stops counting for the lease. Otherwise departed hosts
  // would become witnesses, and deprive the fleet of its quorum before they expire.
  [[nodiscard]] Duration get_absence_timeout(std::size_t host_count) const;
  [[nodiscard]] bool allows_site(std::string_view site) const;
  bool operator==(const IssuerGrant&) const = default;
};

[[nodiscard]] Result<Bytes> sign_issuer_grant(const IssuerGrant& grant,
                                              const PrivateKey& operator_key);
// Verifies the signature before it parses anything else.
[[nodiscard]] Result<IssuerGrant> decode_issuer_grant(ByteView encoding,
                                                      const PublicKey& operator_key);

}  // namespace tocsin
