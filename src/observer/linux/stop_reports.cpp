#include "observer/linux/stop_reports.h"

#include <sys/syscall.h>
#include <sys/wait.h>

#include "common/text.h"
#include "observer/linux/exec_breakpoints.h"
#include "platform/files.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/threads.h"

namespace tocsin {
namespace {

// Returns the child's ID in the task's PID namespace, or 0.
int read_stopped_child(int task_id, const Registers& registers) {
  const auto result = static_cast<std::int64_t>(registers.rax);
  if (registers.orig_rax == SYS_wait4 && result > 0 &&
      read_task_value<int>(task_id, registers.rsi) == W_STOPCODE(SIGSTOP))
    return static_cast<int>(result);
  if (registers.orig_rax != SYS_waitid || result != 0) return 0;
  const auto info = read_task_value<siginfo_t>(task_id, registers.rdx).value_or(siginfo_t{});
  return info.si_code == CLD_STOPPED && info.si_status == SIGSTOP ? info.si_pid : 0;
}

// From the caller's PID namespace inwards.
std::vector<std::string> list_namespace_ids(int task_id) {
  return split_words(read_status_field(task_id, "NSpid"), "\t");
}

// Returns 0 if the task's process has no such child.
int translate_child_id(int task_id, int inner_id) {
  const std::size_t level_count = list_namespace_ids(task_id).size();
  if (level_count <= 1) return inner_id;
  for (const int thread_id : list_threads(task_id)) {
    const auto children = read_file(fmt::format("/proc/{0}/task/{0}/children", thread_id));
    for (const std::string& child : split_words(children.value_or(""), " ")) {
      const std::vector<std::string> ids = list_namespace_ids(std::stoi(child));
      if (ids.size() >= level_count && ids[level_count - 1] == std::to_string(inner_id))
        return std::stoi(child);
    }
  }
  return 0;
}

}  // namespace

void discard_stop_report(int task_id, const std::function<bool(int child_id)>& is_hold) {
  const std::optional<Registers> registers = read_registers(task_id);
  const int inner_id = registers ? read_stopped_child(task_id, *registers) : 0;
  if (registers && inner_id != 0 && is_hold(translate_child_id(task_id, inner_id)))
    enter_call(task_id, *registers, registers->orig_rax, registers->rip);
}

}  // namespace tocsin
