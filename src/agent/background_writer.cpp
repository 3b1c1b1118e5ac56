#include "agent/background_writer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "agent/on_demand_thread.h"

namespace tocsin {
namespace {

constexpr auto kRetryInterval = std::chrono::seconds(1);

}  // namespace

BackgroundWriter::~BackgroundWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.joinable() ? thread_.join() : attempt_pending_writes(std::unique_lock(mutex_));
}

void BackgroundWriter::submit_write(const std::string& subject, Write write,
                                    ResultHandler handler) {
  std::unique_lock lock(mutex_);
  PendingWrite& pending = pending_writes_[subject];
  pending.write = std::move(write);
  if (handler) pending.handlers.push_back(std::move(handler));
  has_new_write_ = true;
  is_running_ = is_running_ || restart_thread(thread_, [this] { run_writes(); });
  is_running_ ? condition_.notify_one() : attempt_pending_writes(std::move(lock));
}

std::vector<std::string> BackgroundWriter::list_failures() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> descriptions;
  descriptions.reserve(failures_.size());
  for (const auto& [subject, error] : failures_)
    descriptions.push_back(fmt::format("cannot save {}: {}", subject, error));
  return descriptions;
}

void BackgroundWriter::run_writes() {
  const auto has_work = [this] { return has_new_write_ || is_stopping_; };
  for (bool is_last_attempt = false; !is_last_attempt;) {
    std::unique_lock lock(mutex_);
    if (pending_writes_.empty() && !condition_.wait_for(lock, kThreadIdleTimeout, has_work)) {
      is_running_ = false;
      return;
    }
    condition_.wait_for(lock, kRetryInterval, has_work);
    is_last_attempt = is_stopping_;
    attempt_pending_writes(std::move(lock));
  }
}

void BackgroundWriter::attempt_pending_writes(std::unique_lock<std::mutex> lock) {
  has_new_write_ = false;
  auto writes = std::exchange(pending_writes_, {});
  lock.unlock();
  for (auto& [subject, pending] : writes) attempt_write(subject, std::move(pending));
}

void BackgroundWriter::attempt_write(const std::string& subject, PendingWrite pending) {
  const Result<> result = pending.write();
  {
    const std::lock_guard lock(mutex_);
    if (result) {
      failures_.erase(subject);
    } else {
      if (failures_.insert_or_assign(subject, result.error().message).second)
        spdlog::error("cannot save {}: {}", subject, result.error().message);
      pending_writes_.try_emplace(subject, PendingWrite{std::move(pending.write)});
    }
  }
  for (const ResultHandler& handler : pending.handlers) handler(result);
}

}  // namespace tocsin
