#pragma once

#include <memory>

#include "supervisor/live_service.h"
#include "supervisor/settings.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio's name.
}

namespace tocsin {

// Runs one live service for the agent, and restarts it when it ends; on Linux through a
// tocsin-supervisor.
class ServiceMonitor : public ServiceObserver,
                       public ServiceController,
                       public ExecutionFilterInstaller {
 public:
  using Handlers = LiveServiceHandlers;

  // Spawns the supervisor, and again if it dies. Destruction of the monitor, or death of the agent,
  // stops the service: SIGTERM, and SIGKILL after stop_timeout.
  [[nodiscard]] static Result<std::unique_ptr<ServiceMonitor>> create(asio::io_context& io_context,
                                                                      SupervisorSettings settings,
                                                                      Handlers handlers);
};

}  // namespace tocsin
