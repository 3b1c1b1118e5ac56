#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <chrono>
#include <functional>

#include "platform/clock.h"

namespace tocsin {

inline constexpr Duration kTestTimeout = std::chrono::seconds(30);

// Runs the event loop until the predicate is true. Returns false after the timeout.
[[nodiscard]] inline bool wait_until(asio::io_context& io_context,
                                     const std::function<bool()>& predicate,
                                     Duration timeout = kTestTimeout) {
  const TimePoint deadline = get_current_time() + timeout;
  io_context.restart();
  const auto work_guard = asio::make_work_guard(io_context);
  while (!predicate()) {
    if (get_current_time() > deadline) return false;
    io_context.run_one_for(std::chrono::milliseconds(2));
  }
  return true;
}

[[nodiscard]] inline bool wait_until(const std::function<bool()>& predicate,
                                     Duration timeout = kTestTimeout) {
  asio::io_context io_context;
  return wait_until(io_context, predicate, timeout);
}

}  // namespace tocsin
