#pragma once

#include <variant>

#include "execution_filter/execution_filter.h"
#include "platform/linux/io/open_file.h"
#include "platform/shared_flag.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "supervisor/events.h"
#include "supervisor/settings.h"

// The messages of protocol.proto as C++ values. Sending never blocks, and receiving does.
namespace tocsin {

struct SupervisorRefusal {
  std::string reason;
};
struct RestartRequest {
  bool is_forced = false;
};
// Replaces the execution filters, also for later runs of the service.
struct FilterUpdate {
  std::uint64_t update_id = 0;
  ExecutionFilterSet filters;
  bool keeps_other_filters = false;  // Those of the bugs that `filters` lacks.
};
// Has no effect, except that its sender sees whether the receiver reads.
struct Heartbeat {};
using AgentRequest = std::variant<SupervisorSettings, SupervisorRefusal, RestartRequest,
                                  FilterUpdate, ExecDecision, Heartbeat>;

struct ServiceStop {
  std::string reason;
  bool is_partial = false;  // The server runs, and has closed only some of its listeners.
};
// The service runs no further instruction without the update's filters, except the failed ones.
struct FilterReport {
  std::uint64_t update_id = 0;
  std::map<BugId, std::string> failures;
};
using ServiceEvent = std::variant<RunningService, ServiceCrash, ServiceExec, ServiceStop,
                                  FilterReport, ExecutionFilterHit, ExecQuery, Effect>;

[[nodiscard]] inline bool is_state_event(const ServiceEvent& event) {
  return std::holds_alternative<RunningService>(event) ||
         std::holds_alternative<ServiceStop>(event);
}

[[nodiscard]] Result<> send_agent_request(int socket, const AgentRequest& request);
[[nodiscard]] Result<AgentRequest> receive_agent_request(int socket);

[[nodiscard]] Result<> send_service_event(int socket, const ServiceEvent& event);
[[nodiscard]] Result<ServiceEvent> receive_service_event(int socket);
// No I/O.
[[nodiscard]] Result<ServiceEvent> decode_service_event(DescriptorMessage received);

}  // namespace tocsin
