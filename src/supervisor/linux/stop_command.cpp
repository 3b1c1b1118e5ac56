#include "supervisor/linux/stop_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "common/text.h"
#include "platform/files.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {
namespace {

std::vector<int> list_unit_processes() {
  std::vector<int> process_ids;
  for (const std::string& line : split_words(read_file("/proc/self/cgroup").value_or(""), "\n")) {
    if (!line.starts_with("0::")) continue;
    // With Delegate=, the unit's commands run in a subgroup.
    for (const char* subgroup : {"", "/.control"}) {
      const Path path = fmt::format("/sys/fs/cgroup{}{}/cgroup.procs", line.substr(3), subgroup);
      for (const std::string& number : split_words(read_file(path).value_or(""), "\n"))
        process_ids.push_back(std::atoi(number.c_str()));
    }
  }
  return process_ids;
}

// Only ExecStop= and ExecStopPost= get it; see systemd.exec(5).
bool is_stop_variable(const std::string& entry) { return entry.starts_with("SERVICE_RESULT="); }

// With KillMode=process, an earlier stop may have left a process in the unit.
bool is_own_invocation_variable(const std::string& entry) {
  const char* const invocation_id = std::getenv("INVOCATION_ID");
  return invocation_id != nullptr && entry == fmt::format("INVOCATION_ID={}", invocation_id);
}

}  // namespace

StopCommandState read_stop_command_state() {
  StopCommandState state = StopCommandState::Absent;
  for (const int process_id : list_unit_processes()) {
    if (getsid(process_id) != process_id || process_id == getsid(0) || is_unreaped_task(process_id))
      continue;
    const std::vector<std::string> environment = read_task_strings(process_id, "environ");
    if (std::ranges::any_of(environment, is_stop_variable) &&
        std::ranges::any_of(environment, is_own_invocation_variable)) {
      return StopCommandState::Running;
    }
    if (environment.empty()) state = StopCommandState::Possible;
  }
  return state;
}

}  // namespace tocsin
