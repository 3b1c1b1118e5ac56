#pragma once

#include <cstddef>
#include <optional>

#include "common/time.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

// False for signals that stop, continue or crash a process, or report on its children and pipes.
[[nodiscard]] bool can_request_reload(int signal_number);
// At a signal-delivery stop: the sender's ID in the task's PID namespace, where 0 stands for any
// process outside it. Null if the kernel raised the signal.
[[nodiscard]] std::optional<int> read_signal_sender(int task_id);

// Holds back one reload signal, so that the service first consumes the input which the guard has
// forwarded under the filters of the old build.
class ReloadDelay {
 public:
  static constexpr Duration kDrainTime = std::chrono::milliseconds(50);

  // Returns true if the signal must be suppressed now. It is then sent again by send_due_signal.
  [[nodiscard]] bool defer_signal(int process_id, int signal_number);
  void send_due_signal();
  [[nodiscard]] Duration get_poll_timeout() const;

 private:
  int process_id_ = 0;
  int signal_number_ = 0;
  std::optional<TimePoint> send_time_;
  bool is_sent_ = false;  // And not delivered yet.
};

}  // namespace tocsin
