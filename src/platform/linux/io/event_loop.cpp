#include "platform/event_loop.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>

namespace tocsin {

struct EventLoop::Poller {
  void group_events();

  FileDescriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
  std::array<epoll_event, 256> events{};
  std::span<epoll_event> undispatched_events;
};

Result<> EventLoop::Watch::open(FileDescriptor descriptor, Trigger trigger) {
  close();
  epoll_event event{.events = EPOLLIN, .data = {.ptr = this}};
  if (trigger == Trigger::OnChange) event.events |= EPOLLOUT | EPOLLPRI | EPOLLRDHUP | EPOLLET;
  if (epoll_ctl(loop_.poller_->epoll.get(), EPOLL_CTL_ADD, descriptor.get(), &event) != 0) {
    return make_system_error("cannot watch descriptor={}", descriptor.get());
  }
  descriptor_ = std::move(descriptor);
  return {};
}

void EventLoop::Watch::close() {
  if (!is_open()) return;
  descriptor_.reset();  // Closing the last reference also removes the registration.
  for (epoll_event& event : loop_.poller_->undispatched_events) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void EventLoop::Watch::set_enabled(bool is_enabled) {
  epoll_event event{.events = is_enabled ? std::uint32_t{EPOLLIN} : 0, .data = {.ptr = this}};
  epoll_ctl(loop_.poller_->epoll.get(), EPOLL_CTL_MOD, descriptor_.get(), &event);
}

EventLoop::EventLoop() : poller_(std::make_unique<Poller>()) {
  if (!poller_->epoll.is_valid())
    throw std::system_error(errno, std::generic_category(), "epoll_create1");
}

EventLoop::~EventLoop() = default;

void EventLoop::Poller::group_events() {
  const auto get_group = [](const epoll_event& event) {
    return static_cast<const Watch*>(event.data.ptr)->dispatch_group_;
  };
  std::array<std::uint16_t, UINT8_MAX + 1> group_ranks{};
  std::uint16_t group_count = 0;
  for (const epoll_event& event : undispatched_events) {
    if (group_ranks[get_group(event)] == 0) group_ranks[get_group(event)] = ++group_count;
  }
  std::stable_sort(undispatched_events.begin(), undispatched_events.end(),
                   [&](const epoll_event& left, const epoll_event& right) {
                     return group_ranks[get_group(left)] < group_ranks[get_group(right)];
                   });
}

void EventLoop::dispatch_events() {
  ready_count_ =
      std::max(0, epoll_wait(poller_->epoll.get(), poller_->events.data(),
                             static_cast<int>(poller_->events.size()), compute_timeout_ms()));
  poller_->undispatched_events = std::span(poller_->events).first(ready_count_);
  if (ready_count_ > 2) poller_->group_events();
  while (!poller_->undispatched_events.empty()) {
    const epoll_event event = poller_->undispatched_events.front();
    poller_->undispatched_events = poller_->undispatched_events.subspan(1);
    if (event.data.ptr == nullptr) continue;
    static_cast<Watch*>(event.data.ptr)
        ->handler_({.is_readable = (event.events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0,
                    .is_writable = (event.events & (EPOLLOUT | EPOLLERR | EPOLLHUP)) != 0,
                    .has_urgent_data = (event.events & EPOLLPRI) != 0,
                    .is_peer_shut_down = (event.events & EPOLLRDHUP) != 0,
                    .has_error = (event.events & EPOLLERR) != 0});
  }
}

}  // namespace tocsin
