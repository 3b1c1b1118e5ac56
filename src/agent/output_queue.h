#pragma once

#include <spdlog/common.h>

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "common/result.h"

namespace tocsin {

// Runs the writes to one log in order on an on-demand thread, so that a stalled disk or pipe cannot
// stop the event loop. Thread-safe.
class OutputQueue {
 public:
  // It must own what it uses, because a stalled write outlives the queue.
  using Write = std::function<Result<>()>;

  OutputQueue();
  OutputQueue(const OutputQueue&) = delete;
  OutputQueue& operator=(const OutputQueue&) = delete;
  ~OutputQueue();

  // Drops the write if too many are waiting.
  void submit_write(Write write);
  // Waits until the queue is empty, or has not been empty for 100 ms.
  void flush_writes() const;
  // Empty if the latest write has succeeded, and none is stalled or has been dropped since.
  [[nodiscard]] std::string get_error() const;

 private:
  struct State;

  static void run_writes(const std::shared_ptr<State>& state, std::chrono::seconds idle_timeout);

  std::shared_ptr<State> state_;
  std::thread thread_;
};

// During its lifetime the default logger writes through an OutputQueue. No other thread may log
// while it is constructed or destroyed.
class NonblockingLogger {
 public:
  NonblockingLogger();
  NonblockingLogger(const NonblockingLogger&) = delete;
  NonblockingLogger& operator=(const NonblockingLogger&) = delete;
  ~NonblockingLogger();

 private:
  std::vector<spdlog::sink_ptr> sinks_;
};

}  // namespace tocsin
