#pragma once

#include <set>

#include "overlay/checks/check_scheduler.h"
#include "overlay/wan/claim_index.h"
#include "overlay/wan/partner_table.h"

namespace tocsin::overlay::wan {

// A sample of what this host lacks of another host's index.
struct Gaps {
  std::vector<IndexHash> node_hashes;
  std::vector<std::uint64_t> claim_keys;
  std::vector<AlertKey> alert_keys;  // Of the claim_keys that stand for one alert.
  bool has_inconclusive_check = false;
  bool is_waiting = false;        // For the check of an alert that has arrived.
  std::size_t visited_count = 0;  // Nodes.

  [[nodiscard]] bool needs_request() const { return !node_hashes.empty() || !claim_keys.empty(); }
};

// Compares another host's index with what this host has processed.
//
// A claim is processed once this host has proved it, or has checked the alert that the index's
// owner sent for it. Anybody else's alert may be forged. For another build it counts if the index
// lists it as the claim's proof, so the hosts of a site can still share one download.
class GapFinder {
 public:
  enum class Scope : std::uint8_t {
    Verified,   // Verified claims for this host's services.
    Needed,     // Also relayed claims for its builds.
    Forwarded,  // Also all verified claims, and those for the builds of its peers and partners.
    All,        // Also relayed claims for builds that may not exist.
  };

  GapFinder(Context& context, PartnerTable& partners, ClaimIndex& index,
            const CheckScheduler& checks)
      : context_(context), partners_(partners), index_(index), checks_(checks) {}

  [[nodiscard]] Gaps find_gaps(HostIndex owner, const AlertDigest& digest, Scope scope);
  // `owner` answered a claim with this alert, or with a zero ID if it has none.
  void record_answer(HostIndex owner, std::uint64_t claim_key, const AlertId& alert_id);
  void clear_answers() { answers_ = {}; }

 private:
  struct Search {
    HostId owner_id = 0;
    Scope scope = Scope::Needed;
    Gaps gaps;
    // Of claims for which only another host's alert was checked. The second pass visits these.
    std::set<std::uint32_t> proof_groups;
    bool is_proof_pass = false;
  };

  [[nodiscard]] std::uint64_t compute_answer_key(HostId owner_id, std::uint64_t claim_key) const;
  void visit_node(IndexHash hash, int depth, Search& search);
  void visit_entry(const IndexEntry& entry, Search& search);
  [[nodiscard]] bool is_in_scope(std::uint32_t first_group, std::uint32_t last_group,
                                 Scope scope) const;
  [[nodiscard]] bool should_visit(std::uint32_t first_group, std::uint32_t last_group,
                                  const Search& search) const;
  [[nodiscard]] bool includes_remote_build(std::uint32_t first_group,
                                           std::uint32_t last_group) const;
  [[nodiscard]] bool is_verified(std::uint64_t claim_key, std::uint64_t key_suffix = 0);

  Context& context_;
  PartnerTable& partners_;
  ClaimIndex& index_;
  const CheckScheduler& checks_;
  std::uint64_t salt_ = compute_key(std::to_string(context_.random.draw_integer()));
  BoundedMap<std::uint64_t, std::optional<AlertId>, 4096> answers_;  // By owner and claim.
};

}  // namespace tocsin::overlay::wan
