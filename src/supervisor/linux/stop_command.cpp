#include "supervisor/linux/stop_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "common/text.h"
#include "platform/files.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"
#include "supervisor/linux/unit_control_group.h"

namespace tocsin {
namespace {

// Only ExecStop= and ExecStopPost= get it; see systemd.exec(5).
bool is_stop_variable(const std::string& entry) { return entry.starts_with("SERVICE_RESULT="); }

// With KillMode=process, an earlier stop may have left a process in the unit.
bool is_own_invocation_variable(const std::string& entry) {
  const char* const invocation_id = std::getenv("INVOCATION_ID");
  return invocation_id != nullptr && entry == fmt::format("INVOCATION_ID={}", invocation_id);
}

bool is_stop_environment(const std::vector<std::string>& environment) {
  return std::ranges::any_of(environment, is_stop_variable) &&
         std::ranges::any_of(environment, is_own_invocation_variable);
}

// `su --login` starts another session with another environment, so the ancestors' sessions count.
bool is_stop_command_process(int process_id, const std::vector<int>& unit_process_ids) {
  constexpr int kMaxSessionDepth = 4;
  for (int depth = 0; depth < kMaxSessionDepth && process_id > 0; ++depth) {
    const int leader_id = getsid(process_id);
    if (leader_id == getsid(0) || std::ranges::count(unit_process_ids, leader_id) == 0 ||
        !is_untraced_process(leader_id))
      return false;
    if (is_stop_environment(read_task_strings(leader_id, "environ"))) return true;
    process_id = read_status_number(leader_id, "PPid");
  }
  return false;
}

}  // namespace

StopCommandState read_stop_command_state() {
  StopCommandState state = StopCommandState::Absent;
  for (const int process_id : list_unit_processes()) {
    if (getsid(process_id) != process_id || process_id == getsid(0) || is_unreaped_task(process_id))
      continue;
    const std::vector<std::string> environment = read_task_strings(process_id, "environ");
    if (is_stop_environment(environment)) return StopCommandState::Running;
    if (environment.empty()) state = StopCommandState::Possible;
  }
  return state;
}

std::vector<std::uint32_t> list_stop_command_sockets(const std::set<int>& traced_ids) {
  constexpr std::string_view kSocketPrefix = "socket:[";
  std::vector<std::uint32_t> inodes;
  const std::vector<int> process_ids = list_unit_processes();
  for (const int process_id : process_ids) {
    if (traced_ids.contains(process_id) || !is_stop_command_process(process_id, process_ids))
      continue;
    for (const int descriptor : list_task_descriptors(process_id)) {
      const std::string target = read_task_link(process_id, fmt::format("fd/{}", descriptor));
      if (target.starts_with(kSocketPrefix))
        inodes.push_back(
            static_cast<std::uint32_t>(std::strtoul(&target[kSocketPrefix.size()], nullptr, 10)));
    }
  }
  return inodes;
}

}  // namespace tocsin
