// The part of FilterCatalog that applies execution filters and reports their coverage.
#include <algorithm>

#include "agent/filter_catalog.h"

namespace tocsin {
namespace {

std::uint64_t hash_encoding(ByteView encoding) {
  return load_big_endian<std::uint64_t>(compute_sha256(encoding).as_bytes());
}

}  // namespace

void FilterCatalog::set_live_service(std::weak_ptr<ServiceMonitor> monitor,
                                     const ServiceConfig& config) {
  live_.set_monitor(std::move(monitor));
  is_observed_ = config.guard.mode == GuardMode::Observe;
  allowed_programs_ = config.call_policy.allowed_programs;
  update_live_filters();
}

// Without a loaded build a supervisor keeps the filters that it has.
void FilterCatalog::update_live_filters() {
  if (build_id_ == BuildId()) return;
  execution_fingerprint_ =
      hash_encoding(encode_execution_filter_set({.allowed_programs = allowed_programs_}));
  for (const auto& [bug_id, filter] : get_execution_filters(/*includes_disabled=*/true).filters)
    execution_fingerprint_ += hash_execution_filter(bug_id, filter);
  live_.set_filters(is_observed_ ? ExecutionFilterSet() : get_execution_filters());
  if (change_handler_) change_handler_();
}

std::uint64_t FilterCatalog::hash_execution_filter(const BugId& bug_id,
                                                   const ExecutionFilter& filter) const {
  return hash_encoding(Bytes(bug_id.as_bytes()) + (is_disabled(bug_id) ? '0' : '1') +
                       encode_execution_filter(filter));
}

void FilterCatalog::handle_filter_report() {
  live_.handle_report();
  if (change_handler_) change_handler_();
}

ExecutionFilterSet FilterCatalog::get_execution_filters(bool includes_disabled) const {
  ExecutionFilterSet set{.allowed_programs = allowed_programs_};
  const auto add_filter = [&](const BugId& bug_id, const ExecutionFilter& filter) {
    if (!filter.checks.empty() && (includes_disabled || !is_disabled(bug_id)))
      set.filters.emplace(bug_id, filter);
  };
  for (const auto& [bug_id, record] : records_) add_filter(bug_id, record.execution);
  for (const auto& [alert_id, demoted] : demoted_filters_)
    add_filter(demoted.key.bug_id, demoted.execution);
  return set;
}

std::string_view FilterCatalog::find_coverage_gap(const BugId& bug_id) const {
  const auto entry = records_.find(bug_id);
  if (is_disabled(bug_id)) return "the filter is disabled";
  if (entry == records_.end() || !entry->second.execution.is_derived())
    return "none has been derived on this build yet";
  if (!entry->second.execution.covers_bug) return entry->second.execution.limitation;
  if (is_observed_) return "the service is in observe mode";
  if (const std::string* failure = live_.find_failure(bug_id)) return *failure;
  return live_.is_current() ? "" : "the supervisor has not confirmed it yet";
}

BugProtection FilterCatalog::get_weakest_protection() const {
  const auto is_enabled = [this](const BugId& bug_id) { return !is_disabled(bug_id); };
  if (std::ranges::any_of(unchecked_bugs_, is_enabled) ||
      std::ranges::any_of(demoted_filters_, is_enabled,
                          [](const auto& entry) { return entry.second.key.bug_id; })) {
    return BugProtection::None;
  }
  const bool are_filters_applied = !is_observed_ && live_.is_current() && !live_.has_failures();
  return are_filters_applied || std::ranges::none_of(records_, is_enabled,
                                                     [](const auto& entry) { return entry.first; })
             ? BugProtection::Covered
             : BugProtection::Checked;
}

FilterCounts FilterCatalog::get_counts() const {
  FilterCounts counts{.demoted_count = demoted_filters_.size()};
  for (const auto& [bug_id, record] : records_) {
    ++(record.is_saved && record.is_enforced ? counts.saved_count : counts.unsaved_count);
    counts.disabled_count += is_disabled(bug_id) ? 1 : 0;
    counts.covered_count += find_coverage_gap(bug_id).empty() ? 1 : 0;
  }
  return counts;
}

}  // namespace tocsin
