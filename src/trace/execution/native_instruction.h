#pragma once

#include <cstdint>
#include <vector>

#include "trace/execution/trace_state.h"

// Data flow through an instruction that the tracee runs natively: its inputs are pinned, so its
// outputs are concrete. Zydis supplies the operands.

namespace tocsin {

struct NativeEffects {
  struct Range {
    std::uint64_t start = 0;
    std::size_t size = 0;
  };
  enum class VectorState : std::uint8_t { Unused, Used, Saved, Restored };

  std::vector<Range> written_registers;  // Offsets into the register file.
  std::vector<Range> written_memory;
  VectorState vector_state = VectorState::Unused;  // The last two are xsave and xrstor.
  std::uint8_t call_length = 0;                    // The length of the instruction if it is a call.
  bool writes_flags = false;
  bool is_nondeterministic = false;
  bool is_decoded = true;  // If false, the trace can continue only if the instruction faults.
};

// Pins the inputs of the task's next instruction. Ends the trace if it cannot find them all.
[[nodiscard]] NativeEffects prepare_native_instruction(TraceState& state, Task& task);

// Updates the shadows once the instruction has run and the registers are imported.
void apply_native_effects(TraceState& state, Task& task, const NativeEffects& effects);

[[nodiscard]] bool is_at_system_call(Task& task);

// Returns the length of the first instruction, or 0 if it is invalid or incomplete.
[[nodiscard]] std::size_t measure_instruction(ByteView code);

}  // namespace tocsin
