#pragma once

#include "platform/linux/process/ptrace.h"
#include "sandbox/replay_outcome.h"

namespace tocsin {

class Sandbox;

// Observes the effects of one class during one replay, and plants that replay's canary.
class EffectProbe {
 public:
  virtual ~EffectProbe() = default;

  // Called once, while every task is frozen and before any input. `sandbox` outlives the replay.
  virtual void start_replay(Sandbox& sandbox) = 0;
  // Receives each event of the service's tasks while the task is stopped, before the checkpoint and
  // the violation monitor do. Returns true to end the replay.
  [[nodiscard]] virtual bool observe_event(const TaskEvent& /*event*/) { return false; }
  // While it is true, each task that resumes also stops at the entry and exit of system calls.
  [[nodiscard]] virtual bool needs_system_call_stops() const { return false; }
  // Appends to outcome.effects, and sets outcome.canary_effect if the canary was reached.
  virtual void finish_replay(ReplayOutcome& outcome) = 0;
};

}  // namespace tocsin
