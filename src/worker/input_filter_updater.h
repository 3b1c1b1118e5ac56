#pragma once

#include <asio/steady_timer.hpp>
#include <map>
#include <memory>

#include "worker/worker_pool.h"

namespace tocsin {

// Derives input filters in the background, from the shortest proven input of each bug, so that an
// alert which a peer has padded does not decide the filter for good. A trace costs far more than a
// check, so it waits until the flood has passed and a core is free, and runs one at a time. Not
// thread-safe. The pool must outlive it. The handler never runs after destruction.
class InputFilterUpdater {
 public:
  static constexpr Duration kDefaultDelay = std::chrono::seconds(1);
  // This many inputs that pass the filters, or that give no traced filter, are tried whatever their
  // length.
  static constexpr std::size_t kMaxFailureCount = 4;
  static constexpr std::size_t kMaxPendingInputCount = 16;

  InputFilterUpdater(asio::io_context& io_context, WorkerPool& pool,
                     std::function<void(Filter)> handler, Duration delay = kDefaultDelay);

  // `script` has been proven to commit the violation of `bug`. If it has done so in the live
  // service despite the bug's filter, it may use another store, so its execution filter is derived
  // too.
  void offer_input(const Bug& bug, const ReplayScript& script, bool has_passed_filters = false);

 private:
  struct BugProgress {
    std::size_t shortest_input_bytes = SIZE_MAX;  // Among those that were traced.
    std::size_t failure_count = 0;
    bool has_traced_filter = false;
    std::size_t bypass_count = 0;
  };

  struct PendingInput {
    ReplayScript script;
    bool has_passed_filters = false;
  };

  void schedule_derivation(int deferral_count);
  void start_derivation();

  WorkerPool& pool_;
  std::function<void(Filter)> handler_;
  Duration delay_;
  std::shared_ptr<asio::steady_timer> timer_;  // Handlers hold it weakly.
  std::map<Bug, BugProgress> progress_by_bug_;
  std::map<Bug, PendingInput> pending_inputs_;
  bool is_busy_ = false;
};

}  // namespace tocsin
