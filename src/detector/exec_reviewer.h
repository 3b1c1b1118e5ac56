#pragma once

#include <functional>
#include <memory>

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
    // Called once for each query, unless too many are open. The gate then uses its timeout.
    std::function<void(const ExecDecision&)> on_decision;
  };

  ExecReviewer(WorkerPool& pool, Handlers handlers)
      : shared_(std::make_shared<SharedState>(SharedState{pool, std::move(handlers)})) {}

  void review_call(const ExecQuery& query);

 private:
  class Review;
  struct SharedState {
    WorkerPool& pool;
    Handlers handlers;
    std::size_t review_count = 0;
  };

  std::shared_ptr<SharedState> shared_;
};

}  // namespace tocsin
