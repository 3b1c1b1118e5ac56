#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "observer/linux/process_scan.h"
#include "platform/linux/confinement/namespaces.h"

namespace tocsin {

inline constexpr const char* kDefaultUnitPath =
    "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

// What systemd would run for a service unit now; see systemd.service(5) and systemd.exec(5).
struct UnitCommand {
  std::string program;
  std::vector<std::string> arguments;    // From argv[0], with the variables substituted.
  std::vector<std::string> environment;  // Of Environment= and EnvironmentFile=.
  std::string working_directory;
};

// Asks the system's service manager for the last ExecStart=. Needs root.
[[nodiscard]] Result<UnitCommand> read_unit_command(const std::string& unit);

// How a socket unit runs its service, or with Accept=yes the instances of a template.
struct ActivatedUnit {
  UnitCommand command;
  UserIdentity identity;
  bool uses_standard_input = false;  // As under inetd. Otherwise the socket is descriptor 3.
  std::vector<ListeningSocket> sockets{};
};

// Fails unless the socket unit is active. Needs root.
[[nodiscard]] Result<ActivatedUnit> read_activated_unit(const std::string& name);

// No I/O. Returns the NAME=VALUE assignments of an EnvironmentFile=.
[[nodiscard]] std::vector<std::string> parse_environment_file(std::string_view text);
// No I/O. "${NAME}" stays within its argument, and an argument "$NAME" is split into words.
[[nodiscard]] std::vector<std::string> substitute_variables(
    const std::vector<std::string>& arguments, const std::vector<std::string>& environment);

}  // namespace tocsin
