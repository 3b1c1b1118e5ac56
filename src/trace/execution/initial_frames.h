#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "sandbox/linux/binary/stack_unwinder.h"
#include "trace/execution/trace_state.h"
#include "trace/translation/block_cache.h"

namespace tocsin {

// Recovers the call frames that a task entered before the trace started, such as the one that
// holds a UDP service's receive buffer. Replicas of one build stop in the same frames, so the
// result of unwinding is cached, and checked against the stack on each use.
class InitialFrames {
 public:
  // Pushes the frames onto the task's empty call stack. The tracee must have these `registers`.
  void recover_call_stack(TraceState& state, BlockCache& blocks, Task& task,
                          const Registers& registers);

 private:
  StackUnwinder unwinder_;
  std::map<std::uint64_t, std::vector<StackFrame>> frames_by_stack_pointer_;
};

}  // namespace tocsin
