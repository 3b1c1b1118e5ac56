#pragma once

#include "sandbox/windows/spec/port_plan.h"
#include "supervisor/settings.h"

namespace tocsin {

// The ImagePath of an adopted service: `HOST SOCKET PROTOCOL:PORT:PRIVATE_PORT... --run: ORIGINAL`.
// It holds all that tocsin-service-host needs without an agent, and all that an undo needs.
struct HostCommand {
  std::string host_path;
  std::string socket_path;
  std::vector<PortMapping> ports;  // By listener_index. The host chooses a private_port of 0.
  std::string original_command;    // The service's own ImagePath, unchanged.

  bool operator==(const HostCommand&) const = default;
};

inline constexpr const char* kHostFileName = "tocsin-service-host.exe";

[[nodiscard]] std::string format_host_command(const HostCommand& command);
// Returns std::nullopt for the ImagePath of a service that is not adopted.
[[nodiscard]] std::optional<HostCommand> parse_host_command(const std::string& text);

// What a service's table asks of its host. host_path and original_command stay empty.
[[nodiscard]] HostCommand make_host_command(const SupervisorSettings& settings,
                                            const Path& data_directory);

// The file that CreateProcess runs for `command`, whose first word may lack quotes.
[[nodiscard]] Result<std::string> find_command_program(const std::string& command);

}  // namespace tocsin
