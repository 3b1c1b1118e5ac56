#include "platform/linux/io/event_loop.h"

#include <algorithm>

#include "platform/clock.h"

namespace tocsin {

Result<> EventLoop::Watch::open(FileDescriptor descriptor, Trigger trigger) {
  close();
  epoll_event event{.events = EPOLLIN, .data = {.ptr = this}};
  if (trigger == Trigger::OnChange) event.events |= EPOLLOUT | EPOLLPRI | EPOLLRDHUP | EPOLLET;
  if (epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) != 0) {
    return make_system_error("cannot watch descriptor={}", descriptor.get());
  }
  descriptor_ = std::move(descriptor);
  return {};
}

void EventLoop::Watch::close() {
  if (!is_open()) return;
  descriptor_.reset();  // Closing the last reference also removes the registration.
  for (epoll_event& event : loop_.undispatched_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void EventLoop::Watch::set_enabled(bool is_enabled) {
  epoll_event event{.events = is_enabled ? std::uint32_t{EPOLLIN} : 0, .data = {.ptr = this}};
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, descriptor_.get(), &event);
}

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

EventLoop::EventLoop() : epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  if (!epoll_.is_valid()) throw std::system_error(errno, std::generic_category(), "epoll_create1");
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

void EventLoop::group_events() {
  const auto get_group = [](const epoll_event& event) {
    return static_cast<const Watch*>(event.data.ptr)->dispatch_group_;
  };
  std::array<std::uint16_t, UINT8_MAX + 1> group_ranks{};
  std::uint16_t group_count = 0;
  for (const epoll_event& event : undispatched_events_) {
    if (group_ranks[get_group(event)] == 0) group_ranks[get_group(event)] = ++group_count;
  }
  std::stable_sort(undispatched_events_.begin(), undispatched_events_.end(),
                   [&](const epoll_event& left, const epoll_event& right) {
                     return group_ranks[get_group(left)] < group_ranks[get_group(right)];
                   });
}

void EventLoop::dispatch_events() {
  ready_count_ = std::max(0, epoll_wait(epoll_.get(), events_.data(),
                                        static_cast<int>(events_.size()), compute_timeout_ms()));
  undispatched_events_ = std::span(events_).first(ready_count_);
  if (ready_count_ > 2) group_events();
  while (!undispatched_events_.empty()) {
    const epoll_event event = undispatched_events_.front();
    undispatched_events_ = undispatched_events_.subspan(1);
    if (event.data.ptr == nullptr) continue;
    static_cast<Watch*>(event.data.ptr)
        ->handler_({.is_readable = (event.events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0,
                    .is_writable = (event.events & (EPOLLOUT | EPOLLERR | EPOLLHUP)) != 0,
                    .has_urgent_data = (event.events & EPOLLPRI) != 0,
                    .is_peer_shut_down = (event.events & EPOLLRDHUP) != 0,
                    .has_error = (event.events & EPOLLERR) != 0});
  }
}

void EventLoop::dispatch_timers() {
  if (timers_.empty()) return;
  // The comparison is strict, so a timer that a handler starts runs in a later iteration.
  const TimePoint current_time = get_current_time();
  while (!timers_.empty() && timers_.begin()->first < current_time) {
    Timer* timer = timers_.begin()->second;
    timer->cancel();
    timer->handler_();
  }
}

}  // namespace tocsin
