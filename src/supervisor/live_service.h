#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "execution_filter/execution_filter.h"
#include "supervisor/events.h"

// The three jobs that the agent needs done around one live service. A supervised service has one
// object for all three, and an attached service one for each. None is thread-safe. Handlers run
// from the event loop only and never after destruction; any may be empty.
namespace tocsin {

struct LiveServiceHandlers {
  // ServiceObserver: the service listens. Called after each start, after a reconnection, and again
  // whenever its build changes while it runs (dlopen, execve, or new configuration after a signal).
  std::function<void(const RunningService&)> on_ready;
  std::function<void(const ServiceCrash&)> on_crash;
  std::function<void(const ServiceExec&)> on_exec;
  // ServiceObserver: the service ended, failed to start, or can no longer be observed.
  std::function<void(const std::string& reason)> on_stopped;
  // ExecutionFilterInstaller: a filter has acted. A process that it ends causes no on_crash.
  std::function<void(const ExecutionFilterHit&)> on_filter_hit;
  // ExecutionFilterInstaller: the result of get_filter_failures may have changed.
  std::function<void()> on_filter_report;
  // ServiceObserver: the server has closed its first listener, and still has another one.
  std::function<void(const std::string& reason)> on_partial_stop;
  // ExecutionFilterInstaller: a CriticalCall check has paused a call until send_exec_decision.
  std::function<void(const ExecQuery&)> on_exec_query;
  // ServiceObserver: a new effect, which is only a reason to replay. These are rate-limited.
  std::function<void(const Effect&)> on_effect{};
  // ServiceObserver: the service stays stopped, so nothing should keep its build's files open.
  std::function<void()> on_release{};
};

// Reports the service's starts, builds, crashes and execs. It never affects the service.
class ServiceObserver {
 public:
  virtual ~ServiceObserver() = default;

  // Reads the seed data again too. on_ready follows if either may have changed.
  virtual void update_replica_settings(const ReplicaSettings& settings) = 0;
  // False while the reports may be outdated, because their source is alive but does not run.
  [[nodiscard]] virtual bool is_responsive() const { return true; }
};

// Stops and starts the service.
class ServiceController {
 public:
  virtual ~ServiceController() = default;

  // Applies to stops that begin later. The service runs on.
  virtual void set_stop_timeout(Duration timeout) = 0;
  // An execution filter ends the process that it stops, so an enforced service must be restarted.
  // A controller that always restarts its service ignores this.
  virtual void set_enforced(bool /*is_enforced*/) {}
  // If is_forced, the service is killed at once, for example because an exploit reached it.
  // Returns false if the request cannot be made now.
  virtual bool restart_service(bool is_forced = false) = 0;
};

// Keeps the execution filters applied to every process of the service.
class ExecutionFilterInstaller {
 public:
  virtual ~ExecutionFilterInstaller() = default;

  // Replaces the execution filters of the running service and of its later runs. If the service
  // outlives the agent, they stay in force while the agent is away.
  virtual void set_execution_filters(const ExecutionFilterSet& filters) = 0;
  // Adds or replaces one filter of the latest set.
  virtual void add_execution_filter(const BugId& bug_id, const ExecutionFilter& filter) = 0;
  // Answers on_exec_query. An unknown query_id is ignored.
  virtual void send_exec_decision(const ExecDecision& decision) = 0;
  // Null until the service cannot run without those filters. Then: the exceptions, with reasons.
  // The agent opens the gate for a new start only while this is not null.
  [[nodiscard]] virtual const std::map<BugId, std::string>* get_filter_failures() const = 0;
  // The process that applies the filters, or 0 if it raises its priority itself.
  [[nodiscard]] virtual int get_installer_process_id() const { return 0; }
};

struct LiveService {
  std::shared_ptr<ServiceObserver> observer;
  std::shared_ptr<ExecutionFilterInstaller> filters;
  std::shared_ptr<ServiceController> controller;
};

}  // namespace tocsin
