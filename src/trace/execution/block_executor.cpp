#include "trace/execution/block_executor.h"

#include "trace/execution/arithmetic.h"
#include "trace/translation/flags.h"

namespace tocsin {

void BlockExecutor::attach_task(Task& task) {
  task_ = &task;
  memory_ = &task.get_memory();
  get_frame().copy_from(task.registers.at(0), kRegisterFileSize);
  canary_ = task.load_canary();
}

void BlockExecutor::detach_task() {
  task_->registers.at(0).copy_from(get_frame(), kRegisterFileSize);
}

bool BlockExecutor::execute_load(const MicroOperation& operation) {
  const Value address = state_.values.load(frame_.at(operation.first), 64);
  const ShadowedPointer destination = frame_.at(operation.destination);
  const unsigned size = operation.count;
  if (!memory_->load(address.bits, destination, size)) return false;
  if (address.is_input_derived() && size <= 8 && destination.is_concrete(size)) {
    if (const auto entry = table_loads_.look_up_entry(*memory_, address, size)) {
      ValueBuilder::store(destination, *entry);
      return true;
    }
  }
  state_.path.pin_value(address);
  if (size == 8 && !destination.is_concrete(8)) {
    state_.copies.record_pointer_load(address.bits, {destination.shadows, size});
  }
  return true;
}

bool BlockExecutor::execute_store(const MicroOperation& operation) {
  const std::uint64_t address =
      state_.path.pin_value(state_.values.load(frame_.at(operation.first), 64));
  const ShadowedPointer source = frame_.at(operation.second);
  const unsigned size = operation.count;
  if (!memory_->store(address, source, size)) return false;
  if (!source.is_concrete(size)) {
    state_.copies.record_store(address, {source.shadows, size}, CopyRecorder::Writer::Instruction);
    // Another process reads shared memory without these shadows.
    if (memory_->get_page_status(address).is_shared) {
      state_.path.pin_bytes(source, size);
    }
  } else if (size == 8 && canary_ != 0 && source.load_bits(8) == canary_ &&
             address >= frame_.at(kRspOffset).load_bits(8)) {
    task_->call_stack.note_canary_store(address);
  }
  return true;
}

[[gnu::always_inline]] inline bool BlockExecutor::execute_operation(
    const MicroOperation& operation) {
  ValueBuilder& values = state_.values;
  const ShadowedPointer frame = get_frame();
  const ShadowedPointer destination = frame + operation.destination;
  const ShadowedPointer first = frame + operation.first;
  switch (operation.opcode) {
    case Opcode::Widen:
      destination.store_concrete(0, 8);
      [[fallthrough]];
    case Opcode::Move:
    case Opcode::Backup:
      destination.copy_from(first, operation.count);
      break;
    case Opcode::Load:
      return execute_load(operation);
    case Opcode::Store:
      return execute_store(operation);
    case Opcode::Select:
      execute_select(state_, frame, operation);
      break;
    case Opcode::Convert: {
      const Value value = values.load(first, operation.width);
      ValueBuilder::store(destination,
                          operation.operation == Operation::Extract
                              ? values.extract(value, 0, operation.count)
                              : values.extend(operation.operation, value, operation.count));
      break;
    }
    case Opcode::Binary: {
      const Value right = values.load(frame + operation.second,
                                      get_right_width(operation.operation, operation.width));
      ValueBuilder::store(destination, values.apply(operation.operation,
                                                    values.load(first, operation.width), right));
      break;
    }
    case Opcode::MultiplyHigh:
      execute_multiply_high(state_, frame, operation);
      break;
    case Opcode::Divide:
      return execute_divide(state_, frame, operation);
    case Opcode::CountTrailingZeros:
    case Opcode::CountLeadingZeros:
      execute_count_zeros(state_, frame, operation);
      break;
    case Opcode::Condition:
      ValueBuilder::store(
          destination,
          compute_condition(values, state_.path, frame + kFlagsThunkOffset, operation.count));
      break;
    case Opcode::Flags:
      ValueBuilder::store(destination, compute_flags(values, state_.path, frame + kFlagsThunkOffset,
                                                     operation.first));
      break;
    case Opcode::Lanes:
    case Opcode::LaneMinimum:
    case Opcode::LaneMaximum:
      execute_lanes(state_, frame, operation);
      break;
    case Opcode::LaneSigns:
      execute_lane_signs(state_, frame, operation);
      break;
    case Opcode::Permute:
      execute_permute(state_, frame, operation);
      break;
    case Opcode::ExitIf:
    case Opcode::FaultIf:
      return state_.path.pin_value(values.load(first, 1)) == 0;
  }
  return true;
}

void BlockExecutor::restore_backups(const Block& block, std::size_t faulting_index) {
  for (std::size_t index = faulting_index; index-- > 0;) {
    const MicroOperation& operation = block.operations[index];
    if (operation.instruction_offset != state_.point.instruction_offset) break;
    if (operation.opcode == Opcode::Backup) {
      frame_.at(operation.first).copy_from(frame_.at(operation.destination), operation.count);
    }
  }
}

BlockExecutor::Execution BlockExecutor::execute_block(const Block& block, std::uint64_t address) {
  for (std::size_t offset = kConstantsOffset; const Block::Constant& constant : block.constants) {
    const std::uint64_t bits = constant.bits + (constant.is_relative ? address : 0);
    std::memcpy(frame_.at(offset).bytes, &bits, sizeof(bits));
    offset += sizeof(bits);
  }
  for (const MicroOperation& operation : block.operations) {
    state_.point.instruction_offset = operation.instruction_offset;
    if (execute_operation(operation)) continue;
    const std::uint16_t instruction_count = operation.instruction_index + 1;
    if (operation.opcode == Opcode::ExitIf) {
      return {Outcome::Exited, operation.second, instruction_count};
    }
    restore_backups(block, &operation - block.operations.data());
    return {Outcome::Faulted, 0, operation.instruction_index};
  }
  state_.point.instruction_offset = block.last_instruction_offset;
  return {Outcome::Completed, block.next_address, block.instruction_count};
}

}  // namespace tocsin
