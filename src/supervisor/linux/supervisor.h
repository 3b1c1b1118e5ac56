#pragma once

#include <string>
#include <vector>

#include "supervisor/linux/agent_link.h"

namespace tocsin {

// Runs a service once the agent has sent its settings, and returns the process's exit status.
// - Without exec_command the settings hold the command. The service restarts whenever it ends.
//   Losing the link stops it, with SIGTERM first.
// - With exec_command the supervisor stands in for the service: it forwards signals, restarts the
//   service after a crash, and otherwise ends as the service did, by its status or its signal.
[[nodiscard]] Result<int> run_supervisor(AgentLink link, std::vector<std::string> exec_command);

}  // namespace tocsin
