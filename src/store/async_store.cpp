#include "store/async_store.h"

#include <asio/post.hpp>
#include <tuple>
#include <utility>

namespace tocsin {
namespace {

// Bounds the time that one commit adds to the transactions in it.
constexpr std::size_t kMaxGroupCommitBytes = std::size_t{1} << 20;

std::size_t count_transaction_bytes(const StoreTransaction& transaction) {
  std::size_t byte_count = transaction.size() * sizeof(StoreWrite);
  for (const StoreWrite& write : transaction) {
    if (const auto* alert = std::get_if<StoredAlert>(&write)) {
      byte_count += alert->encoded_alert.size();
    } else if (const auto* filter = std::get_if<StoredFilter>(&write)) {
      byte_count += filter->encoded_filter.size();
    }
  }
  return byte_count;
}

}  // namespace

AsyncStore::AsyncStore(asio::io_context& io_context, std::unique_ptr<Store> store,
                       AsyncStoreOptions options)
    : io_context_(io_context),
      store_(std::move(store)),
      options_(options),
      writer_thread_([this] { run_writer(); }) {}

AsyncStore::~AsyncStore() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  writer_thread_.join();
}

Result<> AsyncStore::submit_transaction(StoreTransaction transaction, CommitHandler handler) {
  const std::size_t byte_count = count_transaction_bytes(transaction);
  {
    const std::lock_guard lock(mutex_);
    if (unsaved_bytes_ + byte_count > options_.max_unsaved_bytes) {
      return make_error("unsaved_bytes={} would exceed max_unsaved_bytes={}",
                        unsaved_bytes_ + byte_count, options_.max_unsaved_bytes);
    }
    unsaved_bytes_ += byte_count;
    pending_transactions_.push_back({std::move(transaction), std::move(handler), byte_count});
  }
  condition_.notify_one();
  return {};
}

// A transaction leaves the queue only after its commit, so a search of the queue followed by a
// query cannot miss it.
Result<std::optional<StoredAlert>> AsyncStore::find_alert(const AlertId& alert_id) {
  if (auto alert = find_unsaved_alert(alert_id)) return alert;
  return get_reader().find_alert(alert_id);
}

std::optional<StoredAlert> AsyncStore::find_unsaved_alert(const AlertId& alert_id) const {
  const std::lock_guard lock(mutex_);
  for (const PendingTransaction& transaction : pending_transactions_) {
    for (const StoreWrite& write : transaction.writes) {
      const auto* alert = std::get_if<StoredAlert>(&write);
      if (alert != nullptr && alert->entry.alert_id == alert_id) return *alert;
    }
  }
  return std::nullopt;
}

StoreStatus AsyncStore::get_status() const {
  const std::lock_guard lock(mutex_);
  StoreStatus status = status_;
  status.unsaved_transaction_count = pending_transactions_.size();
  return status;
}

void AsyncStore::run_writer() {
  const auto has_work = [this] { return !pending_transactions_.empty(); };
  std::unique_lock lock(mutex_);
  const auto must_wake = [&] { return is_stopping_ || has_work(); };
  for (bool has_log_changed = false; true; has_log_changed = true) {
    if (has_log_changed && !condition_.wait_for(lock, options_.checkpoint_delay, must_wake)) {
      lock.unlock();
      std::ignore = store_->restart_wal();
      lock.lock();
    }
    condition_.wait(lock, must_wake);
    if (!has_work()) {
      return;
    }
    const bool is_last_attempt = is_stopping_;
    const bool is_committed = commit_pending_transactions(lock);
    lock.unlock();
    std::ignore = store_->run_maintenance();  // A failed checkpoint loses nothing and is repeated.
    lock.lock();
    if (!is_committed) {
      if (is_last_attempt) {
        return;
      }
      condition_.wait_for(lock, options_.retry_interval, [this] { return is_stopping_; });
    }
  }
}

bool AsyncStore::commit_pending_transactions(std::unique_lock<std::mutex>& lock) {
  StoreTransaction writes;
  std::size_t transaction_count = 0;
  for (std::size_t byte_count = 0;
       transaction_count < pending_transactions_.size() && byte_count < kMaxGroupCommitBytes;) {
    const PendingTransaction& transaction = pending_transactions_[transaction_count++];
    writes.insert(writes.end(), transaction.writes.begin(), transaction.writes.end());
    byte_count += transaction.byte_count;
  }

  lock.unlock();
  const Result<> result = store_->commit_transaction(writes);
  lock.lock();

  if (!result) {
    ++status_.failed_commit_count;
    status_.last_error = result.error().message;
    for (PendingTransaction& transaction : pending_transactions_) {
      if (!std::exchange(transaction.is_failure_reported, true)) {
        post_result(transaction.handler, result);
      }
    }
    return false;
  }
  status_.last_error.clear();
  for (; transaction_count > 0; --transaction_count) {
    unsaved_bytes_ -= pending_transactions_.front().byte_count;
    post_result(std::move(pending_transactions_.front().handler), result);
    pending_transactions_.pop_front();
  }
  return true;
}

// Takes the handler by value, so that what it captures is destroyed on the event loop's thread.
void AsyncStore::post_result(CommitHandler handler, const Result<>& result) {
  if (!handler) {
    return;
  }
  asio::post(io_context_,
             [token = std::weak_ptr(lifetime_token_), handler = std::move(handler), result] {
               if (!token.expired()) {
                 handler(result);
               }
             });
}

}  // namespace tocsin
