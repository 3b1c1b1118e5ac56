#pragma once

#include <unordered_set>

#include "overlay/bounded_map.h"
#include "overlay/context.h"

namespace tocsin::overlay {

// What this host has learnt about alerts. A proof holds for one build. Everything else holds for
// one configuration of the replicas, and is bounded.
class VerdictTable {
 public:
  struct History {
    bool is_unproven = false;  // Refuted or Unverifiable.
    std::uint32_t inconclusive_count = 0;
  };

  explicit VerdictTable(const Context& context) : context_(context) {}

  void add_proof(const AlertId& alert_id, const Claim& claim);
  // The alert is unproven or a filter covers it.
  void mark_as_resolved(const AlertId& alert_id, std::uint64_t claim_key);
  void mark_as_deferred(const AlertId& alert_id) {
    deferred_keys_[compute_alert_key(alert_id)] = true;
  }
  void mark_claim_as_checked(std::uint64_t claim_key) { checked_claim_keys_[claim_key] = true; }
  [[nodiscard]] History& edit_history(const AlertId& alert_id) { return histories_[alert_id]; }
  // Keeps only the proofs, and the refutations that the host has saved for its present replicas.
  void discard_failures();

  [[nodiscard]] History get_history(const AlertId& alert_id) const {
    return histories_.get_value(alert_id);
  }
  // On a running build.
  [[nodiscard]] bool is_verified(const AlertKey& alert_key) const;
  [[nodiscard]] bool is_verified(const AlertKey& alert_key, std::string_view service) const;
  [[nodiscard]] bool is_resolved(const AlertKey& alert_key) const {
    return resolved_keys_.get_value(alert_key) || is_verified(alert_key);
  }
  [[nodiscard]] bool is_deferred(const AlertKey& alert_key) const {
    return deferred_keys_.get_value(alert_key) && !is_resolved(alert_key);
  }
  // True if some alert with this claim is resolved. It may have been a forgery.
  [[nodiscard]] bool is_claim_checked(std::uint64_t claim_key) const {
    return checked_claim_keys_.get_value(claim_key);
  }

 private:
  const Context& context_;
  std::unordered_set<AlertKey> proof_keys_;  // Of an alert and a build.
  BoundedMap<AlertId, History, 16384> histories_;
  BoundedMap<AlertKey, bool, 32768> resolved_keys_;
  BoundedMap<AlertKey, bool, 4096> deferred_keys_;
  BoundedMap<std::uint64_t, bool, 32768> checked_claim_keys_;
};

}  // namespace tocsin::overlay
