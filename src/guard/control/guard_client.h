#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "guard/control/guard_reports.h"
#include "guard/guard_settings.h"
#include "guard/inspection/observed_session.h"
#include "guard/screening/screening_verdict.h"
#include "platform/files.h"
#include "platform/shared_flag.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio's name.
}

namespace tocsin {

struct GuardClientOptions {
  // The socket of a detached guard (`tocsin-guard --socket PATH`). Empty: spawn a child guard.
  Path socket_path;
  // The child's command line. Empty selects tocsin-guard beside the running executable.
  std::vector<std::string> guard_command;
  // A guard that answers nothing for this long is replaced, or attached to again.
  Duration response_timeout = std::chrono::seconds(15);
};

// The agent's handle on tocsin-guard. Not thread-safe. Handlers run from the event loop, never
// inside the call that supplied them and never after destruction. Event handlers may be empty.
// Invariants:
// - Calls take effect in the order in which they are made.
// - When the guard dies or its socket closes, it is restarted or attached to again, and receives
//   its configuration and filters before any back end, override or lease. A pending
//   CompletionHandler waits for that; a pending query fails. Counters start anew.
// - Attaching to a detached guard keeps its connections, and discards its filters and its lease.
//
// Start-up: configure, add_filter for each saved filter, set_backend, set_lease_deadline.
class GuardClient {
 public:
  using CompletionHandler = std::function<void(const Result<>&)>;
  using VerdictSender = std::function<void(const ScreeningVerdict&)>;

  struct Handlers {
    // Must lead to exactly one call of send_verdict, at any time; an uncalled send_verdict reports
    // Inconclusive when its last copy is destroyed. At most 4 requests per service are outstanding.
    std::function<void(const std::string& service, ObservedSession, VerdictSender send_verdict)>
        on_screening_request;
    std::function<void(const std::string& service, ObservedSession)> on_shadow_sample;
    // Rate-limited; the counters and get_filter_hits count every block.
    std::function<void(const std::string& service, const BlockEvent&)> on_block;
    // Called once per outage of the guard. Recovery needs no action.
    std::function<void(const Error& reason)> on_guard_lost;
    // Returns the encoding of an added filter for a restarted guard; the client keeps no copy.
    // Required by add_filter.
    std::function<Bytes(const std::string& service, const BugId& bug_id)> load_filter;
    // Returns the guard's end of the channel to a new screener.
    std::function<Result<FileDescriptor>(const std::string& service)> start_screener;
  };

  GuardClient(asio::io_context& io_context, GuardClientOptions options, Handlers handlers);
  GuardClient(const GuardClient&) = delete;
  GuardClient& operator=(const GuardClient&) = delete;
  ~GuardClient();

  // Replaces the set of services. On an error, such as a port in use, the old set stays. Only a
  // service that is removed, or whose protocol changes, loses its connections.
  void configure(const std::vector<GuardServiceSettings>& services, CompletionHandler handler);

  // Nothing is forwarded to a service before its first back end is set, so add its filters first.
  // With std::nullopt (the service is down) new clients wait. Once build_flag is cleared, all input
  // waits for the next back end.
  void set_backend(const std::string& service, const std::optional<Endpoint>& backend,
                   const std::shared_ptr<const SharedFlag>& build_flag = nullptr,
                   const std::vector<BackendRoute>& routes = {});

  // For all services. A deadline in the past closes the gates.
  void set_lease_deadline(TimePoint deadline, const std::vector<std::string>& closed_services = {});
  // Serves without a lease until the deadline.
  void set_gate_override(const std::string& service, TimePoint deadline);

  // Replaces the filter with the same bug_id. It is enforced when the handler reports success.
  void add_filter(const std::string& service, const BugId& bug_id, Bytes encoded_filter,
                  CompletionHandler handler = {});
  void remove_filter(const std::string& service, const BugId& bug_id,
                     CompletionHandler handler = {});

  // Call it when the build or the replicas' checks change. The guard replaces its screeners, and
  // screens held input again.
  void discard_verdicts(const std::string& service);
  // Adding or removing a bug's filter revokes is_covered and is_checked until the next call.
  void set_screening_policy(const std::string& service, const ScreeningPolicy& policy);

  // The sessions most likely to have caused an event just now come first. None on failure.
  void get_recent_sessions(const std::string& service,
                           std::function<void(std::vector<ObservedSession>)> handler);
  void get_status(std::function<void(Result<std::vector<GuardServiceStatus>>)> handler);
  // Lists the bugs for which input was blocked.
  void get_filter_hits(const std::string& service,
                       std::function<void(Result<std::vector<FilterHits>>)> handler);

  // The guard has answered since it was last started or attached to.
  [[nodiscard]] bool is_connected() const;
  // std::nullopt unless a child guard is running.
  [[nodiscard]] std::optional<int> get_guard_pid() const;

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace tocsin
