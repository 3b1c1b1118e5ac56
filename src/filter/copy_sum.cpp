#include "filter/copy_sum.h"

#include <algorithm>

namespace tocsin {

bool CopySum::is_applicable(const RequestExample& example) {
  const auto is_text = [](const PathElement& element) {
    return element.type == ElementType::Byte || element.type == ElementType::Loop ||
           element.is_applied;
  };
  const std::vector<PathPattern>& patterns = example.request.patterns;
  if (example.sink_uses.size() != 1 || patterns.size() == 1) return false;
  const SinkUse& use = example.sink_uses.front();
  return !use.is_append && !use.reaches_target && !use.layout.is_expanded &&
         std::ranges::all_of(patterns, [&](const PathPattern& pattern) {
           return (&pattern == &patterns.front() || !pattern.is_examined) &&
                  std::ranges::all_of(pattern.elements, is_text);
         });
}

void CopySum::add_example(const RequestExample& example, RequestKind kind) {
  const SinkUse& use = example.sink_uses.front();
  slot_ = use.slot;
  max_extent_ = std::max<std::uint64_t>(max_extent_, use.extent);
  max_begin_address_ = std::max(max_begin_address_, use.end_address - use.extent);
  max_end_address_ = std::max(max_end_address_, use.end_address);
  max_gap_bytes_ = std::max(max_gap_bytes_, use.layout.max_gap_bytes);
  min_followed_bytes_ = std::min(min_followed_bytes_, use.layout.min_followed_bytes);
  for (const PathPattern& pattern : std::span(example.request.patterns).subspan(1)) {
    const RecordedRequest& source = example.earlier_requests[pattern.request_index];
    std::uint16_t& max_field_count = max_field_counts_[source.kind];
    max_field_count = std::max(max_field_count, source.totals.field_count);
  }
  const std::size_t oldest_source_index = example.request.patterns.back().request_index;
  for (std::size_t index = 0; index < example.earlier_requests.size(); ++index) {
    if (example.earlier_requests[index].kind != kind) continue;
    (index < oldest_source_index ? has_dropped_sources_ : has_kept_sources_) = true;
  }
}

void CopySum::retain_kinds(const RequestKindSet& kinds) {
  std::erase_if(max_field_counts_, [&](const auto& item) { return !kinds[item.first]; });
}

std::optional<std::uint32_t> CopySum::bound_extent(const SessionHistory& history, RequestKind kind,
                                                   FieldTotals totals) const {
  const auto count_bytes = [this](FieldTotals fields) {
    return fields.token_count + (fields.field_count + 1) * max_gap_bytes_;
  };
  std::span<const RecordedRequest> requests = history.get_recorded_requests();
  if (has_dropped_sources_ && !has_kept_sources_) {
    requests = {requests.begin(), std::ranges::find(requests, kind, &RecordedRequest::kind)};
  }
  if (requests.size() == kMaxDependencyCount) return std::nullopt;  // Older sources are unknown.

  std::uint64_t extent = count_bytes(totals);
  std::size_t source_count = 0;
  bool has_short_source = false;
  for (const RecordedRequest& request : requests) {
    const auto source = max_field_counts_.find(request.kind);
    if (source == max_field_counts_.end()) continue;
    if (request.totals.field_count > source->second) return std::nullopt;
    extent += count_bytes(request.totals);
    has_short_source |= request.totals.token_count < min_followed_bytes_;
    ++source_count;
  }
  if (source_count == 0 || (source_count > 1 && has_short_source) || extent > max_extent_ ||
      max_begin_address_ + extent > max_end_address_) {
    return std::nullopt;
  }
  return extent;
}

std::size_t CopySum::count_allocated_bytes() const {
  constexpr std::size_t kBytesPerSourceKind = 48;
  return max_field_counts_.size() * kBytesPerSourceKind;
}

}  // namespace tocsin
