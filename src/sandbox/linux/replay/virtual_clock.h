#pragma once

#include <map>
#include <set>
#include <vector>

#include "sandbox/linux/confinement/sandbox.h"

namespace tocsin {

// Lets a replica's timers expire without a wait, earliest first, and advances its clocks to match.
// It covers the timeouts of system calls and timerfds, but no timer signal. CPU-time clocks keep
// their values. The sandbox's checkpoint reverses the change.
class VirtualClock {
 public:
  // How far expire_next_timers goes. After exact_step_count steps, each doubles the advance.
  struct Horizon {
    Duration max_advance{};
    std::size_t exact_step_count = 0;
    bool doubles_steps = false;  // Otherwise the exact steps are all.
  };
  // It reaches a daily job.
  static constexpr Horizon kDay{std::chrono::hours(25), 8, true};

  explicit VirtualClock(Sandbox& sandbox) : sandbox_(sandbox) {}

  // Call while every task is blocked, with the waits and timerfds that may expire. Returns false
  // if none does within the horizon.
  [[nodiscard]] bool expire_next_timers(const std::vector<TimedWait>& waits,
                                        const Horizon& horizon);
  // Horizons count from the latest call.
  void restart_horizon();
  // Call for each event before its task is resumed. With Syscall stops, a clock that is read
  // without the vDSO advances too.
  void observe_event(const TaskEvent& event);

  [[nodiscard]] Duration get_advance() const { return advance_; }

 private:
  struct KnownWait {
    Duration start_advance{};
    std::optional<int> context_switch_count;
  };
  // The tasks that one task has started after its last two timers.
  struct ChildCounts {
    std::size_t previous = 0;
    std::size_t current = 0;
  };

  [[nodiscard]] Duration get_remaining_time(const TimedWait& wait);
  [[nodiscard]] bool is_catching_up(int task_id) const;
  void expire_timer(int task_id, const TimedWait& wait);
  void patch_vdso(int task_id);
  void adjust_clock_syscall(int task_id) const;

  Sandbox& sandbox_;
  Duration advance_{};
  Duration horizon_start_{};
  std::size_t step_count_ = 0;
  std::map<TimedWait::Key, KnownWait> known_waits_;
  std::multimap<int, TimedWait> due_waits_;  // By the ID of a task that is being interrupted.
  std::map<int, ChildCounts> child_counts_;
  std::map<std::uint64_t, std::uint64_t> vdso_ranges_;  // The ends by the starts, once patched.
};

// Keeps a sleep or a futex wait from timing out, and leaves any other wait unchanged. Its task must
// be frozen, in a replica without a checkpoint.
void defer_wait(const TimedWait& wait);

}  // namespace tocsin
