#pragma once

#include <array>
#include <csignal>
#include <map>
#include <set>

#include "execution_filter/linux/patching/service_confinement.h"

namespace tocsin {

// What checks raise in a correct run: requests, arrivals inside a window, and abandoned checks.
inline constexpr std::array kCheckSignals = {SIGTRAP, SIGILL, SIGSEGV};

// If an instruction raises a signal that is blocked or ignored, the kernel unblocks it and resets
// its handler before the tracer sees it. This records the handlers of kCheckSignals from the
// Seccomp stops of rt_sigaction, and restores the handler and the mask.
//
// The kernel keeps no record of the mask. A reset that no other thread can have caused proves that
// the signal was blocked. Where a reset proves nothing, the signal counts as blocked if all other
// fault signals are, as after sigfillset.
class SignalStateRestorer {
 public:
  // `confinement` must outlive this object.
  explicit SignalStateRestorer(const ServiceConfinement& confinement) : confinement_(confinement) {}

  // Call it for every event since the process's start, or since read_actions.
  void observe_event(const TaskEvent& event);

  // Both inject calls, whose arguments they put into the runtime at runtime_address.
  // The task is in an Interrupted stop.
  void read_actions(int task_id, int process_id, std::uint64_t runtime_address);
  // Replaces observe_event at the Signal stop of a signal that a check has raised.
  void restore_state(const TaskEvent& event, int process_id, std::uint64_t runtime_address);

 private:
  struct SignalAction {  // The layout of rt_sigaction.
    std::uint64_t handler, flags, restorer, mask;
  };

  void record_action(int task_id);
  void inherit_actions(int parent_task_id, int child_id);
  void observe_delivery(int process_id, int signal_number);
  [[nodiscard]] SignalAction* find_action(int process_id, int signal_number);  // Null for SIG_DFL.
  bool inject_sigaction(int task_id, int signal_number, std::uint64_t new_address,
                        std::uint64_t old_address) const;

  const ServiceConfinement& confinement_;
  // The threads that were about to report a signal when its handler was restored.
  std::set<int> concurrent_task_ids_;
  std::map<int, std::map<int, SignalAction>> actions_;  // By process ID and signal number.
};

}  // namespace tocsin
