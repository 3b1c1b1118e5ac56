#pragma once

#include <list>
#include <unordered_map>

#include "guard/screening/screener_channel.h"
#include "screening/policy/screening_queue.h"

namespace tocsin {

// The screeners of one role, and the requests that wait for them in the order of ScreeningQueue.
// A screener starts when a request or a lasting backlog needs it. The first stops after
// Limits::idle_timeout, and the others sooner. Handlers run from the event loop only.
class ScreenerPool {
 public:
  struct Limits {
    std::size_t max_screener_count = 1;
    // These three are for each screener. One that has been slow gets one request at a time if
    // runs_in_sequence, so that the queue's order decides the wait.
    std::size_t max_outstanding_count = 1;
    std::size_t max_suspect_count = max_outstanding_count;  // Outside QueueLane::Ordinary.
    bool runs_in_sequence = false;
    Duration idle_timeout = std::chrono::minutes(10);
  };

  struct Handlers {
    // Asks the agent for a screener. Returns the ID for attach_screener, or 0 if there is no agent.
    std::function<std::uint64_t()> request_screener;
    // Called at the request's turn.
    std::function<void(std::uint64_t request_id, screening_wire::Request&)> build_request;
    // Receives one result for each request that was built. It is LOST if the screener has gone.
    std::function<void(const screening_wire::ResultBatch&)> on_results;
  };

  ScreenerPool(EventLoop& loop, Limits limits, Handlers handlers);

  void submit_request(const ScreeningEntry& entry);
  // Does nothing if the request has been built.
  void cancel_request(const ScreeningEntry& entry);
  // Returns a request that bypasses the queue and has no result, or null if no screener is ready.
  [[nodiscard]] screening_wire::Request* add_notification();

  // Takes the socket if this pool asked for the screener. An invalid one reports a failure.
  void attach_screener(std::uint64_t screener_id, FileDescriptor& socket);
  // Call it outside the handlers. Later requests start new screeners. keeps_requested spares
  // those for which attach_screener is still to come.
  void stop_screeners(bool keeps_requested);
  void replace_replicas();
  // Does nothing if the pool has a screener, or its last one has just failed.
  void start_first_screener();
  void schedule_dispatch() { dispatch_timer_.start_if_idle(); }

  [[nodiscard]] std::size_t get_queued_count() const { return queue_.size(); }
  [[nodiscard]] std::size_t get_screener_count() const { return screeners_.size(); }
  [[nodiscard]] bool is_ready() const { return !screeners_.empty() && screeners_.front().is_ready; }
  // The first screener has had requests for a while, and no result.
  [[nodiscard]] bool is_stalled(TimePoint current_time) const;
  [[nodiscard]] bool is_starting() const {
    return !screeners_.empty() && !screeners_.front().has_results;
  }
  // The last screener ended before it was ready.
  [[nodiscard]] bool has_failed() const { return retry_delay_ > Duration::zero() && !is_ready(); }

 private:
  struct OutstandingRequest {
    std::size_t byte_count = 0;
    bool is_suspect = false;
  };

  struct Screener {
    Screener(ScreenerPool& pool, std::uint64_t id);

    std::uint64_t screener_id;
    ScreenerChannel channel;
    std::unordered_map<std::uint64_t, OutstandingRequest> requests;  // By ID.
    std::size_t outstanding_bytes = 0;
    std::size_t suspect_count = 0;
    Duration result_interval = Duration::max();  // The time that its latest results took.
    Duration silent_duration{};
    TimePoint progress_time;
    bool has_results = false;
    bool is_ready = false;
  };

  void dispatch_requests();
  [[nodiscard]] Screener* find_free_screener();
  void start_needed_screener();
  void start_screener();
  void handle_results(Screener& screener, const screening_wire::ResultBatch& batch);
  void remove_screener(Screener& screener);
  void check_screeners();

  EventLoop& loop_;
  Limits limits_;
  Handlers handlers_;
  ScreeningQueue queue_;
  std::list<Screener> screeners_;
  EventLoop::Timer dispatch_timer_;
  EventLoop::Timer start_timer_;  // No screener starts while it is pending.
  EventLoop::Timer check_timer_;
  Duration retry_delay_{};
  std::optional<TimePoint> backlog_start_time_;
};

}  // namespace tocsin
