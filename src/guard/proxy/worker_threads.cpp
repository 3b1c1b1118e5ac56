#include "guard/proxy/worker_threads.h"

#include <array>
#include <asio/post.hpp>

#include "platform/inet_socket.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

// About as many handshakes as the loop's thread can accept and relay.
constexpr std::size_t kThreadCount = 4;

}  // namespace

WorkerThreads::WorkerThreads(EventLoop& loop)
    : wake_up_receiver_(loop, [this](EventLoop::Readiness) { run_completions(); }) {}

Result<> WorkerThreads::submit_task(std::function<void()> task,
                                    std::function<void()> on_completion) {
  if (threads_.empty()) TOCSIN_RETURN_IF_ERROR(start_threads());
  asio::post(pool_, [this, task = std::move(task), on_completion = std::move(on_completion)] {
    task();
    std::unique_lock lock(mutex_);
    completions_.push_back(on_completion);
    if (completions_.size() > 1) return;
    lock.unlock();
    std::ignore = send_all(wake_up_sender_.get(), "!");
  });
  return {};
}

Result<> WorkerThreads::start_threads() {
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  wake_up_sender_ = std::move(sockets.first);
  TOCSIN_RETURN_IF_ERROR(
      wake_up_receiver_.open(std::move(sockets.second), EventLoop::Trigger::WhileReadable));
  try {
    while (threads_.size() < kThreadCount) threads_.emplace_back([this] { pool_.attach(); });
  } catch (const std::system_error& error) {
    if (threads_.empty()) return make_error("cannot start a thread: {}", error.what());
  }
  return {};
}

void WorkerThreads::run_completions() {
  std::array<char, 16> buffer{};
  std::ignore = receive_some(wake_up_receiver_.get_descriptor(), buffer);
  std::unique_lock lock(mutex_);
  const auto completions = std::exchange(completions_, {});
  lock.unlock();
  for (const auto& on_completion : completions) on_completion();
}

}  // namespace tocsin
