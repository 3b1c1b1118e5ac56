#include "agent/verdict_ledger.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <nlohmann/json.hpp>

#include "platform/clock.h"
#include "resources/thread_priority.h"

namespace tocsin {
namespace {

// The overlay retries sooner, unless it has dropped the alert because a filter covers it.
constexpr Duration kMaxRetryDelay = std::chrono::minutes(5);
constexpr Duration kPackageLookupDelay = std::chrono::seconds(10);
// A verdict can depend on more than the fingerprint, such as a library that the host lacked.
constexpr Duration kRecheckDelay = std::chrono::minutes(5);

}  // namespace

std::string_view get_state_name(fleet_wire::AlertState state) {
  constexpr std::array<std::string_view, fleet_wire::AlertState_ARRAYSIZE> kNames = {
      "none", "patched", "not_reproduced", "inconclusive", "unverifiable"};
  return fleet_wire::AlertState_IsValid(state) ? kNames.at(state) : kNames.front();
}

// A declaration is stored as a NonReproductionMark under this ID.
BuildId VerdictLedger::get_declaration_id() const {
  return {compute_sha256("declared patched\n" + Bytes(build_id_.as_bytes())).bytes};
}

void VerdictLedger::set_replicas(const BuildId& build_id, OpaqueReplicaSpec spec) {
  for (Entry& entry : std::exchange(entries_, {})) {
    if (entry.result.verdict == Verdict::Inconclusive || build_id == build_id_) continue;
    context_.events.write_event("alert_unproven",
                                {{"service", service_},
                                 {"alert_id", entry.alert_id.to_hex()},
                                 {"state", get_state_name(fleet_wire::NO_ALERT)}});
  }
  spec_ = std::move(spec);
  if (std::exchange(build_id_, build_id) == build_id) return restore_refutations();
  lookup_timer_.reset();
  package_version_ = {};
  const auto alert_ids = context_.store.get_reader()
                             .list_non_reproducing_alerts(get_declaration_id())
                             .value_or(std::vector<AlertId>());
  declared_alert_ids_ = {alert_ids.begin(), alert_ids.end()};
  restore_refutations();
}

void VerdictLedger::restore_refutations() {
  std::optional<Bytes> fingerprint = spec_.encode_fingerprint();
  // Another release may detect what this one misses.
  if (fingerprint) fingerprint->append(build_id_.as_bytes()).append(TOCSIN_VERSION);
  refutations_.set_replicas(fingerprint);
  recheck_timer_.reset();
  if (refutations_.get_alert_ids().empty()) return;
  recheck_timer_ = std::make_shared<asio::steady_timer>(context_.io_context, kRecheckDelay);
  recheck_timer_->async_wait([this, timer = std::weak_ptr(recheck_timer_)](std::error_code) {
    if (timer.expired()) return;
    recheck_timer_.reset();
    context_.node.handle_replica_change(get_current_time());
  });
  const CheckResult result{.verdict = Verdict::Refuted,
                           .description = "an earlier check on equal replicas found no violation"};
  for (const AlertId& alert_id : refutations_.get_alert_ids()) {
    if (entries_.size() == kMaxEntryCount) break;
    entries_.push_back({alert_id, result, get_current_time()});
    write_state_event(entries_.back());
  }
  schedule_package_lookup();
}

std::set<AlertId> VerdictLedger::list_trusted_refutations() const {
  return recheck_timer_ ? refutations_.get_alert_ids() : std::set<AlertId>();
}

void VerdictLedger::record_verdict(const AlertId& alert_id, const CheckResult& result,
                                   bool is_peer_alert) {
  if (result.verdict == Verdict::Refuted) {
    if (is_peer_alert) refutations_.add_alert(alert_id);
  } else if (result.verdict != Verdict::Inconclusive) {
    refutations_.remove_alert(alert_id);
  }
  const auto previous = std::ranges::find(entries_, alert_id, &Entry::alert_id);
  const bool is_repeated = previous != entries_.end() && previous->result.verdict == result.verdict;
  if (previous != entries_.end()) {
    if (result.verdict == Verdict::Inconclusive && !is_repeated) return;
    entries_.erase(previous);
  }
  if (result.verdict == Verdict::Verified) return;
  if (entries_.size() == kMaxEntryCount) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [this](const Entry& entry) { return get_state(entry); }));
  }
  entries_.push_back({alert_id, result, get_current_time()});
  if (is_repeated || result.verdict == Verdict::Inconclusive) return;
  write_state_event(entries_.back());
  schedule_package_lookup();
}

void VerdictLedger::schedule_package_lookup() {
  if (lookup_timer_) return;
  lookup_timer_ = std::make_shared<asio::steady_timer>(context_.io_context, kPackageLookupDelay);
  lookup_timer_->async_wait([this, timer = std::weak_ptr(lookup_timer_)](std::error_code) {
    if (!timer.expired()) start_package_lookup();
  });
}

void VerdictLedger::start_package_lookup() const {
  if (package_version_.valid()) return;
  const auto find_version = [spec = spec_, location = package_location_] {
    inherit_main_thread_priority();
    return find_package_version(spec, location);
  };
  package_version_ = std::async(find_version).share();
}

void VerdictLedger::write_state_event(const Entry& entry) {
  context_.events.write_event("alert_unproven", {{"service", service_},
                                                 {"alert_id", entry.alert_id.to_hex()},
                                                 {"build_id", build_id_.to_hex()},
                                                 {"state", get_state_name(get_state(entry))},
                                                 {"description", entry.result.description}});
}

Result<> VerdictLedger::declare_patched(bool is_patched, AsyncStore::CommitHandler handler) {
  std::set<AlertId> alert_ids = is_patched ? declared_alert_ids_ : std::set<AlertId>();
  StoreTransaction writes;
  if (is_patched) {
    for (const Entry& entry : entries_) {
      if (entry.result.verdict == Verdict::Inconclusive) continue;
      alert_ids.insert(entry.alert_id);
      writes.emplace_back(NonReproductionMark{entry.alert_id, get_declaration_id()});
    }
    if (writes.empty())
      return make_error("service={} has no refuted or unverifiable alert on this build", service_);
  } else {
    for (const AlertId& alert_id : declared_alert_ids_)
      writes.emplace_back(MarkRemoval{alert_id, get_declaration_id()});
  }
  TOCSIN_RETURN_IF_ERROR(context_.store.submit_transaction(std::move(writes), std::move(handler)));
  declared_alert_ids_.swap(alert_ids);
  for (const Entry& entry : entries_) {
    if (alert_ids.contains(entry.alert_id) != declared_alert_ids_.contains(entry.alert_id))
      write_state_event(entry);
  }
  return {};
}

fleet_wire::AlertState VerdictLedger::get_state(const Entry& entry) const {
  if (declared_alert_ids_.contains(entry.alert_id)) return fleet_wire::PATCHED;
  if (entry.result.verdict == Verdict::Refuted) return fleet_wire::NOT_REPRODUCED;
  if (entry.result.verdict == Verdict::Unverifiable) return fleet_wire::UNVERIFIABLE;
  return get_current_time() < entry.time + kMaxRetryDelay ? fleet_wire::INCONCLUSIVE
                                                          : fleet_wire::NO_ALERT;
}

fleet_wire::AlertState VerdictLedger::get_state() const {
  fleet_wire::AlertState state = fleet_wire::NO_ALERT;
  for (const Entry& entry : entries_) state = std::max(state, get_state(entry));
  return state;
}

std::string VerdictLedger::describe_state(fleet_wire::AlertState state) const {
  const auto latest = std::find_if(entries_.rbegin(), entries_.rend(),
                                   [&](const Entry& entry) { return get_state(entry) == state; });
  if (state == fleet_wire::NO_ALERT || latest == entries_.rend()) return {};
  return fmt::format("alert={}: {}", latest->alert_id.to_hex(), latest->result.description);
}

std::string VerdictLedger::get_package_version(const std::string& code_location) const {
  if (build_id_ == BuildId() || (!lookup_timer_ && code_location.empty())) return {};
  if (std::exchange(package_location_, code_location) != code_location) package_version_ = {};
  start_package_lookup();
  const bool is_ready = package_version_.wait_for(Duration::zero()) != std::future_status::timeout;
  return is_ready ? package_version_.get() : "";
}

}  // namespace tocsin
