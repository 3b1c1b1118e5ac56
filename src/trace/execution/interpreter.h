#pragma once

#include <cstdint>
#include <optional>

#include "trace/execution/block_executor.h"
#include "trace/execution/trace_state.h"
#include "trace/translation/block_cache.h"
#include "trace/translation/code_loader.h"

namespace tocsin {

// In the first three cases, the task's instruction pointer is at the next instruction to run.
enum class InterpreterStop : std::uint8_t {
  SystemCall,
  NativeInstruction,  // It is not modelled, or it faults.
  TimeSliceExpired,
  TraceEnded,
};

// Runs a task's user code from block to block: it keeps the call stack, checks branch targets and
// enforces the limits. It makes no change to the tracee.
class Interpreter {
 public:
  Interpreter(TraceState& state, BlockCache& cache)
      : state_(state), cache_(cache), executor_(state) {}

  InterpreterStop run_task(Task& task);

 private:
  // Returns std::nullopt if interpretation can continue.
  std::optional<InterpreterStop> run_block(Task& task);
  // Returns true if a function starts at `address` and only its return remains to be run.
  bool emulate_function(Task& task, const LoadedBlock& loaded, std::uint64_t address);
  void complete_transfer(Task& task, BlockExit exit, ShadowedPointer target_bytes,
                         std::uint64_t end_address);
  [[nodiscard]] bool is_hijacked(Task& task, Value target) const;
  void enforce_limits();
  [[nodiscard]] std::uint64_t get_register(std::size_t offset) {
    return (executor_.get_frame() + offset).load_bits(8);
  }
  void set_register(std::size_t offset, std::uint64_t bits) {
    (executor_.get_frame() + offset).store_concrete(bits, 8);
  }

  TraceState& state_;
  BlockCache& cache_;
  BlockExecutor executor_;
};

}  // namespace tocsin
