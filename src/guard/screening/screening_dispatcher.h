#pragma once

#include <functional>
#include <map>
#include <optional>

#include "guard/control/agent_channel.h"
#include "guard/inspection/session_inspector.h"
#include "guard/screening/screening_queue.h"

namespace tocsin {

// Sends the screening requests of one service to the agent, in the order of ScreeningQueue and at
// most kMaxOutstandingCount at a time. Only one of them has Suspicion::SameSize, so a flood of
// exploits occupies one worker and a benign request finds a free slot. Callbacks run from the event
// loop only.
class ScreeningDispatcher {
 public:
  static constexpr std::size_t kMaxOutstandingCount = 4;
  static constexpr std::size_t kMaxBackgroundCount = 64;

  using VerdictHandler = std::function<void(const ScreeningVerdict&)>;

  struct Request {
    asio::ip::address client;
    std::size_t frame_bytes = 0;  // As in ScreeningEntry.
    // Called at the request's turn. std::nullopt withdraws the request.
    std::function<std::optional<ObservedSession>()> get_session;
    VerdictHandler on_verdict;
  };

  ScreeningDispatcher(EventLoop& loop, AgentChannel& agent, InspectionContext& context);

  // Returns the screening ID.
  [[nodiscard]] std::uint64_t enqueue_request(Request request);
  // No callback of the request runs afterwards. If it was sent, it keeps its slot until the
  // verdict, so a client gains nothing by reconnecting.
  void cancel_request(std::uint64_t screening_id);
  // For observe mode, where no session waits: queues a copy of the session. Does nothing if
  // kMaxBackgroundCount requests are queued.
  void enqueue_background_request(const LoggedSession& session, std::size_t frame_bytes,
                                  VerdictHandler on_verdict);

  void apply_verdict(std::uint64_t screening_id, const ScreeningVerdict& verdict);
  // The agent has gone: each outstanding request is inconclusive.
  void abandon_outstanding_requests();
  void schedule_dispatch();
  void mark_attacker(const asio::ip::address& client, std::size_t frame_bytes);

  [[nodiscard]] std::size_t get_session_count() const {
    return queued_requests_.size() + outstanding_requests_.size();
  }

 private:
  [[nodiscard]] bool has_free_slot() const;
  void dispatch_requests();
  void send_request(std::uint64_t screening_id, Request request, const ObservedSession& session);

  AgentChannel& agent_;
  InspectionContext& context_;
  EventLoop::Timer dispatch_timer_;
  EventLoop::Timer
      backoff_timer_;  // While it is pending, no request with Suspicion::SameSize is sent.
  ScreeningQueue queue_;
  std::map<std::uint64_t, Request> queued_requests_;
  std::map<std::uint64_t, Request> outstanding_requests_;
  std::optional<std::uint64_t> suspect_screening_id_;  // The outstanding one.
  std::uint64_t last_screening_id_;
};

}  // namespace tocsin
