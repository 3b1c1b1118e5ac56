#include "overlay/checks/verdict_table.h"

namespace tocsin::overlay {
namespace {

AlertKey compute_proof_key(const AlertKey& alert_key, std::uint64_t build_key) {
  return {alert_key.high ^ build_key, alert_key.low};
}

}  // namespace

void VerdictTable::add_proof(const AlertId& alert_id, const Claim& claim) {
  proof_keys_.insert(compute_proof_key(compute_alert_key(alert_id),
                                       compute_build_key(claim.service, claim.build_id)));
}

void VerdictTable::mark_as_resolved(const AlertId& alert_id, std::uint64_t claim_key) {
  resolved_keys_[compute_alert_key(alert_id)] = true;
  mark_claim_as_checked(claim_key);
}

void VerdictTable::discard_failures() {
  histories_ = {};
  resolved_keys_ = {};
  deferred_keys_ = {};
  checked_claim_keys_ = {};
  for (const AlertId& alert_id : context_.host.list_refuted_alerts()) {
    histories_[alert_id].is_unproven = true;
    resolved_keys_[compute_alert_key(alert_id)] = true;
  }
}

bool VerdictTable::is_verified(const AlertKey& alert_key) const {
  return std::ranges::any_of(context_.services, [&](const LocalService& service) {
    return proof_keys_.contains(compute_proof_key(alert_key, service.keys.build_key));
  });
}

bool VerdictTable::is_verified(const AlertKey& alert_key, std::string_view service) const {
  const LocalService* local = context_.find_service(service);
  return local != nullptr &&
         proof_keys_.contains(compute_proof_key(alert_key, local->keys.build_key));
}

}  // namespace tocsin::overlay
