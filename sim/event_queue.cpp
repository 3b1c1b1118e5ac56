#include "sim/event_queue.h"

#include <algorithm>

namespace tocsin::sim {

void EventQueue::push_event(Event event) {
  const auto bucket_time = std::chrono::floor<BucketDuration>(event.time.time_since_epoch());
  if (heap_.empty()) heap_bucket_time_ = bucket_time;
  if (bucket_time <= heap_bucket_time_) return push_to_heap(std::move(event));
  buckets_[bucket_time].push_back(std::move(event));
}

Event EventQueue::pop_event() {
  std::pop_heap(heap_.begin(), heap_.end());
  free_slots_.push_back(heap_.back().slot);
  heap_.pop_back();
  Event event = std::move(slots_[free_slots_.back()]);
  if (heap_.empty() && !buckets_.empty()) {
    const auto bucket = buckets_.extract(buckets_.begin());
    heap_bucket_time_ = bucket.key();
    for (Event& later_event : bucket.mapped()) push_to_heap(std::move(later_event));
  }
  return event;
}

void EventQueue::push_to_heap(Event event) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  heap_.push_back({event.time, next_sequence_++, free_slots_.back()});
  slots_[free_slots_.back()] = std::move(event);
  free_slots_.pop_back();
  std::push_heap(heap_.begin(), heap_.end());
}

}  // namespace tocsin::sim
