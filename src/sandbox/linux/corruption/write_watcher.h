#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "platform/linux/process/watchpoints.h"
#include "sandbox/linux/binary/stack_unwinder.h"
#include "sandbox/linux/corruption/boundary_watcher.h"
#include "sandbox/slot_watch.h"

namespace tocsin {

// Finds the write that corrupts a watched word during one native replay. Each task has its own
// hardware watchpoints, and a store costs one stop; the stack is unwound only for the first store
// to a word after a call or push has written it.
class WriteWatcher {
 public:
  using ModuleReader = std::function<ModuleMap(int task_id)>;

  // `unwinder` must outlive the watcher.
  WriteWatcher(StackUnwinder& unwinder, ModuleReader read_modules, SlotWatch watch)
      : unwinder_(unwinder), read_modules_(std::move(read_modules)), watch_(std::move(watch)) {
    if (watch_.is_slot_boundary) boundary_watcher_.emplace(unwinder, watch_.addresses.back());
  }

  // Call for every event before its task is resumed. Returns true for a watchpoint's trap, which
  // must not be delivered.
  [[nodiscard]] bool observe_event(const TaskEvent& event);
  [[nodiscard]] bool needs_system_call_stops() const { return watch_.includes_system_calls; }
  // Fails if the host provides no watchpoints.
  [[nodiscard]] Result<std::optional<ObservedWrite>> take_write();

 private:
  struct WatchedWord {
    std::uint64_t address = 0;
    std::uint64_t value = 0;  // Heap: after the last store. Stack: before the current system call.
    bool may_be_control_slot = true;   // No ordinary store has followed the last call or push.
    std::uint64_t last_store_hit = 0;  // A value of WatchedTask::hit_count, or 0.
    Registers last_store{};
    std::optional<ObservedWrite> write;
    std::uint64_t write_hit = 0;
    bool has_held_size = false;  // Heap: the word has been intact, so a store can corrupt it.
  };

  struct WatchedTask {
    int id = 0;
    std::vector<WatchedWord> words;
    std::uint64_t hit_count = 1;
    bool awaits_owner = false;
    std::map<std::uint64_t, std::size_t> entry_counts{};  // For each remaining owner entry.

    // Returns the watched word just below words[index] if this hit or the last one stored to it.
    [[nodiscard]] const WatchedWord* find_preceding_store(std::size_t index) const;
  };

  void arm_task(int task_id);
  void await_owner(WatchedTask& task);
  void count_entry(WatchedTask& task);
  void start_watching(WatchedTask& task);
  void observe_system_call(WatchedTask& task);
  void observe_stores(WatchedTask& task, std::bitset<kWatchpointCount> hits,
                      const Registers& registers, bool is_system_call);
  void observe_stack_store(WatchedTask& task, std::size_t index, const Registers& registers);
  void observe_heap_store(WatchedTask& task, std::size_t index, const Registers& registers);
  void observe_plain_store(const WatchedTask& task, WatchedWord& word, const Registers& registers);
  // Returns the write if the word holds a return address or saved register of a live frame.
  [[nodiscard]] std::optional<ObservedWrite> find_control_slot(int task_id, std::uint64_t address,
                                                               const Registers& registers);
  [[nodiscard]] const ModuleMap& get_modules(int task_id, std::uint64_t code_address);

  StackUnwinder& unwinder_;
  ModuleReader read_modules_;
  SlotWatch watch_;
  std::optional<BoundaryWatcher> boundary_watcher_;  // If set, it does all the work.
  std::map<int, WatchedTask> tasks_;
  std::optional<ModuleMap> modules_;
  Result<> status_;
};

}  // namespace tocsin
