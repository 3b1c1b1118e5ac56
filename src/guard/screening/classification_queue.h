#pragma once

#include <functional>
#include <map>

#include "guard/control/agent_channel.h"
#include "guard/inspection/session_inspector.h"
#include "screening/policy/screening_queue.h"

namespace tocsin {

// Has the agent classify sessions in fresh replicas, in the order of ScreeningQueue and at most
// kMaxOutstandingCount at a time. Callbacks run from the event loop only.
class ClassificationQueue {
 public:
  static constexpr std::size_t kMaxOutstandingCount = 4;

  struct Request {
    ScreeningEntry entry;                          // Its ID is replaced.
    std::function<ObservedSession()> get_session;  // Called at the request's turn.
    std::function<void(const ScreeningVerdict&)> on_verdict;
  };

  ClassificationQueue(EventLoop& loop, AgentChannel& agent, const InspectionContext& context);

  // Returns the request's ID.
  [[nodiscard]] std::uint64_t enqueue_request(Request request);
  // No callback of the request runs afterwards. If it was sent, it keeps its slot until the
  // verdict, so a client gains nothing by reconnecting.
  void cancel_request(std::uint64_t request_id);

  void apply_verdict(std::uint64_t request_id, const ScreeningVerdict& verdict);
  // The agent has gone: each outstanding request is inconclusive.
  void abandon_outstanding_requests();
  void schedule_dispatch();
  // While throttled, a request outside QueueLane::Ordinary is sent only if none is outstanding. A
  // flood of such requests then leaves the CPU to the input that has not yet run.
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }

  [[nodiscard]] std::size_t get_request_count() const {
    return queued_requests_.size() + outstanding_requests_.size();
  }

 private:
  void dispatch_requests();

  AgentChannel& agent_;
  const InspectionContext& context_;
  EventLoop::Timer dispatch_timer_;
  ScreeningQueue queue_;
  std::map<std::uint64_t, Request> queued_requests_;
  std::map<std::uint64_t, Request> outstanding_requests_;
  std::uint64_t last_request_id_;
  bool is_throttled_ = false;
  Duration retry_delay_{};  // It doubles with each consecutive inconclusive verdict.
};

}  // namespace tocsin
