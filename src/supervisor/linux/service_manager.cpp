#include "supervisor/linux/service_manager.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

namespace tocsin {

bool is_started_by_service_manager() { return std::getenv("INVOCATION_ID") != nullptr; }

std::vector<std::string> readdress_variables(std::vector<std::string> environment,
                                             int supervisor_id) {
  for (const char* name : {"WATCHDOG_PID", "SYSTEMD_EXEC_PID", "LISTEN_PID"}) {
    std::ranges::replace(environment, fmt::format("{}={}", name, supervisor_id),
                         fmt::format("{}={}", name, getpid()));
  }
  return environment;
}

void print_diagnostic(const std::string& line) { std::fputs((line + "\n").c_str(), stderr); }

}  // namespace tocsin
