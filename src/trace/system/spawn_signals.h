#pragma once

#include <cstdint>
#include <optional>

#include "trace/execution/task.h"

namespace tocsin {

// Answers the rt_sigaction calls of a vfork child that query or reset a signal whose action is
// already the default. posix_spawn makes about 120 of them, and none affects the exec that follows.
class SpawnSignals {
 public:
  // The task is at a `syscall` instruction. Returns true if the call has been completed.
  [[nodiscard]] bool emulate_call(Task& task);

 private:
  std::optional<std::uint64_t>
      changed_signals_;  // Bit n - 1 is set if signal n may not be default.
};

}  // namespace tocsin
