#include "agent/filter_catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/io_context.hpp>

#include "filter/filter_improvement.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxRecentFilterCount = 256;
// A trial can fail for a reason that looks permanent and is not, such as a failed fork. Trials that
// were inconclusive do not count.
constexpr std::uint8_t kMaxRecheckCount = 5;
// The counts are not stored, so a start repeats the trials of only this many uncovered bugs.
constexpr std::size_t kMaxLoadedRecheckCount = 8;
constexpr Duration kResendInterval = std::chrono::milliseconds(500);

}  // namespace

FilterCatalog::FilterCatalog(const HostContext& context, std::string service)
    : context_(context), service_(std::move(service)), expiry_timer_(context.io_context) {}

Result<> FilterCatalog::load_build(const BuildId& build_id) {
  if (build_id == build_id_) return {};
  TOCSIN_ASSIGN_OR_RETURN(entries, context_.archive.list_entries());
  return load_build(build_id, entries);
}

Result<> FilterCatalog::load_build(const BuildId& build_id,
                                   const std::vector<AlertLogEntry>& entries) {
  TOCSIN_RETURN_IF_ERROR(load_disablements());
  const auto previous_records = std::move(records_);
  const auto previous_inherited_filters = std::move(inherited_filters_);
  unload_build();
  build_id_ = build_id;
  context_.guard.discard_verdicts(service_);
  load_first_seen_times(entries);

  Result<> result = load_stored_filters(entries);
  if (result) result = send_loaded_filters();
  if (!result) {
    build_id_ = {};
    context_.guard.set_backend(service_, std::nullopt);
  }

  // Removal comes last, so that an open connection never meets an empty set.
  for (const auto& [bug_id, record] : previous_records) {
    if (!records_.contains(bug_id)) context_.guard.remove_filter(service_, bug_id);
  }
  for (const auto& [bug_id, previous] : previous_inherited_filters) {
    if (previous.is_demoted()) resolved_bugs_.push_back(bug_id);
  }
  update_live_filters();
  return result;
}

void FilterCatalog::unload_build() {
  build_id_ = {};
  recent_filters_ = {};
  records_.clear();
  inherited_filters_.clear();
  unproven_alerts_.clear();
  checked_alert_ids_.clear();
  retired_alert_ids_.clear();
  same_bug_alert_ids_.clear();
  lost_alerts_.clear();
  own_check_hashes_.clear();
  inherited_check_hashes_.clear();
  uncovered_bugs_.clear();
  untested_bugs_.clear();
  unchecked_bugs_.clear();
  refused_filter_ids_.clear();
}

void FilterCatalog::load_first_seen_times(const std::vector<AlertLogEntry>& entries) {
  for (const AlertLogEntry& entry : entries) {
    if (entry.key.service == service_)
      first_seen_unix_ms_.try_emplace(entry.key.bug_id, entry.first_seen_unix_ms);
  }
}

Result<> FilterCatalog::load_stored_filters(const std::vector<AlertLogEntry>& entries) {
  const std::set<std::string> former_names = list_former_names(entries);
  std::vector<AlertId> alert_ids(entries.size());
  std::ranges::transform(entries, alert_ids.begin(), &AlertLogEntry::alert_id);
  std::sort(alert_ids.begin(), alert_ids.end());
  const auto visitor = [&](const StoredFilter& stored, bool is_saved) {
    if (!std::binary_search(alert_ids.begin(), alert_ids.end(), stored.alert_id))
      lost_alerts_[stored.alert_id] = stored.key;
    load_filter(stored, is_saved);
  };
  for (const std::string& name : former_names)
    TOCSIN_RETURN_IF_ERROR(context_.archive.visit_filters(name, visitor));
  TOCSIN_RETURN_IF_ERROR(context_.archive.visit_filters(service_, visitor));
  return load_unproven_alerts(entries, former_names);
}

void FilterCatalog::load_filter(const StoredFilter& stored, bool is_saved) {
  const BugId& bug_id = stored.key.bug_id;
  Result<Filter> filter = decode_filter(stored.encoded_filter);
  if (filter) add_aliases(bug_id, *filter);
  update_suspension(bug_id);
  if (!filter) {
    spdlog::warn("stored filter={} is invalid and will be derived again: {}", bug_id.to_hex(),
                 filter.error().message);
  }
  if (!filter || stored.key != make_key(bug_id)) return inherit_filter(stored, filter);
  if (filter->reachability == Reachability::Refuted) {
    // An earlier version of the filter may have been visited.
    if (const auto record = records_.extract(bug_id)) {
      uncovered_bugs_.erase(record.mapped().alert_id);
      untested_bugs_.erase(record.mapped().alert_id);
      unchecked_bugs_.erase(bug_id);
      own_check_hashes_.erase(hash_relocatable_checks(record.mapped().execution));
      recent_filters_ = {};
    }
    return inherit_filter(stored, filter);
  }
  const bool needs_sync = is_saved && !context_.store.is_synced();
  if (!records_.contains(bug_id)) {
    records_[bug_id] = {.first_seen_unix_ms = take_first_seen_time(bug_id),
                        .is_enforced = is_disabled(bug_id) || is_effect_type(filter->type) ||
                                       filter->reachability == Reachability::Contained ||
                                       !unreported_filters_.contains({build_id_, bug_id})};
  }
  FilterRecord& record = records_.at(bug_id);
  untested_bugs_.erase(record.alert_id);
  uncovered_bugs_.erase(std::exchange(record.alert_id, stored.alert_id));
  record.reachability = filter->reachability;
  record.substitute = filter->substitute;
  if (record.reachability == Reachability::Untested) untested_bugs_[record.alert_id] = bug_id;
  record.bug = {filter->type, filter->code_location};
  record.is_saved = is_saved && !needs_sync;
  record.has_saved_version |= record.is_saved;
  if (filter->execution.is_derived() && uncovered_bugs_.size() >= kMaxLoadedRecheckCount)
    record.recheck_count = kMaxRecheckCount;
  set_execution_filter(bug_id, filter->execution);
  if (needs_sync) mark_saved_after_sync(stored.key);
  add_recent_filter(bug_id, std::move(*filter));
}

// A pass of its own keeps the short-lived requests apart from the records on the heap.
Result<> FilterCatalog::send_loaded_filters() {
  for (const auto& [bug_id, inherited] : inherited_filters_) send_demoted_filter(bug_id);
  return context_.archive.visit_filters(service_, [&](const StoredFilter& stored,
                                                      bool /*is_saved*/) {
    const BugId& bug_id = stored.key.bug_id;
    if (stored.key.build_id == build_id_ && records_.contains(bug_id) && may_block_input(bug_id))
      send_guard_filter(bug_id, stored.encoded_filter);
  });
}

void FilterCatalog::mark_saved_after_sync(const FilterKey& key) {
  // An empty transaction cannot exceed max_unsaved_bytes.
  std::ignore = context_.store.submit_transaction(
      {}, std::bind_front(&FilterCatalog::handle_commit, this, key));
}

void FilterCatalog::handle_commit(const FilterKey& key, const Result<>& commit) {
  if (!commit) {
    spdlog::error("filter={} is not saved: {}", key.bug_id.to_hex(), commit.error().message);
    return write_filter_event("filter_unsaved", key.bug_id, {{"error", commit.error().message}});
  }
  if (key.build_id == build_id_ && records_.contains(key.bug_id))
    records_.at(key.bug_id).is_saved = !context_.archive.has_unsaved_filter(key);
  mark_progress(key, &FilterRecord::has_saved_version);
}

void FilterCatalog::install_filter(EncodedAlert alert, Filter filter) {
  const FilterKey key = make_key(compute_bug_id(filter.type, filter.code_location));
  const AlertId alert_id = alert.id;
  const bool was_disabled = is_disabled(key.bug_id);
  add_aliases(key.bug_id, filter);
  update_suspension(key.bug_id);
  if (records_.contains(key.bug_id) && is_disabled(key.bug_id) != was_disabled)
    update_live_filters();
  untested_bugs_.erase(alert_id);
  // Version 0.3.0 may have given the same alert's bug another identity.
  if (const auto old = uncovered_bugs_.find(alert.id);
      old != uncovered_bugs_.end() && old->second != key.bug_id) {
    improve_record(make_key(old->second), alert, {.execution = filter.execution});
  }
  StoreTransaction decisions = inherit_disablement(alert_id, key.bug_id, filter);
  if (!records_.contains(key.bug_id)) {
    write_filter_event("filter_derived", key.bug_id, {{"alert_id", alert.id.to_hex()}});
    save_and_enforce(key, std::move(alert), std::move(filter), std::move(decisions));
  } else {
    // The log entry records that this stored alert needs no further check on this build.
    if (unproven_alerts_.contains(alert_id)) {
      context_.archive.save_proof(
          key, alert, std::nullopt, [](const Result<>& /*commit*/) {}, std::move(decisions));
    }
    improve_record(key, std::move(alert), filter);
    if (records_.at(key.bug_id).is_enforced) notify_overlay_when_enforced(key);
  }
  resolve_proven_alert(alert_id);
}

// The overlay opens a returning host's gate after this, so a stopped service must not delay it.
void FilterCatalog::notify_overlay_when_enforced(const FilterKey& key) {
  const auto notify_overlay = [this, key] {
    context_.node.handle_filter_enforced({key.service, key.build_id, key.bug_id},
                                         get_current_time());
  };
  if (records_.at(key.bug_id).execution.checks.empty()) return notify_overlay();
  live_.call_when_enforced(notify_overlay);
}

void FilterCatalog::improve_record(const FilterKey& key, EncodedAlert alert,
                                   const Filter& candidate) {
  FilterRecord& record = records_.at(key.bug_id);
  if (uncovered_bugs_.contains(record.alert_id) && candidate.execution.is_derived() &&
      ++record.recheck_count == kMaxRecheckCount) {
    uncovered_bugs_.erase(record.alert_id);
  }
  const Result<Filter> current =
      decode_filter(context_.archive.find_encoded_filter(key).value_or(""));
  std::optional<Filter> improved = current ? improve_filter(*current, candidate) : std::nullopt;
  if (!improved) return;
  untested_bugs_.erase(record.alert_id);
  uncovered_bugs_.erase(std::exchange(record.alert_id, alert.id));
  if (improved->reachability == current->reachability)
    write_filter_event("filter_replaced", key.bug_id, {{"alert_id", alert.id.to_hex()}});
  save_and_enforce(key, std::move(alert), std::move(*improved));
}

void FilterCatalog::save_and_enforce(const FilterKey& key, EncodedAlert alert, Filter filter,
                                     StoreTransaction other_writes) {
  const BugId& bug_id = key.bug_id;
  const bool had_checks = !list_execution_filters(bug_id).empty();
  const std::uint64_t previous_hash = hash_execution_filters(bug_id);
  const bool is_contained_now = filter.reachability == Reachability::Contained;
  if (records_.contains(bug_id) && is_contained(bug_id) != is_contained_now)
    write_filter_event(is_contained_now ? "filter_contained" : "filter_confirmed", bug_id);
  if (!records_.contains(bug_id)) {
    records_[bug_id] = {
        alert.id, {filter.type, filter.code_location}, take_first_seen_time(bug_id)};
    records_[bug_id].creation_time = get_current_time();
    unreported_filters_.emplace(key.build_id, bug_id);
  }
  FilterRecord& record = records_.at(bug_id);
  Bytes encoded_filter = encode_filter(filter);
  record.is_saved = false;
  record.reachability = filter.reachability;
  record.substitute = filter.substitute;
  const std::uint64_t check_hash = hash_relocatable_checks(filter.execution);
  const bool replaces_inherited_checks =
      inherited_check_hashes_.contains(check_hash) && !own_check_hashes_.contains(check_hash);
  const bool is_rechecked = is_demoted_alert(alert.id);
  context_.archive.save_proof(key, std::move(alert), encoded_filter,
                              std::bind_front(&FilterCatalog::handle_commit, this, key),
                              std::move(other_writes));
  send_guard_filter(bug_id, std::move(encoded_filter));
  set_execution_filter(bug_id, filter.execution);
  if (replaces_inherited_checks) {
    // The processes have these checks already, at most under another ID.
    is_rechecked && !is_disabled(bug_id) ? defer_live_update() : update_live_filters();
  } else if (!had_checks && !filter.execution.checks.empty()) {
    if (is_rechecked) defer_live_update();
    if (!is_rechecked) execution_fingerprint_ += hash_execution_filters(bug_id);
    if (!is_observed_ && !is_disabled(bug_id))
      live_.add_filter(bug_id, filter.execution, context_.guard.get_guard_pid().value_or(0));
  } else if (hash_execution_filters(bug_id) != previous_hash) {
    update_live_filters();
  }
  if (change_handler_) change_handler_();
  add_recent_filter(key.bug_id, std::move(filter));
}

void FilterCatalog::set_execution_filter(const BugId& bug_id, ExecutionFilter execution) {
  FilterRecord& record = records_.at(bug_id);
  record.execution = std::move(execution);
  own_check_hashes_.insert(hash_relocatable_checks(record.execution));
  unchecked_bugs_.erase(bug_id);
  if (!record.execution.covers_bug) unchecked_bugs_.insert(bug_id);
  if (record.execution.covers_bug || record.recheck_count == kMaxRecheckCount) {
    uncovered_bugs_.erase(record.alert_id);
  } else {
    uncovered_bugs_[record.alert_id] = bug_id;
  }
}

void FilterCatalog::send_guard_filter(const BugId& filter_id, Bytes encoded_filter) {
  auto handler = std::bind_front(&FilterCatalog::handle_guard_result, this, make_key(filter_id));
  if (!may_block_input(filter_id))
    return context_.guard.remove_filter(service_, filter_id, std::move(handler));
  context_.guard.add_filter(service_, filter_id, std::move(encoded_filter), std::move(handler));
}

void FilterCatalog::handle_guard_result(const FilterKey& key, const Result<>& result) {
  if (key.build_id != build_id_) return;
  const auto entry = records_.find(key.bug_id);
  if (!result) {
    if (entry != records_.end()) entry->second.is_enforced = false;
    if (refused_filter_ids_.insert(key.bug_id).second) {
      spdlog::error("the guard refused filter={}: {}", key.bug_id.to_hex(), result.error().message);
    }
    resend_timer_.expires_after(kResendInterval);
    return resend_timer_.async_wait([this](std::error_code error) {
      if (!error) resend_refused_filters();
    });
  }
  refused_filter_ids_.erase(key.bug_id);
  if (entry == records_.end() || entry->second.is_enforced) return;
  const auto mark_enforced = [this, key] { mark_progress(key, &FilterRecord::is_enforced); };
  entry->second.execution.checks.empty() ? mark_enforced() : live_.call_when_current(mark_enforced);
  notify_overlay_when_enforced(key);
}

void FilterCatalog::resend_refused_filters() {
  std::erase_if(refused_filter_ids_, [this](const BugId& filter_id) {
    const auto inherited = inherited_filters_.find(get_demoted_filter_id(filter_id));
    return !records_.contains(filter_id) &&
           (inherited == inherited_filters_.end() || !inherited->second.is_demoted() ||
            is_disabled(inherited->first));
  });
  for (const BugId& filter_id : refused_filter_ids_)
    send_guard_filter(filter_id, load_guard_filter(filter_id));
}

void FilterCatalog::mark_progress(const FilterKey& key, bool FilterRecord::*flag) {
  const auto entry = records_.find(key.bug_id);
  if (key.build_id != build_id_ || entry == records_.end()) return;
  FilterRecord& record = entry->second;
  if (std::exchange(record.*flag, true)) return;
  if (flag == &FilterRecord::is_enforced) write_filter_event("filter_enforced", key.bug_id);
  if (flag == &FilterRecord::has_saved_version && record.creation_time != TimePoint())
    record.commit_duration = get_current_time() - record.creation_time;
  if (record.has_saved_version && record.is_enforced) {
    unreported_filters_.erase({key.build_id, key.bug_id});
    write_filter_event("filter_saved", key.bug_id,
                       {{"alert_id", record.alert_id.to_hex()},
                        {"commit_ms", to_milliseconds(record.commit_duration)},
                        {"disabled", is_disabled(key.bug_id)},
                        {"contained", is_contained(key.bug_id)}});
    spdlog::info("service={} has a saved filter for {} at {}", service_, to_string(record.bug.type),
                 record.bug.code_location);
  }
}

void FilterCatalog::withdraw_guard_filters(const BugId& bug_id, const std::string& reason) {
  context_.guard.remove_filter(service_, bug_id);
  if (inherited_filters_.contains(bug_id))
    context_.guard.remove_filter(service_, get_demoted_filter_id(bug_id));
  write_filter_event("filter_disabled", bug_id, {{"reason", reason}});
}

void FilterCatalog::add_recent_filter(const BugId& bug_id, Filter filter) {
  if (recent_filters_.size() == kMaxRecentFilterCount) recent_filters_ = {};
  // Variants of a contained bug need no check either.
  recent_filters_.add_filter(
      bug_id, is_contained(bug_id) ? demote_to_screening(std::move(filter)) : std::move(filter));
}

Result<FilterVerdict> FilterCatalog::classify_script(const ReplayScript& script) const {
  FilterSet filters;
  TOCSIN_RETURN_IF_ERROR(
      context_.archive.visit_filters(service_, [&](const StoredFilter& stored, bool /*is_saved*/) {
        Result<Filter> filter = decode_filter(stored.encoded_filter);
        if (filter && stored.key.build_id == build_id_ && records_.contains(stored.key.bug_id) &&
            !is_contained(stored.key.bug_id))
          filters.add_filter(stored.key.bug_id, std::move(*filter));
      }));
  return filters.classify_connections(script.messages, script.layout);
}

Bytes FilterCatalog::load_guard_filter(const BugId& filter_id) const {
  return context_.archive.find_encoded_filter(make_key(filter_id))
      .value_or(encode_demoted_filter({.code_location = "unknown"}));
}

void FilterCatalog::restore_guard_filters(const BugId& bug_id) {
  if (is_disabled(bug_id)) return;
  if (records_.contains(bug_id)) send_guard_filter(bug_id, load_guard_filter(bug_id));
  send_demoted_filter(bug_id);
  write_filter_event("filter_enabled", bug_id);
}

std::int64_t FilterCatalog::record_first_seen_time(const BugId& bug_id) {
  if (const auto entry = records_.find(bug_id); entry != records_.end())
    return entry->second.first_seen_unix_ms;
  return first_seen_unix_ms_.try_emplace(bug_id, get_unix_time_ms()).first->second;
}

std::int64_t FilterCatalog::take_first_seen_time(const BugId& bug_id) {
  const std::int64_t first_seen_unix_ms = record_first_seen_time(bug_id);
  first_seen_unix_ms_.erase(bug_id);
  return first_seen_unix_ms;
}

void FilterCatalog::write_filter_event(std::string_view name, const BugId& bug_id,
                                       nlohmann::json fields) {
  fields["service"] = service_;
  fields["filter_id"] = bug_id.to_hex();
  context_.events.write_event(name, std::move(fields));
}

}  // namespace tocsin
