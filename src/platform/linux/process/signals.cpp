#include "platform/signals.h"

namespace tocsin {

const int kReloadSignal = SIGHUP;

void ignore_write_signals() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

}  // namespace tocsin
