#include "execution_filter/linux/replay_handler.h"

#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {

// Most workers of a pre-forking service never leave their syscall, and then need no patch.
bool ExecutionFilterHandler::can_defer_update(int task_id) {
  if (is_thread_of_process(task_id, threaded_process_id_)) return false;
  if (read_status_number(task_id, "Threads") == 1) return true;
  threaded_process_id_ = read_status_number(task_id, "Tgid");
  return false;
}

StopAction ExecutionFilterHandler::handle_event(const TaskEvent& event) {
  is_thawing_ &= event.kind == TaskEventKind::Interrupted;
  const bool is_syscall_start =
      event.kind == TaskEventKind::Syscall &&
      is_syscall_entry(read_registers(event.task_id).value_or(Registers{}));
  if (is_syscall_start || (is_thawing_ && can_defer_update(event.task_id))) {
    resume_task(event.task_id, ResumeMode::StopAtSyscall);
    return StopAction::Handled;
  }
  const EnforcerResponse response = enforcer_->handle_event(event);
  if (response.hit) {
    hit_ = response.hit;
    return StopAction::Finish;
  }
  // After StopAction::Default the task would stop at every syscall.
  if (!response.is_consumed && event.kind != TaskEventKind::Interrupted &&
      event.kind != TaskEventKind::Syscall) {
    return StopAction::Default;
  }
  resume_task(event.task_id);
  return StopAction::Handled;
}

}  // namespace tocsin
