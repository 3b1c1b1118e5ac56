#pragma once

#include <map>
#include <optional>
#include <set>

#include "sandbox/linux/binary/stack_unwinder.h"
#include "sandbox/slot_watch.h"

namespace tocsin {

// Finds a write that runs from one slot of a heap into the next, during one native replay.
//
// The slots adjoin, so a correct service can fill one and then the other, even by one instruction
// in a loop. A write counts only if it cannot have used a pointer to the second slot:
// - one instruction or one system call with one buffer stores on both sides;
// - one call of a libc function without a frame, such as memcpy, does;
// - single steps from the first store to the second show no such pointer being held or loaded.
class BoundaryWatcher {
 public:
  // `unwinder` must outlive the watcher. `boundary` is the address of the second slot.
  BoundaryWatcher(StackUnwinder& unwinder, std::uint64_t boundary)
      : unwinder_(unwinder), boundary_(boundary) {}

  // These two are as in WriteWatcher.
  [[nodiscard]] bool observe_event(const TaskEvent& event);
  [[nodiscard]] Result<std::optional<ObservedWrite>> take_write();

 private:
  // The instructions that have run since a store to the first slot's last word.
  struct SteppedRun {
    Registers start{};
    std::size_t step_count = 0;
    std::set<std::uint64_t> written_addresses{};
    bool is_at_crossing = false;  // The next instruction continues the store into the second slot.
  };

  struct WatchedTask {
    std::uint64_t leaf_return_slot =
        0;  // Of the running libc function, once it has stored to a side.
    bool has_leaf_stored_below = false;
    bool has_leaf_stored_above = false;
    std::optional<SteppedRun> run;
  };

  void watch_words(int task_id, std::uint64_t return_slot = 0);
  void observe_system_call(int task_id);
  void observe_stores(int task_id, WatchedTask& task, const Registers& registers, bool is_below,
                      bool is_above);
  // Examines the next instruction. Returns false if the run cannot become a proof.
  [[nodiscard]] bool continue_run(int task_id, SteppedRun& run, const Registers& registers) const;
  void advance_run(int task_id, WatchedTask& task, Registers registers);
  [[nodiscard]] bool take_change_above(int task_id);
  void record_write(int task_id, const Registers& registers, bool is_system_call = false);

  StackUnwinder& unwinder_;
  std::uint64_t boundary_;
  std::optional<std::uint64_t> word_above_;
  std::map<int, WatchedTask> tasks_;
  std::optional<ObservedWrite> write_;
  Result<> status_;
};

}  // namespace tocsin
