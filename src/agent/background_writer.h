#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/result.h"

namespace tocsin {

// Saves files on an on-demand thread, to keep fsync off the event loop. The newest
// write of each subject is repeated every second until it succeeds, and once more on destruction.
class BackgroundWriter {
 public:
  using Write = std::function<Result<>()>;
  using ResultHandler = std::function<void(const Result<>&)>;

  BackgroundWriter() = default;
  BackgroundWriter(const BackgroundWriter&) = delete;
  BackgroundWriter& operator=(const BackgroundWriter&) = delete;
  ~BackgroundWriter();

  // Replaces any waiting write of `subject`. `handler` receives the result of the next attempt, on
  // the writer's thread.
  void submit_write(const std::string& subject, Write write, ResultHandler handler = {});
  // Describes each subject whose latest attempt failed.
  [[nodiscard]] std::vector<std::string> list_failures() const;

 private:
  struct PendingWrite {
    Write write;
    std::vector<ResultHandler> handlers;
  };

  void run_writes();
  void attempt_pending_writes(std::unique_lock<std::mutex> lock);
  void attempt_write(const std::string& subject, PendingWrite pending);

  mutable std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::condition_variable condition_;
  std::map<std::string, PendingWrite> pending_writes_;
  std::map<std::string, std::string> failures_;
  bool has_new_write_ = false;
  bool is_running_ = false;  // Whether run_writes() will take further writes.
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace tocsin
