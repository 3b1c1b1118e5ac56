#pragma once

#include <variant>

#include "platform/linux/io/open_file.h"
#include "platform/linux/process/shared_flag.h"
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
using AgentRequest = std::variant<SupervisorSettings, SupervisorRefusal, RestartRequest>;

struct ServiceStop {
  std::string reason;
};
using ServiceEvent = std::variant<RunningService, ServiceCrash, ServiceExec, ServiceStop>;

[[nodiscard]] Result<> send_agent_request(int socket, const AgentRequest& request);
[[nodiscard]] Result<AgentRequest> receive_agent_request(int socket);

[[nodiscard]] Result<> send_service_event(int socket, const ServiceEvent& event);
[[nodiscard]] Result<ServiceEvent> receive_service_event(int socket);
// No I/O.
[[nodiscard]] Result<ServiceEvent> decode_service_event(DescriptorMessage received);

}  // namespace tocsin
