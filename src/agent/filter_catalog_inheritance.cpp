// The part of FilterCatalog that keeps the filters of other builds and rechecks their alerts.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/filter_catalog.h"
#include "common/text.h"

namespace tocsin {
namespace {

// An alert has a NonReproductionMark for this ID if it was refuted on the last build that ran.
constexpr BuildId kLatestBuildId{};

}  // namespace

// In the guard a demoted filter needs an ID that no filter of the running build has.
BugId FilterCatalog::get_demoted_filter_id(BugId bug_id) {
  for (std::uint8_t& byte : bug_id.bytes) byte ^= 0xff;
  return bug_id;
}

Bytes FilterCatalog::encode_demoted_filter(const Bug& bug) {
  return encode_filter(demote_to_screening({.type = bug.type, .code_location = bug.code_location}));
}

void FilterCatalog::send_demoted_filter(const BugId& bug_id) {
  const auto entry = inherited_filters_.find(bug_id);
  if (entry != inherited_filters_.end() && entry->second.is_demoted() && !is_disabled(bug_id) &&
      !is_effect(bug_id))
    send_guard_filter(get_demoted_filter_id(bug_id), encode_demoted_filter(entry->second.bug));
}

bool FilterCatalog::may_have_filters() const {
  if (has_alerts()) return true;
  const auto entries = context_.archive.list_entries();
  return !entries || std::ranges::any_of(*entries, [this](const AlertLogEntry& entry) {
    return entry.key.service == service_ || former_names_.contains(entry.key.service) ||
           !configured_services_.contains(entry.key.service);
  });
}

// Any service that is no longer configured and has proofs on the loaded build may have been
// renamed too. It may also have been removed, so ServiceRenames decides about its disablements.
std::set<std::string> FilterCatalog::list_former_names(
    const std::vector<AlertLogEntry>& entries) const {
  std::set<std::string> names = former_names_;
  for (const AlertLogEntry& entry : entries) {
    if (entry.key.build_id == build_id_ && configured_services_.contains(service_) &&
        !configured_services_.contains(entry.key.service)) {
      names.insert(entry.key.service);
    }
  }
  return names;
}

void FilterCatalog::inherit_filter(const StoredFilter& stored, const Result<Filter>& filter) {
  InheritedFilter& inherited = inherited_filters_[stored.key.bug_id];
  inherited.key = stored.key;
  inherited.alert_id = stored.alert_id;
  if (!filter) return;
  inherited.bug = {filter->type, filter->code_location};
  inherited.is_contained = filter->reachability == Reachability::Contained;
  if (filter->execution.checks.empty()) return;
  const std::uint64_t hash = hash_relocatable_checks(filter->execution);
  inherited_check_hashes_.insert(hash);
  std::erase_if(inherited.versions, [&](const ExecutionFilter& version) {
    return hash_relocatable_checks(version) == hash;
  });
  inherited.versions.insert(inherited.versions.begin(), filter->execution);
}

Result<> FilterCatalog::load_unproven_alerts(const std::vector<AlertLogEntry>& entries,
                                             const std::set<std::string>& former_names) {
  StoreReader& reader = context_.store.get_reader();
  TOCSIN_ASSIGN_OR_RETURN(marked_ids, reader.list_non_reproducing_alerts(build_id_));
  TOCSIN_ASSIGN_OR_RETURN(retired_ids, reader.list_non_reproducing_alerts(kLatestBuildId));
  std::sort(marked_ids.begin(), marked_ids.end());
  std::sort(retired_ids.begin(), retired_ids.end());
  const auto is_own_proof = [&](const AlertLogEntry& entry) {
    return entry.key.service == service_ && entry.key.build_id == build_id_ &&
           records_.contains(entry.key.bug_id);
  };
  std::set<BugId> bugs_with_alert;
  for (const AlertLogEntry& entry : entries) {
    if (entry.key.service != service_ && !former_names.contains(entry.key.service)) continue;
    if (std::binary_search(retired_ids.begin(), retired_ids.end(), entry.alert_id))
      retired_alert_ids_.insert(entry.alert_id);
    if (!inherited_filters_.contains(entry.key.bug_id)) continue;
    unproven_alerts_[entry.alert_id] = entry.key.bug_id;
    bugs_with_alert.insert(entry.key.bug_id);
  }
  // A lost alert is awaited from a peer only if no other one can show whether the bug remains.
  for (const auto& [bug_id, inherited] : inherited_filters_) {
    if (!lost_alerts_.contains(inherited.alert_id) ||
        (!bugs_with_alert.contains(bug_id) && !records_.contains(bug_id)))
      unproven_alerts_.try_emplace(inherited.alert_id, bug_id);
  }
  for (const AlertLogEntry& entry : entries) {
    if (!is_own_proof(entry)) continue;
    if (const auto proven = unproven_alerts_.extract(entry.alert_id))
      inherited_filters_.at(proven.mapped()).has_proof = true;
  }
  for (const auto& [alert_id, bug_id] : unproven_alerts_) {
    if (!std::binary_search(marked_ids.begin(), marked_ids.end(), alert_id))
      inherited_filters_.at(bug_id).demoted_alert_ids.insert(alert_id);
  }
  return {};
}

void FilterCatalog::discard_refutations() {
  checked_alert_ids_.clear();
  StoreTransaction removals;
  std::erase_if(retired_alert_ids_, [&](const AlertId& alert_id) {
    if (unproven_alerts_.contains(alert_id)) return false;
    removals.emplace_back(MarkRemoval{alert_id, kLatestBuildId});  // After a rollback.
    return true;
  });
  submit_writes(std::move(removals));
}

bool FilterCatalog::needs_check(const AlertId& alert_id) const {
  return uncovered_bugs_.contains(alert_id) || untested_bugs_.contains(alert_id) ||
         (unproven_alerts_.contains(alert_id) && !checked_alert_ids_.contains(alert_id));
}

bool FilterCatalog::is_demoted_alert(const AlertId& alert_id) const {
  const auto entry = unproven_alerts_.find(alert_id);
  return entry != unproven_alerts_.end() &&
         inherited_filters_.at(entry->second).demoted_alert_ids.contains(alert_id);
}

bool FilterCatalog::awaits_effect_recheck() const {
  return is_rechecking_ && std::ranges::any_of(inherited_filters_, [this](const auto& entry) {
           const auto& [bug_id, inherited] = entry;
           return inherited.is_demoted() && !inherited.has_proof && is_effect(bug_id) &&
                  !is_disabled(bug_id) && !records_.contains(bug_id);
         });
}

bool FilterCatalog::is_retired_bug(const BugId& bug_id, const AlertId& alert_id) const {
  const auto entry = inherited_filters_.find(bug_id);
  return entry != inherited_filters_.end() && !entry->second.is_demoted() &&
         !entry->second.has_proof && !records_.contains(bug_id) &&
         unproven_alerts_.contains(alert_id) && !is_demoted_alert(alert_id);
}

std::vector<AlertId> FilterCatalog::list_unchecked_alerts() const {
  std::vector<AlertId> alert_ids;
  for (const auto& [alert_id, bug_id] : unproven_alerts_) {
    if (needs_check(alert_id)) alert_ids.push_back(alert_id);
  }
  // The alert of a disabled bug can run on into an enabled one, which must have its link by then.
  std::ranges::stable_sort(alert_ids, {}, [this](const AlertId& alert_id) {
    return std::pair(!is_demoted_alert(alert_id), is_disabled(unproven_alerts_.at(alert_id)));
  });
  for (const auto& [alert_id, bug_id] : uncovered_bugs_) alert_ids.push_back(alert_id);
  for (const auto& [alert_id, bug_id] : untested_bugs_) alert_ids.push_back(alert_id);
  return alert_ids;
}

void FilterCatalog::record_failed_check(const AlertId& alert_id, const CheckResult& result) {
  review_untested_filter(alert_id, result.verdict);
  if (uncovered_bugs_.contains(alert_id)) {
    const BugId bug_id = uncovered_bugs_.at(alert_id);
    ++records_.at(bug_id).recheck_count;
    const ExecutionFilter& execution = records_.at(bug_id).execution;
    set_execution_filter(bug_id, {execution.checks, /*covers_bug=*/false,
                                  "its stored alert no longer reproduces", execution.call_profile});
  }
  if (!unproven_alerts_.contains(alert_id)) return;
  if (result.verdict == Verdict::Unverifiable) {
    checked_alert_ids_.insert(alert_id);
    // Screening holds input that reaches a limit. Its replicas lack every other resource too.
    if (result.gap->kind != ResourceKind::Limit) end_demotion(alert_id);
    return;
  }
  if (retired_alert_ids_.insert(alert_id).second)
    submit_writes({NonReproductionMark{alert_id, kLatestBuildId}});
  finish_recheck(alert_id);
}

bool FilterCatalog::restore_lost_alert(const Alert& alert) {
  if (lost_alerts_.empty()) return false;
  EncodedAlert encoded_alert(alert);
  const auto entry = lost_alerts_.extract(encoded_alert.id);
  if (!entry) return false;
  context_.archive.save_proof(entry.mapped(), std::move(encoded_alert), std::nullopt,
                              [](const Result<>& /*commit*/) {});
  return true;
}

void FilterCatalog::record_renamed_proof(const AlertId& former_alert_id, const AlertId& alert_id) {
  if (!unproven_alerts_.contains(former_alert_id)) return;
  checked_alert_ids_.insert(former_alert_id);
  renamed_proofs_[alert_id] = former_alert_id;
}

void FilterCatalog::finish_recheck(const AlertId& alert_id) {
  checked_alert_ids_.insert(alert_id);
  if (is_demoted_alert(alert_id)) submit_writes({NonReproductionMark{alert_id, build_id_}});
  end_demotion(alert_id);
}

void FilterCatalog::resolve_proven_alert(const AlertId& alert_id) {
  if (const auto former = renamed_proofs_.extract(alert_id);
      former && unproven_alerts_.contains(former.mapped())) {
    inherited_filters_.at(unproven_alerts_.at(former.mapped())).has_proof = true;
    finish_recheck(former.mapped());
  }
  if (!unproven_alerts_.contains(alert_id)) return;
  if (retired_alert_ids_.erase(alert_id) != 0)
    submit_writes({MarkRemoval{alert_id, kLatestBuildId}});
  inherited_filters_.at(unproven_alerts_.at(alert_id)).has_proof = true;
  end_demotion(alert_id);
  unproven_alerts_.erase(alert_id);
}

void FilterCatalog::end_demotion(const AlertId& alert_id) {
  const BugId bug_id = unproven_alerts_.at(alert_id);
  InheritedFilter& inherited = inherited_filters_.at(bug_id);
  if (inherited.demoted_alert_ids.erase(alert_id) == 0 || inherited.is_demoted()) return;
  resolved_bugs_.push_back(bug_id);
  if (!inherited.has_proof && !records_.contains(bug_id))
    write_filter_event("filter_retired", bug_id, {{"alert_id", alert_id.to_hex()}});
  const auto is_demoted = [](const auto& entry) { return entry.second.is_demoted(); };
  if (std::ranges::none_of(inherited_filters_, is_demoted)) return update_live_filters();
  defer_live_update();
  if (change_handler_) change_handler_();
}

void FilterCatalog::remove_demoted_filters() {
  for (const BugId& bug_id : std::exchange(resolved_bugs_, {})) {
    const auto entry = inherited_filters_.find(bug_id);
    if (entry == inherited_filters_.end() || !entry->second.is_demoted())
      context_.guard.remove_filter(service_, get_demoted_filter_id(bug_id));
  }
}

void FilterCatalog::set_replica_failure(bool has_failure) {
  if (std::exchange(has_replica_failure_, has_failure) != has_failure && change_handler_)
    change_handler_();
}

// Every update demotes the filters of long-patched bugs again. While no replica can refute their
// alerts, they must not keep the clients out. Nor must those of another name and another build,
// whose service may only have had the same port, unless this build has the bug's modules too.
bool FilterCatalog::needs_verifier(const BugId& bug_id, const InheritedFilter& inherited) const {
  if (!inherited.is_demoted() || is_disabled(bug_id) || is_effect(bug_id) ||
      records_.contains(bug_id))
    return false;
  const auto is_retired = [this](const AlertId& id) { return retired_alert_ids_.contains(id); };
  const auto has_module = [this](const std::string& location) {
    return module_names_.contains(location.substr(0, location.rfind('+')));
  };
  const bool may_be_unrelated =
      inherited.key.service != service_ && inherited.key.build_id != build_id_ &&
      !std::ranges::all_of(split_words(inherited.bug.code_location, ","), has_module);
  if (has_replica_failure_ &&
      (may_be_unrelated || std::ranges::all_of(inherited.demoted_alert_ids, is_retired)))
    return false;
  const ExecutionFilter* const applied = find_applied_version(bug_id);
  return applied == nullptr || !applied->covers_bug;
}

void FilterCatalog::submit_writes(StoreTransaction writes) {
  if (writes.empty()) return;
  if (const Result<> submission = context_.store.submit_transaction(std::move(writes)); !submission)
    spdlog::warn("service={}: {}", service_, submission.error().message);
}

}  // namespace tocsin
