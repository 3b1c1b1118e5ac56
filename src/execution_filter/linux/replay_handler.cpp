#include "execution_filter/linux/replay_handler.h"

#include <algorithm>

namespace tocsin {

// Most workers of a pre-forking service never leave their syscall, and then need no patch.
bool ExecutionFilterHandler::can_defer_update(int task_id) const {
  const auto& tasks = tasks_.get_tasks();
  const auto is_sibling = [&](const auto& entry) {
    return entry.first != task_id && entry.second.process_id == task_id;
  };
  return tasks.size() > 1 && tasks.at(task_id).process_id == task_id &&
         std::ranges::none_of(tasks, is_sibling);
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
  resume_task(event.task_id, resume_mode_);
  return StopAction::Handled;
}

}  // namespace tocsin
