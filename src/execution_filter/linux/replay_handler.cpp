#include "execution_filter/linux/replay_handler.h"

namespace tocsin {

StopAction ExecutionFilterHandler::handle_event(const TaskEvent& event) {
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
