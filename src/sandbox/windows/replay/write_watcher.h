#pragma once

#include "sandbox/slot_watch.h"
#include "sandbox/windows/debug/target_process.h"

namespace tocsin {

// Finds, with the debug registers, the store that overwrites a return address or a saved register.
// Every thread is watched at the same distance from its initial stack pointer.
class WriteWatcher {
 public:
  WriteWatcher(const TargetProcess& process, SlotWatch watch);

  void watch_thread(const TargetThread& thread) const;
  void handle_watchpoint(const StoppedThread& thread);
  [[nodiscard]] const std::optional<ObservedWrite>& get_write() const { return write_; }

 private:
  struct Store {
    std::uint64_t slot = 0;
    // Together they identify one activation of the writing function.
    std::uint64_t stack_pointer = 0;
    std::uint64_t function_address = 0;

    [[nodiscard]] bool is_below(const Store& other) const {
      return slot + kSlotBytes == other.slot && stack_pointer == other.stack_pointer &&
             function_address == other.function_address;
    }
  };

  void record_store(const StoppedThread& thread, const Store& store);

  const TargetProcess& process_;
  SlotWatch watch_;
  Store previous_store_;
  Store corrupting_store_;
  std::optional<ObservedWrite> write_;
};

}  // namespace tocsin
