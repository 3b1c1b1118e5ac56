#pragma once

#include <map>

#include "effects/linux/path_resolution.h"
#include "sandbox/linux/replay/effect_probe.h"

namespace tocsin {

// A replica lacks the directories that only a request uses, or has them read-only. An exploit that
// first stores an upload would end there. So this lets each write of one replay succeed: it creates
// absent directories, and redirects what lies outside scratch space to kShadowDirectory.
class AssumedDirectories final : public EffectProbe {
 public:
  // It costs two stops for each system call, so only input with a parent reference or a library
  // gets it.
  [[nodiscard]] static bool is_needed(const Session& messages);

  // `messages` must outlive this object.
  explicit AssumedDirectories(const Session& messages) : messages_(messages) {}

  void start_replay(Sandbox& sandbox) override { sandbox_ = &sandbox; }
  [[nodiscard]] bool observe_event(const TaskEvent& event) override;
  [[nodiscard]] bool needs_system_call_stops() const override { return true; }
  void finish_replay(ReplayOutcome& /*outcome*/) override {}

 private:
  void redirect_call(int task_id, const Registers& original, bool is_seccomp_stop);
  // Both return the path that the call must use, or an empty string.
  [[nodiscard]] std::string prepare_write(int task_id, const Registers& registers);
  [[nodiscard]] std::string find_written_file(int task_id, const Registers& registers,
                                              int directory_index, int path_index) const;

  const Session& messages_;
  Sandbox* sandbox_ = nullptr;
  bool has_written_ = false;
  std::map<int, Registers> registers_by_task_;  // Before a redirection, until its call returns.
};

}  // namespace tocsin
