#pragma once

#include <string>
#include <vector>

#include "common/endpoint.h"
#include "platform/files.h"

namespace tocsin {

struct ListeningService {
  std::string unit;  // Empty if the cgroup is none of the system manager's units.
  Path cgroup_directory;
  std::string program_name;  // Of the oldest process that listens. Empty if only systemd does.
  std::vector<std::pair<Protocol, Endpoint>> ports;
};

// Finds what listens on TCP or UDP in any network namespace, apart from Tocsin's own processes and
// the commands and replicas that they have started. Needs root, and changes nothing.
[[nodiscard]] Result<std::vector<ListeningService>> find_listening_services();

}  // namespace tocsin
