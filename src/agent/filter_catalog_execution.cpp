// The part of FilterCatalog that applies execution filters and reports their coverage.
#include <algorithm>
#include <cstring>

#include "agent/filter_catalog.h"
#include "common/hash.h"

namespace tocsin {
namespace {

std::uint64_t hash_encoding(ByteView encoding) {
  return load_big_endian<std::uint64_t>(compute_sha256(encoding).as_bytes());
}

constexpr Duration kMaxUpdateDelay = std::chrono::seconds(10);
// The key of a bug's further execution filters is its ID with another ending.
constexpr std::size_t kSharedIdBytes = kDigestBytes - sizeof(std::uint64_t);

std::uint64_t hash_checks(const BugId& bug_id, const ExecutionFilter& filter) {
  return hash_encoding(Bytes(bug_id.as_bytes()) +
                       encode_execution_filter({.checks = filter.checks}));
}

BugId make_version_id(BugId bug_id, const ExecutionFilter& filter) {
  const std::uint64_t hash = hash_checks(bug_id, filter);
  std::memcpy(&bug_id.bytes[kSharedIdBytes], &hash, sizeof(hash));
  return bug_id;
}

// A declaration also withdraws the filters that preceded it.
ExecutionFilterSet apply_effect_policy(ExecutionFilterSet set, const EffectPolicy& policy) {
  std::erase_if(set.filters, [&](const auto& entry) {
    const std::optional<EffectProfile>& effect = entry.second.effect;
    return effect && std::ranges::count(policy.allowed_types, effect->type) > 0;
  });
  for (const ViolationType type : policy.hooked_types)
    set.filters[compute_bug_id(type, "")] = make_effect_filter({.type = type, .is_detector = true});
  return set;
}

}  // namespace

std::uint64_t FilterCatalog::hash_relocatable_checks(const ExecutionFilter& filter) {
  ExecutionFilter relocatable{.checks = filter.checks};
  for (ExecutionCheck& check : relocatable.checks) {
    const auto signature = filter.signatures.find(check.code_hash);
    if (signature == filter.signatures.end()) continue;
    check.location.offset -= signature->second.begin;
    check.code_hash = signature->second.hash;
  }
  return hash_bytes(encode_execution_filter(relocatable));
}

// Each update restarts the screeners, so the rechecks after a build change share one.
void FilterCatalog::defer_live_update() {
  if (std::exchange(has_deferred_update_, true)) return;
  update_timer_.expires_after(kMaxUpdateDelay);
  update_timer_.async_wait([this](std::error_code error) {
    if (!error && has_deferred_update_) update_live_filters();
  });
}

void FilterCatalog::set_live_service(std::weak_ptr<ExecutionFilterInstaller> monitor,
                                     const ServiceConfig& config) {
  live_.set_monitor(std::move(monitor));
  is_observed_ = config.guard.mode == GuardMode::Observe;
  allowed_programs_ = config.call_policy.allowed_programs;
  effect_policy_ = config.supervisor.replica.effect_policy;
  update_live_filters();
}

// Without a loaded build a supervisor keeps the filters that it has.
void FilterCatalog::update_live_filters() {
  has_deferred_update_ = false;
  if (build_id_ == BuildId()) return;
  remove_demoted_filters();
  execution_fingerprint_ =
      hash_encoding(encode_execution_filter_set({.allowed_programs = allowed_programs_}));
  visit_bugs(
      [&](const BugId& bug_id) { execution_fingerprint_ += hash_execution_filters(bug_id); });
  live_.set_filters(apply_effect_policy(
      is_observed_ ? ExecutionFilterSet() : get_execution_filters(), effect_policy_));
  if (change_handler_) change_handler_();
}

std::uint64_t FilterCatalog::hash_execution_filters(const BugId& bug_id) const {
  std::uint64_t sum = 0;
  for (const auto& [filter_id, filter] : list_execution_filters(bug_id))
    sum += hash_checks(filter_id, *filter);
  if (is_disabled(bug_id)) return -sum;
  return is_contained(bug_id) ? 3 * sum : sum;
}

void FilterCatalog::visit_bugs(const std::function<void(const BugId&)>& visitor) const {
  for (const auto& [bug_id, record] : records_) visitor(bug_id);
  for (const auto& [bug_id, inherited] : inherited_filters_) {
    if (!records_.contains(bug_id)) visitor(bug_id);
  }
}

std::map<BugId, const ExecutionFilter*> FilterCatalog::list_execution_filters(
    const BugId& bug_id) const {
  std::map<BugId, const ExecutionFilter*> filters;
  const auto record = records_.find(bug_id);
  const ExecutionFilter* const own = record == records_.end() ? nullptr : &record->second.execution;
  if (own != nullptr && !own->checks.empty()) filters[bug_id] = own;
  const auto inherited = inherited_filters_.find(bug_id);
  if (inherited == inherited_filters_.end()) return filters;
  for (const ExecutionFilter& version : inherited->second.versions) {
    if (own_check_hashes_.contains(hash_relocatable_checks(version))) continue;
    const bool is_first = own == nullptr && filters.empty();
    filters[is_first ? bug_id : make_version_id(bug_id, version)] = &version;
  }
  return filters;
}

BugId FilterCatalog::find_bug_id(const BugId& filter_id) const {
  BugId first_id = filter_id;
  std::fill(first_id.bytes.begin() + kSharedIdBytes, first_id.bytes.end(), 0);
  const auto entry = inherited_filters_.lower_bound(first_id);
  return entry != inherited_filters_.end() &&
                 entry->first.as_bytes().starts_with(filter_id.as_bytes().substr(0, kSharedIdBytes))
             ? entry->first
             : filter_id;
}

const ExecutionFilter* FilterCatalog::find_applied_version(const BugId& bug_id) const {
  if (is_observed_ || is_disabled(bug_id) || records_.contains(bug_id) || !live_.is_current())
    return nullptr;
  const ExecutionFilter* applied = nullptr;
  for (const auto& [filter_id, filter] : list_execution_filters(bug_id)) {
    if (live_.find_failure(filter_id) == nullptr && (applied == nullptr || filter->covers_bug))
      applied = filter;
  }
  return applied;
}

void FilterCatalog::handle_filter_report() {
  live_.handle_report();
  if (change_handler_) change_handler_();
}

ExecutionFilterSet FilterCatalog::get_execution_filters(bool includes_disabled) const {
  ExecutionFilterSet set{.allowed_programs = allowed_programs_};
  visit_bugs([&](const BugId& bug_id) {
    if (!includes_disabled && is_disabled(bug_id)) return;
    for (const auto& [filter_id, filter] : list_execution_filters(bug_id)) {
      ExecutionFilter& copy = set.filters[filter_id] = *filter;
      if (filter_id == bug_id && records_.contains(bug_id)) continue;
      // With the build in the set, a report about the previous build cannot pass for current.
      copy.covers_bug = false;
      copy.limitation = fmt::format("it was not derived on build={}", build_id_.to_hex());
    }
  });
  return set;
}

std::string_view FilterCatalog::find_coverage_gap(const BugId& bug_id) const {
  const auto entry = records_.find(bug_id);
  if (is_disabled(bug_id)) return "the filter is disabled";
  if (const ExecutionFilter* applied = find_applied_version(bug_id)) return applied->limitation;
  if (entry == records_.end() || !entry->second.execution.is_derived())
    return "none has been derived on this build yet";
  if (!entry->second.execution.covers_bug) return entry->second.execution.limitation;
  if (is_observed_) return "the service is in observe mode";
  if (std::ranges::count(effect_policy_.allowed_types, entry->second.bug.type) > 0)
    return "allowed_effects has its type";
  if (const std::string* failure = live_.find_failure(bug_id)) return *failure;
  return live_.is_current() ? "" : "the supervisor has not confirmed it yet";
}

std::string FilterCatalog::describe_lasting_gap() const {
  for (const auto& [bug_id, record] : records_) {
    if (!record.execution.is_derived() || is_disabled(bug_id) ||
        (record.execution.covers_bug && live_.find_failure(bug_id) == nullptr)) {
      continue;
    }
    if (const std::string_view gap = find_coverage_gap(bug_id); !gap.empty())
      return fmt::format("filter={}: {}", bug_id.to_hex(), gap);
  }
  return {};
}

bool FilterCatalog::lacks_other_checks() const {
  // A screening replica has the same limit on functions, so it lacks those checks too.
  const auto is_beyond_limit = [this](const auto& entry) {
    return entry.second.starts_with(kFunctionLimitFailure) && records_.contains(entry.first) &&
           may_block_input(entry.first);
  };
  return std::ranges::any_of(live_.get_failures(), is_beyond_limit) ||
         std::ranges::any_of(inherited_filters_, [this](const auto& entry) {
           return needs_verifier(entry.first, entry.second);
         });
}

std::vector<std::string> FilterCatalog::list_unchecked_locations() const {
  // Each change restarts the screeners.
  constexpr std::size_t kMaxBugCount = 16;
  if (unchecked_bugs_.empty() || unchecked_bugs_.size() > kMaxBugCount || lacks_other_checks())
    return {};
  std::vector<std::string> locations;
  for (const BugId& bug_id : unchecked_bugs_) {
    if (!may_block_input(bug_id)) continue;
    const FilterRecord& record = records_.at(bug_id);
    if (record.bug.type != ViolationType::ExecutionControl || !record.execution.is_derived())
      return {};
    locations.push_back(record.bug.code_location);
  }
  return locations;
}

BugProtection FilterCatalog::get_weakest_protection() const {
  const auto is_enabled = std::bind_front(&FilterCatalog::may_block_input, this);
  if (std::ranges::any_of(unchecked_bugs_, is_enabled) || lacks_other_checks())
    return BugProtection::None;
  bool are_filters_applied = !is_observed_ && live_.is_current();
  for (const auto& [bug_id, reason] : live_.get_failures()) {
    if (records_.contains(bug_id) && is_enabled(bug_id)) are_filters_applied = false;
  }
  return are_filters_applied || std::ranges::none_of(records_, is_enabled,
                                                     [](const auto& entry) { return entry.first; })
             ? BugProtection::Covered
             : BugProtection::Checked;
}

std::vector<std::string> FilterCatalog::list_retained_filters() const {
  std::vector<std::string> filter_ids;
  for (const auto& [bug_id, inherited] : inherited_filters_) {
    if (!inherited.is_demoted() && find_applied_version(bug_id) != nullptr)
      filter_ids.push_back(bug_id.to_hex());
  }
  return filter_ids;
}

FilterCounts FilterCatalog::get_counts() const {
  FilterCounts counts;
  for (const auto& [bug_id, inherited] : inherited_filters_)
    counts.demoted_count += inherited.is_demoted() ? 1 : 0;
  for (const auto& [bug_id, record] : records_) {
    const bool is_in_force = record.is_enforced || !live_.is_backend_open();
    counts.saved_count += record.has_saved_version && is_in_force ? 1 : 0;
    counts.unsaved_count += record.is_saved && is_in_force ? 0 : 1;
    counts.disabled_count += is_disabled(bug_id) ? 1 : 0;
    const bool is_covered = find_coverage_gap(bug_id).empty();
    counts.covered_count += is_covered ? 1 : 0;
    if (is_disabled(bug_id) || may_block_input(bug_id)) continue;
    counts.contained_count += is_contained(bug_id) ? 1 : 0;
    counts.uncovered_contained_count += is_covered ? 0 : 1;
  }
  return counts;
}

}  // namespace tocsin
