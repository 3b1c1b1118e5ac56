#pragma once

#include <memory>
#include <string>
#include <vector>

#include "platform/files.h"
#include "supervisor/live_service.h"
#include "supervisor/settings.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming): Asio's name.
}

namespace tocsin {

// Where the agent and `tocsin exec` meet unless both are told otherwise.
inline constexpr std::string_view kDefaultSupervisorSocketDirectory = "/run/tocsin/services";

// Runs one live service for the agent, and restarts it when it ends; on Linux through a
// tocsin-supervisor.
class ServiceMonitor : public ServiceObserver,
                       public ServiceController,
                       public ExecutionFilterInstaller {
 public:
  using Handlers = LiveServiceHandlers;

  // With settings.command: spawns the supervisor, and again if it dies. Destruction of the client,
  // or death of the agent, stops the service: SIGTERM, and SIGKILL after stop_timeout.
  // Otherwise: accepts an authenticated `tocsin exec` on socket_directory/NAME.sock, and the
  // service outlives the client. The service's user needs search permission on socket_directory.
  [[nodiscard]] static Result<std::unique_ptr<ServiceMonitor>> create(asio::io_context& io_context,
                                                                      SupervisorSettings settings,
                                                                      const Path& socket_directory,
                                                                      Handlers handlers);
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
