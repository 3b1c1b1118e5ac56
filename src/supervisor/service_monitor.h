#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "execution_filter/execution_filter.h"
#include "platform/files.h"
#include "supervisor/events.h"
#include "supervisor/settings.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio's name.
}

namespace tocsin {

// Where the agent and `tocsin exec` meet unless both are told otherwise.
inline constexpr std::string_view kDefaultSupervisorSocketDirectory = "/run/tocsin/services";

// Runs and observes one live service for the agent; on Linux through a tocsin-supervisor. Not
// thread-safe. Handlers run from the event loop only and never after destruction; any may be empty.
class ServiceMonitor {
 public:
  struct Handlers {
    // The service listens: after each start, after a reconnection, and again whenever its build
    // changes while it runs (dlopen, execve, or new configuration after a signal). Compare
    // build_id.
    std::function<void(const RunningService&)> on_ready;
    std::function<void(const ServiceCrash&)> on_crash;
    std::function<void(const ServiceExec&)> on_exec;
    // The service ended or failed to start, or its supervisor was lost. It restarts by itself.
    std::function<void(const std::string& reason)> on_stopped;
    // An execution filter has acted. A process that it ends is not reported through on_crash.
    std::function<void(const ExecutionFilterHit&)> on_filter_hit;
    // The result of get_filter_failures may have changed.
    std::function<void()> on_filter_report;
    // The server has closed its first listener, and still has another one.
    std::function<void(const std::string& reason)> on_partial_stop;
  };

  // With settings.command: spawns the supervisor, and again if it dies. Destruction of the client,
  // or death of the agent, stops the service: SIGTERM, and SIGKILL after stop_timeout.
  // Otherwise: accepts an authenticated `tocsin exec` on socket_directory/NAME.sock, and the
  // service outlives the client. The service's user needs search permission on socket_directory.
  [[nodiscard]] static Result<std::unique_ptr<ServiceMonitor>> create(asio::io_context& io_context,
                                                                      SupervisorSettings settings,
                                                                      const Path& socket_directory,
                                                                      Handlers handlers);
  virtual ~ServiceMonitor() = default;

  // Reads the seed data again too. The service runs on; on_ready follows if either may have
  // changed.
  virtual void update_replica_settings(const ReplicaSettings& settings) = 0;
  // Applies to stops that begin later. The service runs on.
  virtual void set_stop_timeout(Duration timeout) = 0;
  // If is_forced, the service is killed at once, for example because an exploit reached it.
  // Returns false if no supervisor is connected, or its unit has stopped.
  virtual bool restart_service(bool is_forced) = 0;
  void restart_service() { restart_service(/*is_forced=*/false); }

  // Replaces the execution filters of the running service and of its later runs. Under
  // `tocsin exec` they stay in force while the agent is away.
  virtual void set_execution_filters(const ExecutionFilterSet& filters) = 0;
  // Adds or replaces one filter of the latest set.
  virtual void add_execution_filter(const BugId& bug_id, const ExecutionFilter& filter) = 0;
  // Null until the service cannot run without those filters. Then: the exceptions, with reasons.
  [[nodiscard]] virtual const std::map<BugId, std::string>* get_filter_failures() const = 0;
};

[[nodiscard]] inline Path get_supervisor_socket_path(const Path& socket_directory,
                                                     const std::string& service_name) {
  return socket_directory / (service_name + ".sock");
}

// Linux only. Implements `tocsin exec`: replaces this process by a supervisor that runs `command`.
// Returns only on failure.
[[nodiscard]] Error exec_supervisor(const Path& socket_directory, const std::string& service_name,
                                    const std::vector<std::string>& command);

}  // namespace tocsin
