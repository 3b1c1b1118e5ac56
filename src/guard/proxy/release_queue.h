#pragma once

#include <list>
#include <optional>

#include "platform/event_loop.h"

namespace tocsin {

// The timers of the sessions that wait for room in one kernel queue of the service, oldest first.
// No event reports that room, so the first session polls, and it wakes the next when it leaves.
using ReleaseQueue = std::list<EventLoop::Timer*>;

inline constexpr Duration kReleasePollInterval = std::chrono::milliseconds(1);

// One session's membership of a ReleaseQueue.
class ReleaseQueueEntry {
 public:
  // Until select_queue, only leave_queue and is_queued may be called.
  explicit ReleaseQueueEntry(EventLoop::Timer& timer) : timer_(timer) {}
  ReleaseQueueEntry(ReleaseQueue& queue, EventLoop::Timer& timer) : queue_(&queue), timer_(timer) {}
  ReleaseQueueEntry(const ReleaseQueueEntry&) = delete;
  ReleaseQueueEntry& operator=(const ReleaseQueueEntry&) = delete;
  ~ReleaseQueueEntry() { leave_queue(); }

  // Leaves any other queue.
  void select_queue(ReleaseQueue& queue) {
    if (queue_ != &queue) leave_queue();
    queue_ = &queue;
  }

  // Keeps any current position. The timer fires after poll_delay if the session is first.
  void wait_in_queue(Duration poll_delay = kReleasePollInterval) {
    if (!position_) position_ = queue_->insert(queue_->end(), &timer_);
    if (!has_predecessor()) timer_.start(poll_delay);
  }

  // For a session that has already had its turn.
  void join_at_front() {
    if (!position_) position_ = queue_->insert(queue_->begin(), &timer_);
  }

  void leave_queue() {
    if (!position_) return;
    queue_->erase(*std::exchange(position_, std::nullopt));
    if (!queue_->empty()) queue_->front()->start_if_idle();
  }

  [[nodiscard]] bool is_queued() const { return position_.has_value(); }
  [[nodiscard]] bool has_predecessor() const {
    return !queue_->empty() && queue_->front() != &timer_;
  }

 private:
  ReleaseQueue* queue_ = nullptr;
  EventLoop::Timer& timer_;
  std::optional<ReleaseQueue::iterator> position_;
};

}  // namespace tocsin
