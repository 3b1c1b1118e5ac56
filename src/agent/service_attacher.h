#pragma once

#include <functional>
#include <memory>

#include "config/config.h"
#include "guard/control/guard_client.h"
#include "supervisor/live_service.h"

namespace tocsin {

// Attaches the agent's services through the loader. Not thread-safe. Handlers run from the
// event loop, and never after destruction.
class ServiceAttacher {
 public:
  using CompletionHandler = std::function<void(const Result<>&)>;

  [[nodiscard]] static std::unique_ptr<ServiceAttacher> create(asio::io_context& io_context,
                                                               GuardClient& guard,
                                                               const Config& config);
  virtual ~ServiceAttacher() = default;

  // Reports why one of the services could not be attached, and changes nothing. For an empty list
  // the handler runs at once.
  virtual void check_services(std::vector<ServiceConfig> services, CompletionHandler handler) = 0;
  // Detaches this agent's units and cgroups that `config` lacks, once the loader answers.
  virtual void detach_removed_services(const Config& config) = 0;
  // `settings` are those of `config`, completed by the agent. The guard has the service already. A
  // unit or cgroup stays attached, with its filters and its gate, after the result is destroyed.
  [[nodiscard]] virtual Result<LiveService> attach_service(const ServiceConfig& config,
                                                           SupervisorSettings settings,
                                                           LiveServiceHandlers handlers) = 0;
};

}  // namespace tocsin
