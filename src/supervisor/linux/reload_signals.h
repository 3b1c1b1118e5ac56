#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <set>

#include "common/time.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

// False for signals that stop, continue or crash a process, or report on its children and pipes.
[[nodiscard]] bool can_request_reload(int signal_number);
// At a signal-delivery stop: the sender's ID in the task's PID namespace, where 0 stands for any
// process outside it. Null if the kernel raised the signal.
[[nodiscard]] std::optional<int> read_signal_sender(int task_id);

// Holds back one reload signal, so that the service first consumes the input which the guard has
// forwarded under the filters of the old build. Later signals for that process follow it in order.
class ReloadDelay {
 public:
  static constexpr Duration kDrainTime = std::chrono::milliseconds(50);

  // Both return true if the signal must be suppressed now. It is then sent again by
  // send_due_signal.
  [[nodiscard]] bool defer_signal(int process_id, int signal_number);
  [[nodiscard]] bool defer_later_signal(int task_id, int signal_number);
  // Call it at each delivery. True if send_due_signal has sent that signal.
  [[nodiscard]] bool take_resent_signal(int task_id, int signal_number);
  void send_due_signal();
  [[nodiscard]] Duration get_poll_timeout() const;

 private:
  int process_id_ = 0;
  std::deque<int> deferred_signals_;
  TimePoint send_time_;           // Of the first of them.
  std::set<int> resent_signals_;  // Until their delivery.
};

}  // namespace tocsin
