#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <functional>

#include "drill/history.h"

namespace tocsin::drill {

// Thrown out of EventLoop::wait_until, so that destructors stop every process.
struct Interrupted {
  int signal_number = 0;
};

// The controller's only thread. Callbacks run only inside wait_until.
class EventLoop {
 public:
  EventLoop();

  void schedule_at(UnixTime time, std::function<void()> action);
  void schedule_after(Duration delay, std::function<void()> action);
  // Calls `action` after each interval, until it returns false.
  void repeat_while(Duration interval, std::function<bool()> action);

  // Tests `condition` ten times a second. Returns false after the timeout.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);
  void run_until(UnixTime time);

  [[nodiscard]] asio::io_context& get_io_context() { return io_context_; }

 private:
  asio::io_context io_context_{1};
  asio::signal_set signals_;
};

}  // namespace tocsin::drill
