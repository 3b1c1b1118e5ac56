#pragma once

#include <array>
#include <csignal>
#include <map>

#include "execution_filter/linux/patching/service_confinement.h"

namespace tocsin {

// What checks raise in a correct run: requests, arrivals inside a window, and abandoned checks.
inline constexpr std::array kCheckSignals = {SIGTRAP, SIGILL, SIGSEGV};

// If an instruction raises a signal that is blocked or ignored, the kernel unblocks it and resets
// its handler before the tracer sees it. This records the handlers of kCheckSignals from the
// Seccomp stops of rt_sigaction, and restores them.
class SignalHandlerKeeper {
 public:
  // Call it for every event since the service's start.
  void observe_event(const TaskEvent& event);
  // Call it instead at the Signal stop of a signal that a check has raised.
  void restore_handler(const TaskEvent& event, int process_id,
                       const ServiceConfinement& confinement);

 private:
  struct SignalAction {  // The layout of rt_sigaction.
    std::uint64_t handler, flags, restorer, mask;
  };

  void record_action(int task_id);
  void inherit_actions(int parent_task_id, int child_id);
  void observe_delivery(int process_id, int signal_number);
  [[nodiscard]] SignalAction* find_action(int process_id, int signal_number);  // Null for SIG_DFL.

  std::map<int, std::map<int, SignalAction>> actions_;  // By process ID and signal number.
};

}  // namespace tocsin
