#include "supervisor/linux/service_manager.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

const int kInitialProcessId = getpid();
const int kInitialParentId = getppid();

}  // namespace

bool is_started_by_service_manager() { return std::getenv("INVOCATION_ID") != nullptr; }

int get_initial_process_id() { return kInitialProcessId; }

// Before version 248, systemd does not set SYSTEMD_EXEC_PID.
bool is_unit_main_process() {
  return is_started_by_service_manager() && !is_below_start_script() &&
         (std::getenv("SYSTEMD_EXEC_PID") != nullptr || kInitialParentId == 1);
}

bool is_below_start_script() {
  const char* const started_id = std::getenv("SYSTEMD_EXEC_PID");
  return started_id != nullptr && std::to_string(kInitialProcessId) != started_id;
}

int find_service_manager_id() {
  const char* const started_id = std::getenv("SYSTEMD_EXEC_PID");
  for (int process_id = getppid(); started_id != nullptr && process_id > 1;) {
    const int parent_id = read_status_number(process_id, "PPid");
    if (std::to_string(process_id) == started_id && parent_id > 0) return parent_id;
    process_id = parent_id;
  }
  return getppid();
}

std::string_view get_unit_kill_mode() {
  const char* const mode = std::getenv("TOCSIN_KILL_MODE");
  return mode != nullptr ? mode : "";
}

std::string get_unit_pid_file() {
  const char* const path = std::getenv("TOCSIN_PID_FILE");
  return path != nullptr ? path : "";
}

bool is_unit_without_main_process() { return std::getenv("TOCSIN_NO_MAIN_PROCESS") != nullptr; }

int get_unit_kill_signal() {
  const char* const text = std::getenv("TOCSIN_KILL_SIGNAL");
  const int signal_number = text != nullptr ? std::atoi(text) : 0;
  return signal_number > 0 && signal_number < NSIG ? signal_number : SIGTERM;
}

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
