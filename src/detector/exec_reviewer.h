#pragma once

#include <functional>
#include <memory>
#include <set>

#include "call_policy/exec_call.h"
#include "guard/inspection/observed_session.h"
#include "worker/worker_pool.h"

namespace tocsin {

// Answers the queries of a service's ExecGate by replaying the sessions that may have caused each
// call. Not thread-safe. The pool must outlive it. No handler runs after destruction.
class ExecReviewer {
 public:
  using SessionsHandler = std::function<void(std::vector<ObservedSession>)>;

  struct Handlers {
    std::function<void(SessionsHandler)> get_recent_sessions;  // As in Detector::Handlers.
    std::function<bool(const Bug&)> is_bug_disabled;
    // Called once for each query, unless too many are open. The gate then uses its timeout. During
    // a long review it is also called with ExecVerdict::Pending, at regular intervals.
    std::function<void(const ExecDecision&)> on_decision;
  };

  ExecReviewer(asio::io_context& io_context, WorkerPool& pool, Handlers handlers)
      : shared_(std::make_shared<SharedState>(SharedState{io_context, pool, std::move(handlers)})) {
  }

  void review_call(const ExecQuery& query);
  // The reviewer of the next pool must repeat them, or their calls wait for the gate's timeout.
  [[nodiscard]] std::vector<ExecQuery> list_open_queries() const { return shared_->open_queries; }

 private:
  class Review;
  struct SharedState {
    asio::io_context& io_context;
    WorkerPool& pool;
    Handlers handlers;
    std::vector<ExecQuery> open_queries{};
    std::set<Bytes> exploit_keys{};  // See EffectClass::list_exploit_keys.
  };

  std::shared_ptr<SharedState> shared_;
};

}  // namespace tocsin
