#include "filter/filter_set.h"

#include <algorithm>
#include <set>
#include <vector>

#include "filter/specific_index.h"

namespace tocsin {

struct FilterSet::Contents {
  std::set<FilterId> filter_ids;
  std::set<FilterId> end_dependent_ids;
  std::set<FilterId> critical_call_ids;
  SpecificIndex specific_index;
};

std::string_view to_string(FilterAction action) {
  constexpr std::array<std::string_view, 3> kNames{"pass", "screen", "block"};
  return kNames[static_cast<std::size_t>(action)];
}

FilterSet::FilterSet() : contents_(std::make_unique<Contents>()) {}
FilterSet::FilterSet(FilterSet&&) noexcept = default;
FilterSet& FilterSet::operator=(FilterSet&&) noexcept = default;
FilterSet::~FilterSet() = default;

void FilterSet::add_filter(const FilterId& filter_id, Filter filter) {
  remove_filter(filter_id);
  contents_->filter_ids.insert(filter_id);
  if (filter.depends_on_end_of_input) contents_->end_dependent_ids.insert(filter_id);
  if (filter.type == ViolationType::FunctionArgument)
    contents_->critical_call_ids.insert(filter_id);
  if (filter.specific && filter.can_block)
    contents_->specific_index.add_filter(filter_id, std::move(*filter.specific));
}

void FilterSet::remove_filter(const FilterId& filter_id) {
  contents_->filter_ids.erase(filter_id);
  contents_->end_dependent_ids.erase(filter_id);
  contents_->critical_call_ids.erase(filter_id);
  contents_->specific_index.remove_filter(filter_id);
}

void FilterSet::remove_all_filters() { *contents_ = {}; }

std::size_t FilterSet::size() const { return contents_->filter_ids.size(); }

bool FilterSet::depends_on_end_of_input() const { return !contents_->end_dependent_ids.empty(); }

bool FilterSet::has_critical_call() const { return !contents_->critical_call_ids.empty(); }

FilterVerdict FilterSet::classify_last_frame(const SessionView& session) const {
  if (empty()) return {};
  const std::optional<FilterId> filter_id = contents_->specific_index.find_match(session);
  if (filter_id) return {FilterAction::Block, *filter_id};
  return {FilterAction::Screen};
}

FilterVerdict FilterSet::classify_session(const Session& session) const {
  Bytes bytes;
  std::vector<FrameBoundary> frames;
  FilterVerdict verdict;
  for (const Bytes& message : session) {
    bytes += message;
    frames.push_back({static_cast<std::uint32_t>(bytes.size()), true});
    verdict = classify_last_frame({bytes, frames, frames.size()});
    if (verdict.action == FilterAction::Block) break;
  }
  return verdict;
}

FilterVerdict FilterSet::classify_connections(const Session& messages,
                                              const ScriptLayout& layout) const {
  FilterVerdict strictest;
  for (const Session& session : split_connections(messages, layout))
    strictest = std::ranges::max(strictest, classify_session(session), {}, &FilterVerdict::action);
  return strictest;
}

}  // namespace tocsin
