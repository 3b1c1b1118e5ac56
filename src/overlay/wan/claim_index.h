#pragma once

#include <span>
#include <unordered_map>

#include "overlay/bounded_map.h"
#include "overlay/checks/check_scheduler.h"
#include "overlay/wan/datagrams.h"

namespace tocsin::overlay::wan {

// Groups with this bit hold the relayed claims of one build, and others the verified claims of one
// service. A host can therefore skip what does not concern it, such as forged builds.
inline constexpr std::uint32_t kRelayedGroupBit = 1U << 31;
// Without kRelayedGroupBit, this bit marks the group of one verified claim. Its entry has the key
// of the alert that proved the claim, which tells a host of another build that alert from a
// forgery.
inline constexpr std::uint32_t kProofGroupBit = 1U << 30;

[[nodiscard]] std::uint32_t compute_group(LogKind log, const ServiceKeys& keys);
// Lists one claim, of any build, for each alert of a service that the host only relays.
[[nodiscard]] std::uint32_t compute_relayed_service_group(std::uint32_t verified_group);
[[nodiscard]] std::uint32_t compute_proof_group(std::uint64_t claim_key);

// Beyond this many origins, relayed alerts for builds that no known host runs are probably forged.
inline constexpr std::size_t kMaxBlindOriginCount = 8;

struct IndexEntry : IndexNode::Entry {
  std::uint64_t key_suffix = 0;
};

// A hash trie of the claims in both logs, ordered by group and claim key. Its shape depends only on
// its content, so two hosts find their difference in time proportional to it, and any host can
// supply a node of another's index. Every function first catches up with the logs.
class ClaimIndex {
 public:
  struct IndexedRecord {
    std::uint64_t claim_key = 0;  // The first half of an alert key if the group is a proof group.
    std::uint64_t sequence = 0;
    PerLog<std::uint32_t> groups;
    std::uint64_t key_suffix = 0;  // The second half.
  };

  explicit ClaimIndex(const Context& context) : context_(context) {}

  [[nodiscard]] const AlertDigest& get_digest();
  // For a witness's statement. Forgers keep the relayed claims of all hosts different, and a
  // witness cannot send its root to every site in time. So unless the relayed log is empty,
  // claim_set has three hashes: 56 bits of all claims, 56 of the verified claims, and 16 of the
  // builds on which the relayed alerts were checked, or zero.
  [[nodiscard]] AlertDigest get_attested_digest(CheckScheduler& checks);
  // These accept both kinds of digest, and false means only that the index must be compared.
  // True if this host lists or has verified exactly the claims of the digest's owner.
  [[nodiscard]] bool has_claims_of(const AlertDigest& digest);
  // True if this host has verified every claim that the owner has verified.
  [[nodiscard]] bool has_verified_claims_of(const AlertDigest& digest);
  // True if the owner has checked its relayed alerts on this host's builds. Its environment or data
  // may have hidden a bug.
  [[nodiscard]] bool is_checked_on_own_builds(const AlertDigest& digest) const;
  // Ordered by claim key. Both are valid until a log changes.
  [[nodiscard]] std::span<const IndexedRecord> get_records(LogKind log);
  [[nodiscard]] std::span<const IndexedRecord> find_records(LogKind log, std::uint64_t claim_key);

  [[nodiscard]] bool has_own_node(IndexHash hash);
  // Also finds the newest 1,024 nodes that were replaced, or that came from other hosts.
  [[nodiscard]] std::shared_ptr<const IndexNode> find_node(IndexHash hash);
  void add_foreign_node(IndexHash hash, IndexNode node);

 private:
  using NodeMap = std::unordered_map<IndexHash, std::shared_ptr<const IndexNode>>;

  // True if no relayed alert for this host's services awaits a verdict, except probable forgeries:
  // those of origins that it has refuted, or all after a forgery for a running build.
  [[nodiscard]] bool has_checked_relayed_alerts(CheckScheduler& checks) const;
  [[nodiscard]] std::uint16_t hash_builds(const IndexHash& root) const;
  void update_records(LogKind log);
  void update_nodes();
  void append_relayed_service_entries(std::vector<IndexEntry>& entries);
  // Requires sorted, distinct entries. Returns the hash.
  IndexHash build_node(std::span<const IndexEntry> entries);

  const Context& context_;
  PerLog<std::vector<IndexedRecord>> records_;
  PerLog<std::uint64_t> indexed_heads_;
  PerLog<std::uint64_t> hashed_heads_;
  AlertDigest digest_{};
  IndexHash verified_claim_set_;  // What claim_set would be without the relayed log.
  NodeMap own_nodes_;
  BoundedMap<IndexHash, std::shared_ptr<const IndexNode>, 1024> other_nodes_;
};

}  // namespace tocsin::overlay::wan
