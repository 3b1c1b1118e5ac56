#pragma once

#include <asio/thread_pool.hpp>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/event_loop.h"

namespace tocsin {

// Runs CPU-bound tasks beside the event loop, in the order of submission. The threads start with
// the first task. Call it only from the loop's thread.
class WorkerThreads {
 public:
  explicit WorkerThreads(EventLoop& loop);
  WorkerThreads(const WorkerThreads&) = delete;
  WorkerThreads& operator=(const WorkerThreads&) = delete;
  ~WorkerThreads() { pool_.stop(); }

  // on_completion runs in a later iteration of the loop. Fails if no thread can start.
  [[nodiscard]] Result<> submit_task(std::function<void()> task,
                                     std::function<void()> on_completion);

 private:
  [[nodiscard]] Result<> start_threads();
  void run_completions();

  EventLoop::Watch wake_up_receiver_;
  FileDescriptor wake_up_sender_;
  std::mutex mutex_;
  std::vector<std::function<void()>> completions_;  // Guarded by mutex_.
  // Asio's constructor never returns if it can start only some of its own threads.
  asio::thread_pool pool_{0};
  std::vector<std::jthread> threads_;
};

}  // namespace tocsin
