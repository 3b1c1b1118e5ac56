#include "filter/filter_set.h"

#include <map>
#include <vector>

#include "filter/specific_index.h"

namespace tocsin {

struct FilterSet::Contents {
  std::map<FilterId, std::uint64_t> sink_ids;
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
  contents_->sink_ids[filter_id] = filter.sink_id;
  if (filter.specific) contents_->specific_index.add_filter(filter_id, std::move(*filter.specific));
}

void FilterSet::remove_filter(const FilterId& filter_id) {
  contents_->sink_ids.erase(filter_id);
  contents_->specific_index.remove_filter(filter_id);
}

Result<> FilterSet::add_safe_path(ByteView encoded_safe_path) {
  return make_error("safe path of length={} has an unsupported format", encoded_safe_path.size());
}

void FilterSet::clear_safe_paths() {}

std::size_t FilterSet::size() const { return contents_->sink_ids.size(); }

FilterSetStatistics FilterSet::get_statistics() const { return {}; }

FilterVerdict FilterSet::judge_session(const Session& session) const {
  SessionMatcher matcher;
  Bytes bytes;
  std::vector<FrameBoundary> frames;
  FilterVerdict strictest;
  for (const Bytes& message : session) {
    bytes += message;
    frames.push_back({static_cast<std::uint32_t>(bytes.size()), true});
    const FilterVerdict verdict = matcher.judge_frame(*this, {bytes, frames, frames.size()});
    if (verdict.action == FilterAction::Block) return verdict;
    if (verdict.action == FilterAction::Screen) strictest = verdict;
  }
  return strictest;
}

FilterVerdict SessionMatcher::judge_frame(const FilterSet& filters, const SessionView& session) {
  if (filters.empty()) return {};
  if (const auto filter_id = filters.contents_->specific_index.find_match(session)) {
    return {FilterAction::Block, *filter_id};
  }
  return {FilterAction::Screen};
}

}  // namespace tocsin
