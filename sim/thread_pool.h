#pragma once

#include <asio/thread_pool.hpp>
#include <cstddef>
#include <functional>

namespace tocsin::sim {

// Runs parallel loops. Its threads persist, because a simulation runs thousands of short loops.
class ThreadPool {
 public:
  // `thread_count` is positive and includes the calling thread.
  explicit ThreadPool(std::size_t thread_count)
      : thread_count_(thread_count), threads_(thread_count - 1) {}

  // Calls run_task(0) to run_task(task_count - 1) concurrently, and returns when all have returned.
  void run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& run_task);

 private:
  std::size_t thread_count_;
  asio::thread_pool threads_;
};

}  // namespace tocsin::sim
