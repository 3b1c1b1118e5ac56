#include "supervisor/linux/signal_mask.h"

#include <sys/signalfd.h>

#include <csignal>

namespace tocsin {
namespace {

sigset_t inherited_mask;
sighandler_t inherited_child_action = SIG_DFL;

}  // namespace

FileDescriptor block_all_signals() {
  sigset_t signals;
  sigfillset(&signals);
  // A blocked signal stays pending even if it is ignored. Only SIGCHLD would not be sent at all.
  pthread_sigmask(SIG_BLOCK, &signals, &inherited_mask);
  inherited_child_action = std::signal(SIGCHLD, SIG_DFL);
  return FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
}

void restore_inherited_signals() {
  std::signal(SIGCHLD, inherited_child_action);
  pthread_sigmask(SIG_SETMASK, &inherited_mask, nullptr);
}

}  // namespace tocsin
