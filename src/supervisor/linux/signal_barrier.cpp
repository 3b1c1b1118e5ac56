#include "supervisor/linux/signal_barrier.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "platform/clock.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

// It is ignored by default, in case a later drop-in file has replaced `tocsin exec`.
constexpr int kBarrierSignal = SIGURG;
constexpr int kRequestValue = 0x746f6373;
constexpr Duration kBarrierTimeout = std::chrono::seconds(5);
constexpr timespec kPollInterval{.tv_nsec = 5'000'000};

}  // namespace

void wait_for_forwarded_signals() {
  const char* const text = std::getenv("MAINPID");
  const int main_id = text != nullptr ? std::atoi(text) : 0;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kBarrierSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (main_id <= 0) return;
  // With PermissionsStartOnly=yes this command runs as root, which the supervisor may not signal.
  const auto user_id = read_status_number(main_id, "Uid");
  if (getuid() == 0 && user_id > 0 && setuid(static_cast<uid_t>(user_id)) != 0) return;
  if (sigqueue(main_id, kBarrierSignal, {.sival_int = kRequestValue}) != 0) return;
  const TimePoint deadline = get_current_time() + kBarrierTimeout;
  while (kill(main_id, 0) == 0 && get_current_time() < deadline) {
    if (sigtimedwait(&signals, nullptr, &kPollInterval) > 0) return;
  }
}

bool is_barrier_request(const signalfd_siginfo& info) {
  return info.ssi_signo == kBarrierSignal && info.ssi_code == SI_QUEUE &&
         info.ssi_int == kRequestValue;
}

void send_barrier_reply(int process_id) { signal_process(process_id, kBarrierSignal); }

}  // namespace tocsin
