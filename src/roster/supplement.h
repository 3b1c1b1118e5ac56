#pragma once

#include <map>
#include <set>

#include "roster/issuer_grant.h"
#include "roster/roster.h"

// A supplement is everything that the issuer has changed in one roster, under one signature.
namespace tocsin {

// The issuer counts time in ticks, of which a probation has kTicksPerProbation. A host accepts
// kTickBurstCount at once, so a joined host counts only at kMatureAge.
inline constexpr std::uint32_t kTicksPerProbation = 16;
inline constexpr std::uint32_t kTickBurstCount = 2;
inline constexpr std::uint32_t kMatureAge = kTicksPerProbation + kTickBurstCount;

struct AddedHost {
  RosterHost host;
  std::uint32_t join_tick =
      0;  // 0 for a host of the operator's roster that has moved or is absent.
};

// The editable form.
struct SupplementContent {
  Bytes encoded_grant;
  std::uint64_t revision = 1;  // The operator signs the first, and the issuer all others.
  std::uint32_t tick = kMatureAge;
  std::vector<std::string> added_sites;  // Only grows, so that site indexes are stable.
  std::set<HostIndex> removed_indexes;   // In the operator's roster.
  std::map<PublicKey, AddedHost> added_hosts;
};

// A supplement whose signatures are valid and whose changes are within the grant's sites.
// Immutable. The views refer into `encoding`.
struct Supplement {
  Bytes encoding;
  Digest digest;  // Of `encoding`.
  IssuerGrant grant;
  ByteView encoded_grant;
  std::uint64_t revision = 0;
  std::uint32_t tick = 0;
  std::vector<std::string> added_sites;
  std::vector<HostIndex> removed_indexes;     // Ascending.
  std::vector<std::uint32_t> record_offsets;  // By ascending key. The join tick precedes each.

  [[nodiscard]] std::uint32_t get_join_tick(std::uint32_t record_offset) const;
  // In ticks, up to kMatureAge.
  [[nodiscard]] std::uint32_t get_age(std::uint32_t record_offset) const;
};

// `base` has no supplement.
[[nodiscard]] Result<std::shared_ptr<const Supplement>> decode_supplement(Bytes encoding,
                                                                          const Roster& base);
// Requires a roster with a supplement.
[[nodiscard]] SupplementContent get_supplement_content(const Roster& roster);
// Adds the sites of the added hosts that are new.
[[nodiscard]] Bytes sign_supplement(SupplementContent content, const Roster& base,
                                    const PrivateKey& key);
// Returns `base` with the empty supplement that authorises an issuer. Sets grant.roster_digest.
[[nodiscard]] Result<std::shared_ptr<const Roster>> authorise_issuer(
    const std::shared_ptr<const Roster>& base, IssuerGrant grant, const PrivateKey& operator_key);

// A delta turns one supplement's encoding into another's, with about 10 bytes besides each added
// record. It needs no signature of its own, because its result has one.
[[nodiscard]] Bytes make_supplement_delta(const Supplement& previous, const Supplement& next);
[[nodiscard]] bool is_supplement_delta(ByteView encoding);
[[nodiscard]] Result<Bytes> apply_supplement_delta(ByteView previous_encoding, ByteView delta);

}  // namespace tocsin
