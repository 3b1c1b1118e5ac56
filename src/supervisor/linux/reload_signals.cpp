#include "supervisor/linux/reload_signals.h"

#include <sys/ptrace.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "platform/clock.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {

bool can_request_reload(int signal_number) {
  constexpr std::array kOtherSignals = {SIGTERM, SIGCONT, SIGCHLD, SIGPIPE, SIGSEGV, SIGBUS,
                                        SIGILL,  SIGFPE,  SIGABRT, SIGTRAP, SIGSYS};
  return std::ranges::count(kOtherSignals, signal_number) == 0;
}

std::optional<int> read_signal_sender(int task_id) {
  siginfo_t info{};
  if (ptrace(PTRACE_GETSIGINFO, task_id, nullptr, &info) != 0 ||
      (info.si_code != SI_USER && info.si_code != SI_QUEUE)) {
    return std::nullopt;
  }
  return info.si_pid;
}

bool ReloadDelay::defer_signal(int process_id, int signal_number) {
  const bool is_same = process_id == process_id_ && signal_number == signal_number_;
  if (send_time_) return is_same;  // Pending signals merge.
  if (std::exchange(is_sent_, false) && is_same) return false;
  process_id_ = process_id;
  signal_number_ = signal_number;
  send_time_ = get_current_time() + kDrainTime;
  return true;
}

void ReloadDelay::send_due_signal() {
  if (get_poll_timeout() > Duration::zero()) return;
  send_time_.reset();
  is_sent_ = true;
  if (is_unreaped_task(process_id_)) signal_process(process_id_, signal_number_);
}

Duration ReloadDelay::get_poll_timeout() const {
  return send_time_ ? *send_time_ - get_current_time() : Duration::max();
}

}  // namespace tocsin
