#include "guard/inspection/block_statistics.h"

#include <algorithm>

namespace tocsin {
namespace {

template <typename Element>
void insert_latest(std::vector<Element>& elements, Element element, std::size_t max_count) {
  if (elements.size() == max_count) elements.pop_back();
  elements.insert(elements.begin(), std::move(element));
}

}  // namespace

std::optional<BlockEvent> BlockStatistics::record_block(BlockEvent event, TimePoint current_time) {
  FilterHits& hits = hits_by_bug_[event.bug_id];
  if (hits.hit_count++ == 0) {
    hits.bug_id = event.bug_id;
    hits.first_hit_unix_ns = event.time_unix_ns;
  }
  ClientHitCount client{event.client.address, 1};
  const auto known = std::find_if(hits.clients.begin(), hits.clients.end(), [&](const auto& entry) {
    return entry.address == client.address;
  });
  if (known != hits.clients.end()) {
    client.hit_count += known->hit_count;
    hits.clients.erase(known);
  }
  insert_latest(hits.clients, std::move(client), kMaxClientCount);
  insert_latest(hits.samples, event, kMaxSampleCount);

  // A flood of one bug's triggers does not hide the first hit of another.
  const bool is_admitted = event_limiter_.admit_event(current_time) || hits.hit_count == 1;
  std::pair key(event.bug_id, event.client.address);
  if (!is_admitted && suppressed_events_.size() >= kMaxSuppressedClientCount &&
      !suppressed_events_.contains(key)) {
    key.second.clear();
    event.client = {};
  }
  if (const auto earlier = suppressed_events_.extract(key))
    event.suppressed_count = earlier.mapped().suppressed_count + 1;
  if (is_admitted) return event;
  suppressed_events_.emplace(std::move(key), std::move(event));
  return std::nullopt;
}

std::optional<BlockEvent> BlockStatistics::take_suppressed_event(TimePoint current_time) {
  if (suppressed_events_.empty() || !event_limiter_.admit_event(current_time)) return std::nullopt;
  return std::move(suppressed_events_.extract(suppressed_events_.begin()).mapped());
}

std::vector<FilterHits> BlockStatistics::get_filter_hits() const {
  std::vector<FilterHits> result;
  result.reserve(hits_by_bug_.size());
  for (const auto& [bug_id, hits] : hits_by_bug_) result.push_back(hits);
  return result;
}

}  // namespace tocsin
