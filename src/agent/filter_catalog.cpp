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

// In the guard a demoted filter needs an ID that no filter of the running build has.
BugId get_demoted_filter_id(const AlertId& alert_id) { return {alert_id.bytes}; }

Bytes encode_demoted_filter(const Bug& bug) {
  return encode_filter(demote_to_screening({.type = bug.type, .code_location = bug.code_location}));
}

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
  const auto previous_demoted_filters = std::move(demoted_filters_);
  unload_build();
  build_id_ = build_id;
  context_.guard.discard_verdicts(service_);
  load_first_seen_times(entries);

  Result<> result = list_checked_alerts(entries).and_then([&](const auto& checked_ids) {
    return context_.archive.visit_filters(service_, [&](const StoredFilter& stored, bool is_saved) {
      if (stored.key.build_id == build_id ||
          !std::binary_search(checked_ids.begin(), checked_ids.end(), stored.alert_id)) {
        load_filter(stored, is_saved);
      }
    });
  });
  if (result) result = send_loaded_filters();
  if (!result) {
    build_id_ = {};
    context_.guard.set_backend(service_, std::nullopt);
  }

  // Removal comes last, so that an open connection never meets an empty set.
  for (const auto& [bug_id, record] : previous_records) {
    if (!records_.contains(bug_id)) context_.guard.remove_filter(service_, bug_id);
  }
  for (const auto& [alert_id, demoted] : previous_demoted_filters) {
    if (!demoted_filters_.contains(alert_id)) {
      context_.guard.remove_filter(service_, get_demoted_filter_id(alert_id));
    }
  }
  update_live_filters();
  return result;
}

void FilterCatalog::unload_build() {
  build_id_ = {};
  recent_filters_ = {};
  records_.clear();
  demoted_filters_.clear();
  uncovered_bugs_.clear();
  unchecked_bugs_.clear();
  refused_filter_ids_.clear();
}

void FilterCatalog::load_first_seen_times(const std::vector<AlertLogEntry>& entries) {
  for (const AlertLogEntry& entry : entries) {
    if (entry.key.service == service_)
      first_seen_unix_ms_.try_emplace(entry.key.bug_id, entry.first_seen_unix_ms);
  }
}

// Returns the sorted IDs of the alerts that were verified or refuted on the loaded build.
Result<std::vector<AlertId>> FilterCatalog::list_checked_alerts(
    const std::vector<AlertLogEntry>& entries) const {
  TOCSIN_ASSIGN_OR_RETURN(alert_ids,
                          context_.store.get_reader().list_non_reproducing_alerts(build_id_));
  for (const AlertLogEntry& entry : entries) {
    if (entry.key.build_id == build_id_) alert_ids.push_back(entry.alert_id);
  }
  std::sort(alert_ids.begin(), alert_ids.end());
  return alert_ids;
}

void FilterCatalog::load_filter(const StoredFilter& stored, bool is_saved) {
  const BugId& bug_id = stored.key.bug_id;
  update_suspension(bug_id);
  Result<Filter> filter = decode_filter(stored.encoded_filter);
  if (!filter) {
    spdlog::warn("stored filter={} is invalid and will be derived again: {}", bug_id.to_hex(),
                 filter.error().message);
  }
  const Bug bug =
      filter ? Bug{filter->type, filter->code_location} : Bug{.code_location = "unknown"};
  if (filter && stored.key.build_id == build_id_) {
    const bool needs_sync = is_saved && !context_.store.is_synced();
    records_[bug_id] = {stored.alert_id, bug, take_first_seen_time(bug_id), is_saved && !needs_sync,
                        /*is_enforced=*/true};
    if (filter->execution.is_derived() && uncovered_bugs_.size() >= kMaxLoadedRecheckCount)
      records_[bug_id].recheck_count = kMaxRecheckCount;
    set_execution_filter(bug_id, filter->execution);
    if (needs_sync) mark_saved_after_sync(stored.key);
    add_recent_filter(bug_id, std::move(*filter));
    return;
  }
  demoted_filters_[stored.alert_id] = {
      stored.key, bug, filter ? demote_to_screening(*filter).execution : ExecutionFilter()};
}

// A pass of its own keeps the short-lived requests apart from the records on the heap.
Result<> FilterCatalog::send_loaded_filters() {
  for (const auto& [alert_id, demoted] : demoted_filters_) {
    if (is_disabled(demoted.key.bug_id)) continue;
    send_guard_filter(get_demoted_filter_id(alert_id), encode_demoted_filter(demoted.bug));
  }
  return context_.archive.visit_filters(
      service_, [&](const StoredFilter& stored, bool /*is_saved*/) {
        const BugId& bug_id = stored.key.bug_id;
        if (stored.key.build_id == build_id_ && records_.contains(bug_id) && !is_disabled(bug_id))
          send_guard_filter(bug_id, stored.encoded_filter);
      });
}

void FilterCatalog::mark_saved_after_sync(const FilterKey& key) {
  // An empty transaction cannot exceed max_unsaved_bytes.
  std::ignore = context_.store.submit_transaction({}, [this, key](const Result<>& commit) {
    if (commit) return mark_progress(key, &FilterRecord::is_saved);
    report_unsaved_filter(key, commit.error());
  });
}

void FilterCatalog::report_unsaved_filter(const FilterKey& key, const Error& error) {
  spdlog::error("filter={} is not saved: {}", key.bug_id.to_hex(), error.message);
  write_filter_event("filter_unsaved", key.bug_id, {{"error", error.message}});
}

void FilterCatalog::install_filter(EncodedAlert alert, Filter filter) {
  const FilterKey key = make_key(compute_bug_id(filter.type, filter.code_location));
  update_suspension(key.bug_id);
  // Version 0.3.0 may have given the same alert's bug another identity.
  if (const auto old = uncovered_bugs_.find(alert.id);
      old != uncovered_bugs_.end() && old->second != key.bug_id) {
    improve_record(make_key(old->second), alert, {.execution = filter.execution});
  }
  if (!records_.contains(key.bug_id)) {
    records_[key.bug_id] = {
        alert.id, {filter.type, filter.code_location}, take_first_seen_time(key.bug_id)};
    write_filter_event("filter_derived", key.bug_id, {{"alert_id", alert.id.to_hex()}});
    return save_and_enforce(key, std::move(alert), std::move(filter));
  }
  // The log entry records that this stored alert needs no further check on this build.
  if (demoted_filters_.contains(alert.id)) {
    context_.archive.save_proof(key, alert, std::nullopt, [](const Result<>& /*commit*/) {});
  }
  improve_record(key, std::move(alert), filter);
  if (records_.at(key.bug_id).is_enforced) {
    context_.node.handle_filter_enforced({key.service, key.build_id, key.bug_id},
                                         get_current_time());
  }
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
  uncovered_bugs_.erase(std::exchange(record.alert_id, alert.id));
  write_filter_event("filter_replaced", key.bug_id, {{"alert_id", alert.id.to_hex()}});
  save_and_enforce(key, std::move(alert), std::move(*improved));
}

void FilterCatalog::save_and_enforce(const FilterKey& key, EncodedAlert alert, Filter filter) {
  if (std::ranges::count(filter.execution.checks, CheckKind::CriticalCall, &ExecutionCheck::kind) >
      0)
    filter.execution.first_alert_unix_ms = records_.at(key.bug_id).first_seen_unix_ms;
  Bytes encoded_filter = encode_filter(filter);
  context_.archive.save_proof(key, std::move(alert), encoded_filter,
                              [this, key](const Result<>& commit) {
                                if (commit) return mark_progress(key, &FilterRecord::is_saved);
                                report_unsaved_filter(key, commit.error());
                              });
  send_guard_filter(key.bug_id, std::move(encoded_filter));
  const ExecutionFilter previous = records_.at(key.bug_id).execution;
  set_execution_filter(key.bug_id, filter.execution);
  if (previous.checks.empty() && !filter.execution.checks.empty()) {
    execution_fingerprint_ += hash_execution_filter(key.bug_id, filter.execution);
    if (!is_observed_ && !is_disabled(key.bug_id)) live_.add_filter(key.bug_id, filter.execution);
  } else if (!previous.checks.empty() && previous != filter.execution) {
    update_live_filters();
  }
  if (change_handler_) change_handler_();
  add_recent_filter(key.bug_id, std::move(filter));
}

void FilterCatalog::set_execution_filter(const BugId& bug_id, ExecutionFilter execution) {
  FilterRecord& record = records_.at(bug_id);
  record.execution = std::move(execution);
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
  if (is_disabled(filter_id))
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
  // The overlay opens a returning host's gate after this, so a stopped service must not delay it.
  const auto notify_overlay = [this, key] {
    context_.node.handle_filter_enforced({key.service, key.build_id, key.bug_id},
                                         get_current_time());
  };
  if (entry->second.execution.checks.empty()) {
    mark_enforced();
    return notify_overlay();
  }
  live_.call_when_current(mark_enforced);
  live_.call_when_enforced(notify_overlay);
}

void FilterCatalog::resend_refused_filters() {
  std::erase_if(refused_filter_ids_, [this](const BugId& filter_id) {
    const auto demoted = demoted_filters_.find(AlertId{filter_id.bytes});
    return !records_.contains(filter_id) &&
           (demoted == demoted_filters_.end() || is_disabled(demoted->second.key.bug_id));
  });
  for (const BugId& filter_id : refused_filter_ids_)
    send_guard_filter(filter_id, load_guard_filter(filter_id));
}

std::optional<AlertId> FilterCatalog::find_unchecked_alert(const AlertId& previous_id) const {
  std::optional<AlertId> next_id;
  const auto search_map = [&](const auto& entries) {
    const auto entry = entries.upper_bound(previous_id);
    if (entry != entries.end() && (!next_id || entry->first < *next_id)) next_id = entry->first;
  };
  search_map(demoted_filters_);
  search_map(uncovered_bugs_);
  return next_id;
}

void FilterCatalog::mark_progress(const FilterKey& key, bool FilterRecord::*flag) {
  const auto entry = records_.find(key.bug_id);
  if (key.build_id != build_id_ || entry == records_.end()) return;
  FilterRecord& record = entry->second;
  if (std::exchange(record.*flag, true)) return;
  if (flag == &FilterRecord::is_enforced) write_filter_event("filter_enforced", key.bug_id);
  if (record.is_saved && record.is_enforced) {
    write_filter_event("filter_saved", key.bug_id, {{"alert_id", record.alert_id.to_hex()}});
    spdlog::info("service={} has a saved filter for {} at {}", service_, to_string(record.bug.type),
                 record.bug.code_location);
  }
}

void FilterCatalog::resolve_demoted_filter(const AlertId& alert_id,
                                           const std::optional<Bug>& proven_bug) {
  if (!proven_bug && uncovered_bugs_.contains(alert_id)) {
    const BugId bug_id = uncovered_bugs_.at(alert_id);
    ++records_.at(bug_id).recheck_count;
    set_execution_filter(bug_id, {records_.at(bug_id).execution.checks, /*covers_bug=*/false,
                                  "its stored alert no longer reproduces"});
  }
  const auto demoted = demoted_filters_.extract(alert_id);
  if (demoted.empty()) return;
  const BugId& previous_bug_id = demoted.mapped().key.bug_id;
  context_.guard.remove_filter(service_, get_demoted_filter_id(alert_id));
  Result<> submission;
  if (!proven_bug) {
    write_filter_event("filter_retired", previous_bug_id, {{"alert_id", alert_id.to_hex()}});
    submission = context_.store.submit_transaction({NonReproductionMark{alert_id, build_id_}});
  } else if (const DisabledFilter* previous_disablement = find_disablement(previous_bug_id)) {
    // The same bug has another site, and so another ID, in this build.
    DisabledFilter disablement = *previous_disablement;
    disablement.bug_id = compute_bug_id(proven_bug->type, proven_bug->code_location);
    submission = apply_disablement(disablement, {});
  }
  update_live_filters();
  if (!submission) spdlog::warn("service={}: {}", service_, submission.error().message);
}

void FilterCatalog::withdraw_guard_filters(const BugId& bug_id, const std::string& reason) {
  context_.guard.remove_filter(service_, bug_id);
  for (const auto& [alert_id, demoted] : demoted_filters_) {
    if (demoted.key.bug_id == bug_id) {
      context_.guard.remove_filter(service_, get_demoted_filter_id(alert_id));
    }
  }
  write_filter_event("filter_disabled", bug_id, {{"reason", reason}});
}

void FilterCatalog::add_recent_filter(const BugId& bug_id, Filter filter) {
  if (recent_filters_.size() == kMaxRecentFilterCount) recent_filters_ = {};
  recent_filters_.add_filter(bug_id, std::move(filter));
}

Result<FilterVerdict> FilterCatalog::classify_script(const ReplayScript& script) const {
  FilterSet filters;
  TOCSIN_RETURN_IF_ERROR(
      context_.archive.visit_filters(service_, [&](const StoredFilter& stored, bool /*is_saved*/) {
        Result<Filter> filter = decode_filter(stored.encoded_filter);
        if (filter && stored.key.build_id == build_id_)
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
  for (const auto& [alert_id, demoted] : demoted_filters_) {
    if (demoted.key.bug_id == bug_id) {
      send_guard_filter(get_demoted_filter_id(alert_id), encode_demoted_filter(demoted.bug));
    }
  }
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
