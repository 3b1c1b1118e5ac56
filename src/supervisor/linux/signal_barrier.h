#pragma once

#include <sys/signalfd.h>

// A signal from ExecStop= passes through the proxy and the supervisor, and systemd's SIGTERM does
// not. A last ExecStop= command keeps their order: it sends a request signal along the same path,
// and the supervisor replies once it has forwarded all earlier signals.
namespace tocsin {

// Implements that command. Also returns when $MAINPID has ended.
void wait_for_forwarded_signals();
[[nodiscard]] bool is_barrier_request(const signalfd_siginfo& info);
void send_barrier_reply(int process_id);

}  // namespace tocsin
