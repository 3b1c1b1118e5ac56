#pragma once

#include "common/digest.h"
#include "platform/clock.h"
#include "platform/shared_flag.h"

namespace tocsin {

// Tells the guard when its filters may no longer belong to the running build, even if the agent is
// paused or dead. Each reported build comes with a SharedFlag, which the agent passes on.
// Invariant: at most the flag of the latest report is set.
class BuildFlag {
 public:
  BuildFlag() = default;
  BuildFlag(const BuildFlag&) = delete;
  BuildFlag& operator=(const BuildFlag&) = delete;
  // The next supervisor may start another build on the same port.
  ~BuildFlag() {
    if (flag_) flag_->mark_owner_ended();
  }

  void clear() {
    if (flag_) std::exchange(flag_, nullptr)->clear();
  }

  // Like clear, but set_build sets the same flag again for an unchanged build, without the agent.
  void suspend() {
    if (flag_) flag_->clear();
  }

  // Has the guard keep the sessions up to now, if the agent is slow to ask for them.
  void mark_event() {
    if (flag_) flag_->set_event_time(get_current_time());
  }

  [[nodiscard]] bool has_flag() const { return flag_ != nullptr; }
  void clear_if_changed(const BuildId& build_id) {
    if (build_id != build_id_) clear();
  }

  // Keeps the flag if build_id is unchanged. Returns null if no flag can be created.
  [[nodiscard]] std::shared_ptr<const SharedFlag> set_build(const BuildId& build_id) {
    if (std::exchange(build_id_, build_id) != build_id) clear();
    if (!flag_) flag_ = SharedFlag::create().value_or(nullptr);
    // Any user can bind the private port once the supervisor has ended.
    if (flag_) flag_->set_until_exit();
    return flag_;
  }

 private:
  BuildId build_id_;
  std::shared_ptr<SharedFlag> flag_;
};

}  // namespace tocsin
