#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace tocsin {

// What systemd would run for a service unit now; see systemd.service(5) and systemd.exec(5).
struct UnitCommand {
  std::string program;
  std::vector<std::string> arguments;    // From argv[0], with the variables substituted.
  std::vector<std::string> environment;  // Of Environment= and EnvironmentFile=.
  std::string working_directory;
};

// Asks the system's service manager for the last ExecStart=. Needs root.
[[nodiscard]] Result<UnitCommand> read_unit_command(const std::string& unit);

// No I/O. Returns the NAME=VALUE assignments of an EnvironmentFile=.
[[nodiscard]] std::vector<std::string> parse_environment_file(std::string_view text);
// No I/O. "${NAME}" stays within its argument, and an argument "$NAME" is split into words.
[[nodiscard]] std::vector<std::string> substitute_variables(
    const std::vector<std::string>& arguments, const std::vector<std::string>& environment);

}  // namespace tocsin
