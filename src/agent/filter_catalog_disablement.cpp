// The part of FilterCatalog that disables and enables filters.
#include <algorithm>

#include "agent/filter_catalog.h"
#include "platform/clock.h"

namespace tocsin {

namespace {

constexpr std::int64_t kMaxClockStepMs = std::int64_t{24} * 60 * 60 * 1000;

// A clock that is far behind the time of the command would prolong the disablement by as much.
bool has_ended(const DisabledFilter& disablement) {
  const std::int64_t current_ms = get_unix_time_ms();
  return disablement.expiry_unix_ms &&
         (*disablement.expiry_unix_ms <= current_ms ||
          disablement.disabled_unix_ms > current_ms + kMaxClockStepMs);
}

// At most the duration of the command, whatever the clock says.
Duration get_remaining_time(const DisabledFilter& disablement) {
  constexpr std::int64_t kMaxRemainingMs = std::int64_t{1} << 42;  // Nanoseconds must not overflow.
  const std::int64_t start_ms = std::max(get_unix_time_ms(), disablement.disabled_unix_ms);
  return std::chrono::milliseconds(
      std::clamp<std::int64_t>(*disablement.expiry_unix_ms - start_ms, 0, kMaxRemainingMs));
}

}  // namespace

Result<> FilterCatalog::load_disablements() {
  if (has_loaded_disablements_) return {};
  TOCSIN_ASSIGN_OR_RETURN(disablements, context_.store.get_reader().list_disabled_filters());
  for (const DisabledFilter& disablement : disablements) {
    if (disablement.service != service_) continue;
    if (!has_ended(disablement)) {
      disablements_[disablement.bug_id] = disablement;
    } else if (*disablement.expiry_unix_ms <= get_unix_time_ms()) {
      submit_writes({FilterEnablement{service_, disablement.bug_id}});
    }
  }
  has_loaded_disablements_ = true;
  schedule_expiry();
  return {};
}

Result<> FilterCatalog::disable_filter(const BugId& bug_id, std::optional<Duration> duration,
                                       std::string reason, AsyncStore::CommitHandler handler) {
  DisabledFilter disablement{service_, bug_id, get_unix_time_ms(), std::nullopt, std::move(reason)};
  if (duration) {
    disablement.expiry_unix_ms =
        disablement.disabled_unix_ms + *duration / std::chrono::milliseconds(1);
  }
  return submit_decision(bug_id, disablement, std::move(handler));
}

Result<BugLineage> FilterCatalog::load_lineage() const {
  TOCSIN_ASSIGN_OR_RETURN(entries, context_.archive.list_entries());
  const std::set<std::string> former_names = list_former_names(entries);
  BugLineage lineage;
  for (const AlertLogEntry& entry : entries) {
    if (entry.key.service == service_ || former_names.contains(entry.key.service))
      lineage.add_proof(entry.alert_id, entry.key.build_id, entry.key.bug_id);
  }
  return lineage;
}

Result<> FilterCatalog::submit_decision(const BugId& bug_id,
                                        const std::optional<DisabledFilter>& disablement,
                                        AsyncStore::CommitHandler handler) {
  TOCSIN_ASSIGN_OR_RETURN(lineage, load_lineage());
  StoreTransaction writes;
  for (const BugId& equivalent_id : lineage.list_equivalent_ids(bug_id)) {
    if (disablement) {
      std::get<DisabledFilter>(writes.emplace_back(*disablement)).bug_id = equivalent_id;
    } else {
      writes.emplace_back(FilterEnablement{service_, equivalent_id});
    }
  }
  TOCSIN_RETURN_IF_ERROR(context_.store.submit_transaction(writes, std::move(handler)));
  apply_decisions(writes);
  return {};
}

void FilterCatalog::apply_decisions(const StoreTransaction& writes) {
  for (const StoreWrite& write : writes) {
    if (const auto* disablement = std::get_if<DisabledFilter>(&write)) {
      disablements_[disablement->bug_id] = *disablement;
      withdraw_guard_filters(disablement->bug_id, disablement->reason);
    } else if (const BugId& bug_id = std::get<FilterEnablement>(write).bug_id;
               disablements_.erase(bug_id) != 0) {
      restore_guard_filters(bug_id);
    }
  }
  schedule_expiry();
  update_live_filters();
}

bool FilterCatalog::needs_exact_check(const Alert& alert) const {
  if (disablements_.empty()) return false;
  const auto source = unproven_alerts_.find(EncodedAlert(alert).id);
  return source != unproven_alerts_.end() && disablements_.contains(source->second);
}

// A hardened rebuild changes both the function and the violation of an unchecked stack overflow.
// If it has also patched that bug, the one mistaken for it is still stopped by the hardening check.
void FilterCatalog::record_hardening_proof(const AlertId& alert_id) {
  const auto source = unproven_alerts_.find(alert_id);
  if (source != unproven_alerts_.end() &&
      inherited_filters_.at(source->second).bug.code_location.ends_with(kStackOverflowSuffix))
    same_bug_alert_ids_.insert(alert_id);
}

// After a patch, an alert can run on into a bug that nobody has seen. That is another function, in
// which other bytes of the input commit the violation.
bool FilterCatalog::is_moved_bug(const AlertId& alert_id, const Filter& filter) const {
  const InheritedFilter& source = inherited_filters_.at(unproven_alerts_.at(alert_id));
  const auto has_same_checks = [&](const ExecutionFilter& version) {
    return hash_relocatable_checks(version) == hash_relocatable_checks(filter.execution);
  };
  return same_bug_alert_ids_.contains(alert_id) ||
         std::ranges::any_of(source.versions, has_same_checks);
}

StoreTransaction FilterCatalog::inherit_disablement(const AlertId& alert_id, const BugId& bug_id,
                                                    const Filter& filter) {
  const auto source = unproven_alerts_.find(alert_id);
  if (disablements_.empty() || source == unproven_alerts_.end() || source->second == bug_id)
    return {};
  Result<BugLineage> lineage = load_lineage();
  if (!lineage) return {};
  lineage->add_proof(alert_id, build_id_, bug_id);
  if (lineage->has_common_build(source->second, bug_id)) return {};
  const std::vector<BugId> candidates = lineage->list_candidates(source->second, bug_id);
  const DisabledFilter* const current = find_disablement(bug_id);
  const auto has_disablement = [this](const BugId& id) { return disablements_.contains(id); };
  const auto is_original = [&](const BugId& id) {
    return has_disablement(id) &&
           disablements_.at(id).disabled_unix_ms == current->disabled_unix_ms;
  };
  StoreTransaction writes;
  if (!std::ranges::all_of(candidates, has_disablement)) {
    // The bug may be an enabled one, whose alert had no verdict when the disablement was copied.
    if (current != nullptr && std::ranges::any_of(candidates, is_original))
      writes.emplace_back(FilterEnablement{service_, bug_id});
  } else if (current == nullptr && is_moved_bug(alert_id, filter)) {
    std::get<DisabledFilter>(writes.emplace_back(disablements_.at(source->second))).bug_id = bug_id;
  }
  if (!writes.empty()) apply_decisions(writes);
  return writes;
}

Result<> FilterCatalog::adopt_disablements(FilterCatalog& former,
                                           AsyncStore::CommitHandler handler) {
  TOCSIN_RETURN_IF_ERROR(load_disablements());
  TOCSIN_RETURN_IF_ERROR(former.load_disablements());
  StoreTransaction additions;
  StoreTransaction writes;
  for (const auto& [bug_id, disablement] : former.disablements_) {
    std::get<DisabledFilter>(additions.emplace_back(disablement)).service = service_;
    writes.push_back(additions.back());
    writes.emplace_back(FilterEnablement{former.service_, bug_id});
  }
  TOCSIN_RETURN_IF_ERROR(context_.store.submit_transaction(std::move(writes), std::move(handler)));
  former.disablements_.clear();
  expiry_deadlines_.merge(former.expiry_deadlines_);
  apply_decisions(additions);
  return {};
}

void FilterCatalog::set_suspension_rule(std::function<bool(const BugId&)> rule) {
  suspension_rule_ = std::move(rule);
  visit_bugs(std::bind_front(&FilterCatalog::update_suspension, this));
  update_live_filters();
}

void FilterCatalog::add_aliases(const BugId& bug_id, const Filter& filter) {
  if (!filter.alias_ids.empty()) alias_ids_.try_emplace(bug_id, filter.alias_ids);
}

void FilterCatalog::update_suspension(const BugId& bug_id) {
  const auto aliases = alias_ids_.find(bug_id);
  if (suspension_rule_ &&
      (suspension_rule_(bug_id) ||
       (aliases != alias_ids_.end() && std::ranges::any_of(aliases->second, suspension_rule_)))) {
    if (suspended_bugs_.insert(bug_id).second) withdraw_guard_filters(bug_id, "fleet directive");
  } else if (suspended_bugs_.erase(bug_id) != 0) {
    restore_guard_filters(bug_id);
  }
}

Result<> FilterCatalog::enable_filter(const BugId& bug_id, AsyncStore::CommitHandler handler) {
  return submit_decision(bug_id, std::nullopt, std::move(handler));
}

void FilterCatalog::schedule_expiry() {
  const TimePoint current_time = get_current_time();
  const auto previous_deadlines = std::exchange(expiry_deadlines_, {});
  TimePoint next_deadline = TimePoint::max();
  for (auto next = disablements_.begin(); next != disablements_.end();) {
    const auto entry = next++;
    if (!entry->second.expiry_unix_ms) continue;
    const std::pair period(entry->second.disabled_unix_ms, *entry->second.expiry_unix_ms);
    const TimePoint deadline = previous_deadlines.contains(period)
                                   ? previous_deadlines.at(period)
                                   : current_time + get_remaining_time(entry->second);
    if (deadline <= current_time) {
      submit_writes({FilterEnablement{service_, entry->first}});
      restore_guard_filters(disablements_.extract(entry).key());
    } else {
      expiry_deadlines_[period] = deadline;
      next_deadline = std::min(next_deadline, deadline);
    }
  }
  if (expiry_deadlines_.empty()) return;
  expiry_timer_.expires_after(next_deadline - current_time);
  expiry_timer_.async_wait([this](std::error_code error) {
    if (error) return;
    schedule_expiry();
    update_live_filters();
  });
}

const DisabledFilter* FilterCatalog::find_disablement(const BugId& bug_id) const {
  const auto entry = disablements_.find(bug_id);
  return entry == disablements_.end() ? nullptr : &entry->second;
}

}  // namespace tocsin
