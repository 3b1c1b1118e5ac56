#pragma once

#include <map>

#include "sandbox/linux/replay/effect_probe.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// The base of the probes whose effect is a system call at which a replica stops.
class CallProbe : public EffectProbe {
 public:
  static constexpr std::size_t kMaxEffectCount = 4096;

  void start_replay(Sandbox& sandbox) override { sandbox_ = &sandbox; }
  [[nodiscard]] bool observe_event(const TaskEvent& event) override;
  void finish_replay(ReplayOutcome& outcome) override;

 protected:
  // Returns the effect of the call, without its site.
  [[nodiscard]] virtual std::optional<Effect> read_effect(int task_id,
                                                          const Registers& registers) = 0;
  // Called after each event that follows an effect. A result of true ends the replay.
  [[nodiscard]] virtual bool has_reached_canary(const TaskEvent& event,
                                                const Effect& last_effect) const = 0;

 private:
  Sandbox* sandbox_ = nullptr;
  std::vector<Effect> effects_;
  bool has_reached_canary_ = false;
  // By instruction and stack pointer, which saves unwinding the stack for each call of a loop.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::string> sites_;
};

}  // namespace tocsin
