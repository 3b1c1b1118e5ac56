#include "agent/output_queue.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/sink.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "agent/on_demand_thread.h"

namespace tocsin {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxWaitingWriteCount = 16384;
constexpr auto kFlushTimeout = std::chrono::milliseconds(100);
constexpr auto kStallTimeout = std::chrono::seconds(5);

class QueuedSink final : public spdlog::sinks::sink {
 public:
  explicit QueuedSink(spdlog::sink_ptr destination) : destination_(std::move(destination)) {}

  void log(const spdlog::details::log_msg& message) override {
    queue_.submit_write(
        [destination = destination_, copy = spdlog::details::log_msg_buffer(message)] {
          destination->log(copy);
          return Result<>();
        });
    flush();  // A crash may follow.
  }
  void flush() override { queue_.flush_writes(); }
  void set_pattern(const std::string& pattern) override { destination_->set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    destination_->set_formatter(std::move(formatter));
  }

 private:
  spdlog::sink_ptr destination_;
  OutputQueue queue_;
};

}  // namespace

struct OutputQueue::State {
  std::mutex mutex;  // Guards the members below. Never held during a write.
  std::condition_variable condition;
  std::deque<Write> writes;     // The first one may be running.
  Clock::time_point busy_time;  // Since when `writes` has not been empty.
  Clock::time_point progress_time;
  std::string error;
  bool is_running = false;  // Whether run_writes() will take further writes.
  bool is_stopping = false;
};

OutputQueue::OutputQueue() : state_(std::make_shared<State>()) {}

OutputQueue::~OutputQueue() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->condition.notify_all();
  const bool is_empty = state_->condition.wait_until(lock, state_->progress_time + kStallTimeout,
                                                     [this] { return state_->writes.empty(); });
  lock.unlock();
  if (thread_.joinable()) is_empty ? thread_.join() : thread_.detach();
}

void OutputQueue::submit_write(Write write) {
  std::unique_lock lock(state_->mutex);
  if (state_->writes.size() == kMaxWaitingWriteCount) {
    state_->error = fmt::format("waiting_write_count={} is the limit", kMaxWaitingWriteCount);
    return;
  }
  if (state_->writes.empty()) state_->busy_time = state_->progress_time = Clock::now();
  state_->writes.push_back(std::move(write));
  const bool has_thread =
      std::exchange(state_->is_running, true) ||
      restart_thread(thread_, [state = state_] { run_writes(state, kThreadIdleTimeout); });
  lock.unlock();
  has_thread ? state_->condition.notify_all() : run_writes(state_, {});
}

void OutputQueue::flush_writes() const {
  std::unique_lock lock(state_->mutex);
  state_->condition.wait_until(lock, state_->busy_time + kFlushTimeout,
                               [this] { return state_->writes.empty(); });
}

std::string OutputQueue::get_error() const {
  const std::lock_guard lock(state_->mutex);
  if (!state_->writes.empty() && Clock::now() >= state_->progress_time + kStallTimeout)
    return fmt::format("a write has stalled, with waiting_write_count={}", state_->writes.size());
  return state_->error;
}

void OutputQueue::run_writes(const std::shared_ptr<State>& state,
                             std::chrono::seconds idle_timeout) {
  std::unique_lock lock(state->mutex);
  while (true) {
    state->condition.wait_for(lock, idle_timeout,
                              [&] { return state->is_stopping || !state->writes.empty(); });
    if (state->writes.empty()) break;
    const Write write = std::move(state->writes.front());
    lock.unlock();
    const Result<> result = write();
    lock.lock();
    state->error = result ? "" : result.error().message;
    state->progress_time = Clock::now();
    state->writes.pop_front();
    if (state->writes.empty()) state->condition.notify_all();
  }
  state->is_running = false;
}

NonblockingLogger::NonblockingLogger() : sinks_(spdlog::default_logger()->sinks()) {
  for (spdlog::sink_ptr& sink : spdlog::default_logger()->sinks())
    sink = std::make_shared<QueuedSink>(sink);
}

NonblockingLogger::~NonblockingLogger() { spdlog::default_logger()->sinks() = sinks_; }

}  // namespace tocsin
