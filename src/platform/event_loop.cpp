#include "platform/event_loop.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {

void EventLoop::Timer::start(Duration delay) {
  cancel();
  position_ = loop_.timers_.emplace(get_current_time() + delay, this);
}

void EventLoop::Timer::start_if_idle(Duration delay) {
  if (!is_pending()) start(delay);
}

void EventLoop::Timer::cancel() {
  if (is_pending()) loop_.timers_.erase(std::exchange(position_, loop_.timers_.end()));
}

void EventLoop::run() {
  while (!is_stopped_) {
    dispatch_events();
    dispatch_timers();
  }
}

int EventLoop::compute_timeout_ms() const {
  if (timers_.empty()) return -1;
  const auto remaining =
      std::chrono::ceil<std::chrono::milliseconds>(timers_.begin()->first - get_current_time());
  return static_cast<int>(std::clamp<std::int64_t>(remaining.count(), 0, INT32_MAX));
}

void EventLoop::dispatch_timers() {
  // Thousands of timers can be due at once, and must not keep the descriptors waiting.
  constexpr Duration kMaxBatchDuration = std::chrono::milliseconds(100);
  if (timers_.empty()) return;
  // The comparison is strict, so a timer that a handler starts runs in a later iteration.
  const TimePoint current_time = get_current_time();
  while (!timers_.empty() && timers_.begin()->first < current_time) {
    Timer* timer = timers_.begin()->second;
    timer->cancel();
    timer->handler_();
    if (get_current_time() - current_time > kMaxBatchDuration) return;
  }
}

}  // namespace tocsin
