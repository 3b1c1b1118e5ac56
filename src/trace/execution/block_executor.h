#pragma once

#include <cstdint>

#include "trace/execution/trace_state.h"
#include "trace/symbolic/table_loads.h"
#include "trace/translation/block.h"

namespace tocsin {

// Executes the micro-operations of blocks on one frame, whose start holds the registers.
class BlockExecutor {
 public:
  enum class Outcome : std::uint8_t {
    Completed,
    Exited,   // A conditional branch was taken.
    Faulted,  // The instruction at state.point has had no effect and must run natively.
  };
  struct Execution {
    Outcome outcome = Outcome::Completed;
    FrameOffset next_address = 0;  // Unless Faulted.
    std::uint16_t instruction_count = 0;
  };

  explicit BlockExecutor(TraceState& state) : state_(state), table_loads_(state) {}

  [[nodiscard]] ShadowedPointer get_frame() { return frame_.at(0); }
  // Moves the task's registers into the frame, and back.
  void attach_task(Task& task);
  void detach_task();

  Execution execute_block(const Block& block, std::uint64_t address);

 private:
  // Returns false if the block ends at this operation.
  bool execute_operation(const MicroOperation& operation);
  bool execute_load(const MicroOperation& operation);
  bool execute_store(const MicroOperation& operation);
  void restore_backups(const Block& block, std::size_t faulting_index);

  TraceState& state_;
  TableLoads table_loads_;
  Task* task_ = nullptr;
  AddressSpace* memory_ = nullptr;
  std::uint64_t canary_ = 0;
  ShadowedBuffer<kFrameSize> frame_;
};

}  // namespace tocsin
