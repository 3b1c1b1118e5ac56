#include "agent/background_writer.h"

#include <spdlog/spdlog.h>

#include <utility>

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
  if (thread_.joinable()) thread_.join();
}

void BackgroundWriter::submit_write(const std::string& subject, Write write,
                                    ResultHandler handler) {
  const std::lock_guard lock(mutex_);
  if (!thread_.joinable()) thread_ = std::thread([this] { run_writes(); });
  PendingWrite& pending = pending_writes_[subject];
  pending.write = std::move(write);
  if (handler) pending.handlers.push_back(std::move(handler));
  has_new_write_ = true;
  condition_.notify_one();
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
    if (pending_writes_.empty()) condition_.wait(lock, has_work);
    condition_.wait_for(lock, kRetryInterval, has_work);
    has_new_write_ = false;
    is_last_attempt = is_stopping_;
    auto writes = std::exchange(pending_writes_, {});
    lock.unlock();
    for (auto& [subject, pending] : writes) attempt_write(subject, std::move(pending));
  }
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
