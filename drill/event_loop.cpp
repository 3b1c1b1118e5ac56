#include "drill/event_loop.h"

#include <asio/steady_timer.hpp>
#include <csignal>

#include "drill/record.h"
#include "platform/clock.h"

namespace tocsin::drill {

EventLoop::EventLoop() : signals_(io_context_, SIGINT, SIGTERM) {
  signals_.async_wait([](std::error_code error, int signal_number) {
    if (!error) throw Interrupted{signal_number};
  });
}

void EventLoop::schedule_at(UnixTime time, std::function<void()> action) {
  schedule_after(time - get_unix_time(), std::move(action));
}

void EventLoop::schedule_after(Duration delay, std::function<void()> action) {
  const auto timer = std::make_shared<asio::steady_timer>(io_context_, delay);
  timer->async_wait([timer, action = std::move(action)](std::error_code /*error*/) { action(); });
}

void EventLoop::repeat_while(Duration interval, std::function<bool()> action) {
  schedule_after(interval, [this, interval, action = std::move(action)] {
    if (action()) repeat_while(interval, action);
  });
}

bool EventLoop::wait_until(const std::function<bool()>& condition, Duration timeout) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(100);
  const TimePoint deadline = get_current_time() + timeout;
  while (!condition()) {
    const Duration remaining = deadline - get_current_time();
    if (remaining <= Duration::zero()) return false;
    io_context_.run_for(std::min(remaining, kPollInterval));
  }
  return true;
}

void EventLoop::run_until(UnixTime time) {
  wait_until([] { return false; }, time - get_unix_time());
}

}  // namespace tocsin::drill
