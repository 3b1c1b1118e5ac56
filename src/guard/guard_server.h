#pragma once

#include <set>

#include "guard/control/agent_channel.h"
#include "guard/service_table.h"
#include "platform/event_loop.h"
#include "platform/local_peer.h"

namespace tocsin {

// The guard process: carries out the commands of one agent at a time.
class GuardServer {
 public:
  explicit GuardServer(OomScore oom_score);

  // Serves until the agent closes its channel.
  [[nodiscard]] Result<> run_as_child(FileDescriptor channel);

  // Serves one agent after another, and keeps client connections between them. Without an agent
  // the last filters apply and the last lease runs out.
  [[nodiscard]] Result<> run_detached(FileDescriptor agent_listener,
                                      LocalPeerInspector peer_inspector);

 private:
  void accept_agent();
  void handle_agent_close();
  void handle_command(const guard_wire::Command& command);
  [[nodiscard]] Result<> execute_command(const guard_wire::Command& command,
                                         guard_wire::Response& response);
  [[nodiscard]] Result<> configure_services(const guard_wire::Configuration& message);
  void set_lease_deadline(TimePoint deadline);

  EventLoop loop_;
  AgentChannel agent_;
  EventLoop::Watch agent_listener_;
  EventLoop::Timer accept_retry_timer_;
  ServiceTable services_;
  TimePoint lease_deadline_;
  std::set<std::string> closed_services_;  // The lease does not apply to them.
  RateLimiter diagnostic_limiter_{1};
  bool is_configured_ = false;                        // By the present agent.
  std::optional<LocalPeerInspector> peer_inspector_;  // If detached.
  bool is_new_agent_ = false;                         // It has sent no command yet.
};

}  // namespace tocsin
