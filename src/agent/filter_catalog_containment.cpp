// The part of FilterCatalog that decides whether a filter may block input.
#include <spdlog/spdlog.h>

#include "agent/filter_catalog.h"

namespace tocsin {

bool FilterCatalog::is_contained(const BugId& bug_id) const {
  if (const auto record = records_.find(bug_id); record != records_.end())
    return record->second.reachability == Reachability::Contained;
  const auto inherited = inherited_filters_.find(bug_id);
  return inherited != inherited_filters_.end() && inherited->second.is_contained;
}

bool FilterCatalog::is_effect(const BugId& bug_id) const {
  if (const auto record = records_.find(bug_id); record != records_.end())
    return is_effect_type(record->second.bug.type);
  const auto inherited = inherited_filters_.find(bug_id);
  return inherited != inherited_filters_.end() && is_effect_type(inherited->second.bug.type);
}

void FilterCatalog::confirm_bug(const BugId& bug_id) {
  if (records_.contains(bug_id) && is_contained(bug_id))
    set_reachability(bug_id, Reachability::Confirmed);
}

void FilterCatalog::contain_bug(const BugId& bug_id, std::string substitute) {
  if (records_.contains(bug_id) && !is_contained(bug_id))
    set_reachability(bug_id, Reachability::Contained, std::move(substitute));
}

void FilterCatalog::set_reachability(const BugId& bug_id, Reachability reachability,
                                     std::string substitute) {
  const FilterKey key = make_key(bug_id);
  Result<Filter> filter = decode_filter(context_.archive.find_encoded_filter(key).value_or(""));
  const Result<Alert> alert = context_.archive.load_alert(records_.at(bug_id).alert_id);
  if (!filter || !alert) {
    return spdlog::error("filter={} or its alert is not readable, so it keeps its state",
                         bug_id.to_hex());
  }
  filter->reachability = reachability;
  filter->substitute = std::move(substitute);
  save_and_enforce(key, EncodedAlert(*alert), std::move(*filter));
}

// Earlier versions accepted proofs that only a substitute made possible.
void FilterCatalog::review_untested_filter(const AlertId& alert_id, Verdict verdict) {
  const auto entry = untested_bugs_.extract(alert_id);
  if (!entry) return;
  const BugId& bug_id = entry.mapped();
  if (verdict == Verdict::Unverifiable && records_.at(bug_id).execution.covers_bug)
    set_reachability(bug_id, Reachability::Contained);
  if (verdict != Verdict::Refuted) return;
  // It loads like the filter of another build, which the refutation retires.
  set_reachability(bug_id, Reachability::Refuted);
  if (const Result<> result = load_build(std::exchange(build_id_, {})); !result)
    spdlog::error("service={} cannot load its filters: {}", service_, result.error().message);
}

}  // namespace tocsin
