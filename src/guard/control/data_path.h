#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "guard/control/guard_reports.h"
#include "guard/inspection/observed_session.h"
#include "guard/screening/screening_verdict.h"
#include "platform/shared_flag.h"

// The four jobs of a data path, as the agent uses them. They are the same for a proxied and for an
// attached service. Calls take effect in the order in which they are made, across all four.
// Handlers run from the event loop, never inside the call that supplied them.
namespace tocsin {

// The recent input of each service, for the detector.
class SessionCapture {
 public:
  virtual ~SessionCapture() = default;

  // The sessions most likely to have caused an event just now come first. None on failure.
  virtual void get_recent_sessions(const std::string& service,
                                   std::function<void(std::vector<ObservedSession>)> handler) = 0;
  // The same for the first few, in a small part of the time. See select_suspects.
  virtual void get_suspect_sessions(const std::string& service, const std::vector<Bytes>& hints,
                                    std::function<void(std::vector<ObservedSession>)> handler) = 0;
};

// Decides when client input may reach a service.
class InputGate {
 public:
  virtual ~InputGate() = default;

  // No input reaches a service before its first back end is set, so add its filters first. With
  // std::nullopt (the service is down) new clients wait. Once build_flag is cleared, all input
  // waits for the next back end.
  virtual void set_backend(const std::string& service, const std::optional<Endpoint>& backend,
                           const std::shared_ptr<const SharedFlag>& build_flag = nullptr,
                           const std::vector<BackendRoute>& routes = {}) = 0;
  // For all services. A deadline in the past closes the gates.
  virtual void set_lease_deadline(TimePoint deadline,
                                  const std::vector<std::string>& closed_services = {}) = 0;
  // Serves without a lease until the deadline.
  virtual void set_gate_override(const std::string& service, TimePoint deadline) = 0;
};

// The filters that are evaluated on client input.
class InputFilterTable {
 public:
  using CompletionHandler = std::function<void(const Result<>&)>;

  virtual ~InputFilterTable() = default;

  // Replaces the filter with the same bug_id. It is enforced when the handler reports success.
  virtual void add_filter(const std::string& service, const BugId& bug_id, Bytes encoded_filter,
                          CompletionHandler handler = {}) = 0;
  virtual void remove_filter(const std::string& service, const BugId& bug_id,
                             CompletionHandler handler = {}) = 0;
  // Lists the bugs for which input was blocked.
  virtual void get_filter_hits(const std::string& service,
                               std::function<void(Result<std::vector<FilterHits>>)> handler) = 0;
};

// Controls which input first runs in a replica.
class ScreeningControl {
 public:
  using VerdictSender = std::function<void(const ScreeningVerdict&)>;

  virtual ~ScreeningControl() = default;

  // Call it when the build or the replicas' checks change. The screeners are replaced, and held
  // input is screened again.
  virtual void discard_verdicts(const std::string& service) = 0;
  // Adding or removing a bug's filter revokes is_covered and is_checked until the next call.
  virtual void set_screening_policy(const std::string& service,
                                    const ScreeningCoverage& policy) = 0;
};

}  // namespace tocsin
