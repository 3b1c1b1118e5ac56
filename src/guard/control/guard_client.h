#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "guard/control/data_path.h"
#include "guard/guard_settings.h"
#include "platform/files.h"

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
class GuardClient final : public SessionCapture,
                          public InputGate,
                          public InputFilterTable,
                          public ScreeningControl {
 public:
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
  ~GuardClient() override;

  // Replaces the set of services. On an error, such as a port in use, the old set stays. Only a
  // service that is removed, or whose protocol changes, loses its connections.
  void configure(const std::vector<GuardServiceSettings>& services, CompletionHandler handler);

  // For a service with DataPath::Kernel: the result of NetworkHooks::attach_service. Until then,
  // and after the loader has ended, GuardServiceStatus::listen_error is set. For such a service,
  // routes[i] of set_backend is the port with listener_index i.
  void set_kernel_channel(const std::string& service, FileDescriptor channel);

  // For such a service: input waits while the kernel has recorded a later start than start_time,
  // which may be of an unchecked build. has_filters is as in Gate. set_backend sets it too, and
  // a service without any alert can have it earlier.
  void set_checked_start(const std::string& service, TimePoint start_time, bool has_filters);

  void get_status(std::function<void(Result<std::vector<GuardServiceStatus>>)> handler);

  void get_recent_sessions(const std::string& service,
                           std::function<void(std::vector<ObservedSession>)> handler) override;
  void get_suspect_sessions(const std::string& service, const std::vector<Bytes>& hints,
                            std::function<void(std::vector<ObservedSession>)> handler) override;

  void set_backend(const std::string& service, const std::optional<Endpoint>& backend,
                   const std::shared_ptr<const SharedFlag>& build_flag = nullptr,
                   const std::vector<BackendRoute>& routes = {}) override;
  void set_lease_deadline(TimePoint deadline,
                          const std::vector<std::string>& closed_services = {}) override;
  void set_gate_override(const std::string& service, TimePoint deadline) override;
  // For all services together. Without a call, only the bounds of each service apply.
  void set_memory_limit(std::uint64_t limit_bytes);

  void add_filter(const std::string& service, const BugId& bug_id, Bytes encoded_filter,
                  CompletionHandler handler = {}) override;
  void remove_filter(const std::string& service, const BugId& bug_id,
                     CompletionHandler handler = {}) override;
  void get_filter_hits(const std::string& service,
                       std::function<void(Result<std::vector<FilterHits>>)> handler) override;

  void discard_verdicts(const std::string& service) override;
  void set_screening_policy(const std::string& service, const ScreeningCoverage& policy) override;

  // The guard has answered since it was last started or attached to.
  [[nodiscard]] bool is_connected() const;
  // std::nullopt unless a child guard is running.
  [[nodiscard]] std::optional<int> get_guard_pid() const;

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace tocsin
