#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "agent/event_log.h"
#include "common/token_bucket.h"
#include "resources/priority_boost.h"
#include "supervisor/live_service.h"

namespace tocsin {

// The agent's view of the execution filters in one live service: whether they are applied, and
// their hits. It outlives the service's monitors. Not thread-safe.
class LiveEnforcement {
 public:
  LiveEnforcement(EventLog& events, std::string service)
      : events_(events), service_(std::move(service)) {}

  void set_monitor(std::weak_ptr<ExecutionFilterInstaller> monitor) {
    monitor_ = std::move(monitor);
  }
  void set_filters(const ExecutionFilterSet& filters);
  // The guard and the process that applies the filter have a raised priority until the report.
  void add_filter(const BugId& bug_id, const ExecutionFilter& filter, int guard_process_id);
  void send_exec_decision(const ExecDecision& decision) const {
    if (const auto monitor = monitor_.lock()) monitor->send_exec_decision(decision);
  }
  // For LiveServiceHandlers.
  void handle_report();
  void handle_hit(const ExecutionFilterHit& hit);

  // The service cannot run without the latest filters, except those for which there is a failure.
  [[nodiscard]] bool is_current() const;
  // Calls `handler` once is_current, possibly at once.
  void call_when_current(std::function<void()> handler);
  // Whether the guard forwards input to the service. It may only start to while is_current.
  void set_backend_open(bool is_open);
  // Calls `handler`, possibly at once, when no input can reach a process without the latest
  // filters.
  void call_when_enforced(std::function<void()> handler);
  [[nodiscard]] bool is_backend_open() const { return is_backend_open_; }
  [[nodiscard]] const std::map<BugId, std::string>& get_failures() const { return failures_; }
  [[nodiscard]] const std::string* find_failure(const BugId& bug_id) const;

  // Since the agent's start.
  [[nodiscard]] const std::map<BugId, std::uint64_t>& get_hit_counts() const { return hit_counts_; }
  [[nodiscard]] std::uint64_t get_total_hit_count() const { return total_hit_count_; }

 private:
  void call_waiting_handlers();

  EventLog& events_;
  std::string service_;
  std::weak_ptr<ExecutionFilterInstaller> monitor_;
  std::list<PriorityBoost> boosts_;
  bool is_backend_open_ = false;
  std::map<BugId, std::string> failures_;
  std::vector<std::function<void()>> report_handlers_;
  std::vector<std::function<void()>> enforcement_handlers_;
  std::map<BugId, std::uint64_t> hit_counts_;
  std::uint64_t total_hit_count_ = 0;
  std::uint64_t suppressed_event_count_ = 0;
  TokenBucket<20, 500> event_budget_;
};

}  // namespace tocsin
