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
  if (deferred_signals_.empty()) {
    if (std::exchange(process_id_, process_id) != process_id) resent_signals_.clear();
    send_time_ = get_current_time() + kDrainTime;
  }
  if (process_id != process_id_) return false;
  // Pending signals merge.
  if (std::ranges::count(deferred_signals_, signal_number) == 0)
    deferred_signals_.push_back(signal_number);
  return true;
}

bool ReloadDelay::defer_later_signal(int task_id, int signal_number) {
  return !deferred_signals_.empty() &&
         (signal_number == SIGTERM || can_request_reload(signal_number)) &&
         is_thread_of_process(task_id, process_id_) && read_signal_sender(task_id).has_value() &&
         defer_signal(process_id_, signal_number);
}

bool ReloadDelay::take_resent_signal(int task_id, int signal_number) {
  return resent_signals_.contains(signal_number) && is_thread_of_process(task_id, process_id_) &&
         resent_signals_.erase(signal_number) != 0;
}

// One at a time, because the kernel delivers pending signals in the order of their numbers.
void ReloadDelay::send_due_signal() {
  if (get_poll_timeout() > Duration::zero()) return;
  const int signal_number = deferred_signals_.front();
  deferred_signals_.pop_front();
  send_time_ = get_current_time() + kDrainTime;
  resent_signals_.insert(signal_number);
  if (is_unreaped_task(process_id_)) signal_process(process_id_, signal_number);
}

Duration ReloadDelay::get_poll_timeout() const {
  return deferred_signals_.empty() ? Duration::max() : send_time_ - get_current_time();
}

}  // namespace tocsin
