#pragma once

#include <asio/io_context.hpp>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "common/result.h"
#include "store/store.h"

namespace tocsin {

struct AsyncStoreOptions {
  std::chrono::milliseconds retry_interval{250};
  // After this long without a commit, the log is checkpointed.
  std::chrono::milliseconds checkpoint_delay{1000};
  // Bounds the memory held by transactions that wait for a slow or failing disk.
  std::size_t max_unsaved_bytes = std::size_t{64} << 20;
};

struct StoreStatus {
  std::size_t unsaved_transaction_count = 0;
  std::uint64_t failed_commit_count = 0;
  std::string last_error;  // Empty if the latest commit succeeded.
};

// Commits transactions on its own thread, in submission order, so that a slow disk never blocks the
// event loop. Transactions that are waiting together share one fsync. A failed commit is retried
// every retry_interval until it succeeds.
//
// Call every function from the thread that runs `io_context`. Handlers run on that thread, never
// inside submit_transaction() and never after destruction.
class AsyncStore {
 public:
  // Called with success exactly once, when the transaction is durable. Before that it is called at
  // most once with an error, when the first attempt fails; the transaction is still retried.
  using CommitHandler = std::function<void(const Result<>&)>;

  AsyncStore(asio::io_context& io_context, std::unique_ptr<Store> store,
             AsyncStoreOptions options = {});
  // Makes one last attempt to commit the waiting transactions.
  ~AsyncStore();
  AsyncStore(const AsyncStore&) = delete;
  AsyncStore& operator=(const AsyncStore&) = delete;

  // Fails, without calling `handler`, only if max_unsaved_bytes would be exceeded.
  [[nodiscard]] Result<> submit_transaction(StoreTransaction transaction,
                                            CommitHandler handler = {});
  // Like StoreReader::find_alert, but includes submitted alerts that are not yet saved.
  [[nodiscard]] Result<std::optional<StoredAlert>> find_alert(const AlertId& alert_id);

  [[nodiscard]] StoreReader& get_reader() { return store_->get_reader(); }
  [[nodiscard]] std::uint64_t allocate_sequence() { return store_->allocate_sequence(); }
  [[nodiscard]] bool is_synced() const { return store_->is_synced(); }
  [[nodiscard]] StoreStatus get_status() const;

 private:
  struct PendingTransaction {
    StoreTransaction writes;
    CommitHandler handler;
    std::size_t byte_count = 0;
    bool is_failure_reported = false;
  };

  void run_writer();
  bool commit_pending_transactions(std::unique_lock<std::mutex>& lock);
  void post_result(CommitHandler handler, const Result<>& result);
  std::optional<StoredAlert> find_unsaved_alert(const AlertId& alert_id) const;

  asio::io_context& io_context_;
  std::unique_ptr<Store> store_;
  AsyncStoreOptions options_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();

  mutable std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::condition_variable condition_;
  std::deque<PendingTransaction> pending_transactions_;
  std::size_t unsaved_bytes_ = 0;
  StoreStatus status_;
  bool is_stopping_ = false;

  std::thread writer_thread_;
};

}  // namespace tocsin
