#include "sim/thread_pool.h"

#include <asio/post.hpp>
#include <atomic>
#include <latch>
#include <memory>

namespace tocsin::sim {
namespace {

struct LoopState {
  explicit LoopState(std::size_t task_count)
      : pending_tasks(static_cast<std::ptrdiff_t>(task_count)) {}

  std::atomic<std::size_t> next_index = 0;
  std::latch pending_tasks;
};

}  // namespace

// The caller waits for tasks, not for threads. One that starts late reads only the shared state.
void ThreadPool::run_tasks(std::size_t task_count,
                           const std::function<void(std::size_t)>& run_task) {
  const auto state = std::make_shared<LoopState>(task_count);
  const auto run_remaining_tasks = [state, task_count, &run_task] {
    for (std::size_t index = state->next_index++; index < task_count; index = state->next_index++) {
      run_task(index);
      state->pending_tasks.count_down();
    }
  };
  for (std::size_t count = 1; count < std::min(thread_count_, task_count); ++count) {
    asio::post(threads_, run_remaining_tasks);
  }
  run_remaining_tasks();
  state->pending_tasks.wait();
}

}  // namespace tocsin::sim
