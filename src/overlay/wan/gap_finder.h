#pragma once

#include <map>

#include "overlay/checks/check_scheduler.h"
#include "overlay/wan/claim_index.h"
#include "overlay/wan/partner_table.h"

namespace tocsin::overlay::wan {

// A sample of what this host lacks of another host's index.
struct Gaps {
  std::vector<IndexHash> node_hashes;
  std::vector<std::uint64_t> claim_keys;
  std::vector<AlertKey> alert_keys;  // Of the claim_keys that stand for one alert.
  ServiceMask services = 0;          // For which the index may list an alert without a verdict.
  bool awaits_check = false;         // Of an alert that has arrived.
  bool has_inconclusive_check = false;
  std::size_t visited_count = 0;  // Nodes.

  [[nodiscard]] bool needs_request() const { return !node_hashes.empty() || !claim_keys.empty(); }
  void add_gaps(const Gaps& other);
};

// Compares another host's index with this host's verdicts on its running builds.
//
// A claim is processed once this host has proved it, or has a verdict on the alert that the index's
// owner sent for it. Anybody else's alert may be forged. It counts if the index lists it as the
// claim's proof, so the hosts of a site can still share one download.
//
// An answer that brings no verdict, such as a denial, lasts for one closure or for 15 s. A denial
// counts only when the owner repeats it.
class GapFinder {
 public:
  enum class Scope : std::uint8_t {
    Verified,   // Verified claims for this host's services, except those of a known bug.
    Relayed,    // Also relayed claims for those services, likewise.
    Needed,     // Also every variant of a known bug.
    Forwarded,  // Also all verified claims, and those for the builds of its peers and partners.
    All,        // Also relayed claims for builds that may not exist.
  };

  GapFinder(Context& context, PartnerTable& partners, ClaimIndex& index, CheckScheduler& checks)
      : context_(context),
        partners_(partners),
        index_(index),
        checks_(checks),
        verdicts_(checks.get_verdicts()) {}

  [[nodiscard]] Gaps find_gaps(HostIndex owner, const AlertDigest& digest, Scope scope,
                               ServiceMask services = kAllServices);
  // `owner` answered a claim with this alert, or with a zero ID if it has none.
  void record_answer(HostIndex owner, std::uint64_t claim_key, const AlertId& alert_id);
  // Required when the roster, a build or its replicas change.
  void clear_answers();

 private:
  struct Answer {
    AlertId alert_id;
    TimePoint time = kDistantPast;
    bool is_repeated = false;
  };
  struct ListedClaim {
    std::uint64_t claim_key = 0;
    ServiceMask services = 0;
  };
  struct Search {
    HostId owner_id = 0;
    Scope scope = Scope::Needed;
    ServiceMask services = kAllServices;
    Gaps gaps;
    // By proof group: claims whose listed alerts the second pass compares with the verdicts.
    std::map<std::uint32_t, ListedClaim> proof_groups;
    bool is_proof_pass = false;
    std::size_t foreign_node_count = 0;
  };

  [[nodiscard]] std::uint64_t compute_answer_key(HostId owner_id, std::uint64_t claim_key) const;
  [[nodiscard]] std::optional<Answer> find_answer(const Search& search, std::uint64_t key) const;
  [[nodiscard]] bool skips_claim(std::uint64_t claim_key, const Search& search) const {
    return search.scope < Scope::Needed && checks_.is_known_bug(claim_key);
  }
  void visit_node(IndexHash hash, int depth, ServiceMask services, Search& search);
  void visit_claim(const IndexEntry& entry, ServiceMask services, Search& search);
  void visit_proof(const IndexEntry& entry, ServiceMask services, Search& search);
  // Returns false if the owner must be asked again.
  [[nodiscard]] bool apply_answer(const Answer& answer, ServiceMask services, Gaps& gaps) const;
  // The services that a range of groups may concern in this pass. Zero if it can be skipped.
  [[nodiscard]] ServiceMask select_services(std::uint32_t first_group, std::uint32_t last_group,
                                            const Search& search) const;
  [[nodiscard]] bool includes_remote_build(std::uint32_t first_group,
                                           std::uint32_t last_group) const;
  // The service of a claim that this host proved on a build that no longer runs, or zero.
  [[nodiscard]] ServiceMask find_outdated_service(const ClaimIndex::IndexedRecord& record) const;
  // True if the relayed log has a claim for a running service that this host has not proved.
  [[nodiscard]] bool has_unproven_relayed_claim(const Search& search);
  void update_outdated_claims();

  Context& context_;
  PartnerTable& partners_;
  ClaimIndex& index_;
  CheckScheduler& checks_;
  VerdictTable& verdicts_;
  std::uint64_t salt_ = compute_key(std::to_string(context_.random.draw_integer()));
  BoundedMap<std::uint64_t, Answer, 4096> answers_;  // By owner and claim.
  // By proof group. An owner may list alerts for them that reproduce on the running build.
  std::optional<std::map<std::uint32_t, ListedClaim>> outdated_claims_;
  // An unknown claim was answered with a known alert, as happens when each host has its own build.
  bool prefers_proofs_ = false;
};

}  // namespace tocsin::overlay::wan
