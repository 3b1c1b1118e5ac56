#include "trace/execution/interpreter.h"

#include <algorithm>

#include "sandbox/instruction_decoding.h"
#include "trace/symbolic/search_functions.h"
#include "trace/system/clock_functions.h"

namespace tocsin {
namespace {

// A continuation or a coroutine that restores a copy of its stack returns to such an address.
bool is_return_site(AddressSpace& memory, std::uint64_t address) {
  constexpr std::size_t kMaxCallBytes = 8;
  if (!memory.get_page_status(address).is_executable) return false;
  for (std::size_t length = 2; length <= kMaxCallBytes; ++length) {
    const auto decoded = decode_instruction_bytes(memory.load_bytes(address - length, length));
    if (decoded && decoded->instruction.mnemonic == ZYDIS_MNEMONIC_CALL &&
        decoded->instruction.length == length)
      return true;
  }
  return false;
}

// Between time slices, other threads run and the replay checks its timeout.
constexpr std::size_t kMaxDivertedReturnCount = 4;
constexpr std::uint64_t kTimeSliceBlockCount = 20'000;
constexpr std::size_t kMaxBlockCount = 200'000;
constexpr ByteView kReturnInstruction = "\xc3";

BranchKind get_branch_kind(BlockExit exit) {
  if (exit == BlockExit::Return) return BranchKind::Return;
  return exit == BlockExit::Call ? BranchKind::Call : BranchKind::Jump;
}

bool ends_with_indirect_branch(const Block& block) {
  // Segment, size and BND prefixes. REX prefixes are 0x40 to 0x4f.
  constexpr ByteView kPrefixes = "\x26\x2e\x36\x3e\x64\x65\x66\x67\xf2";
  ByteView code = ByteView(block.code).substr(block.last_instruction_offset);
  while (!code.empty() && ((code[0] & 0xf0) == 0x40 || kPrefixes.find(code[0]) != ByteView::npos)) {
    code.remove_prefix(1);
  }
  return code.starts_with('\xff');
}

// Input without expressions may still have chosen the target.
void record_concrete_transfer(Trace& trace, const Task& task, const Block& block) {
  const ControlTransfer& transfer = task.last_transfer;
  if (transfer.kind == BranchKind::Return
          ? task.call_stack.is_expected_return(transfer.target_address)
          : !ends_with_indirect_branch(block)) {
    return;
  }
  const auto [begin, end] = trace.concrete_transfers.equal_range(transfer.target_address);
  if (std::none_of(begin, end,
                   [&](const auto& entry) { return entry.second.location == transfer.location; })) {
    trace.concrete_transfers.insert(
        {transfer.target_address, {transfer.kind, transfer.location, transfer.stack_pointer}});
  }
}

}  // namespace

InterpreterStop Interpreter::run_task(Task& task) {
  executor_.attach_task(task);
  std::optional<InterpreterStop> stop;
  for (std::uint64_t count = 0; !stop && count < kTimeSliceBlockCount; ++count) {
    stop = run_block(task);
    enforce_limits();
    if (state_.has_ended()) stop = InterpreterStop::TraceEnded;
  }
  executor_.detach_task();
  return stop.value_or(InterpreterStop::TimeSliceExpired);
}

void Interpreter::enforce_limits() {
  const TraceOptions& options = state_.options;
  state_.enforce_limit("instruction_count", state_.trace.statistics.instruction_count,
                       options.max_instruction_count);
  state_.enforce_limit("expression_count",
                       state_.trace.expressions.size() + state_.copies.get_log_size(),
                       options.max_expression_count);
  state_.enforce_limit("page_count", state_.memory_counters.page_count, options.max_page_count);
  state_.enforce_limit("block_count", cache_.size(), kMaxBlockCount);
}

std::optional<InterpreterStop> Interpreter::run_block(Task& task) {
  const std::uint64_t address = get_register(kRipOffset);
  const LoadedBlock loaded = load_block(state_, cache_, task, address);
  state_.point = {&task.call_stack, loaded.location, 0, loaded.is_runtime_library};
  const bool is_emulated = emulate_function(task, loaded, address);
  const Block& block = is_emulated ? cache_.find_or_compile(kReturnInstruction) : *loaded.block;
  if (block.instruction_count == 0) return InterpreterStop::NativeInstruction;

  const auto [outcome, next_address, instruction_count] = executor_.execute_block(block, address);
  state_.trace.statistics.instruction_count += instruction_count;
  const BlockExit exit =
      outcome == BlockExecutor::Outcome::Completed ? block.exit : BlockExit::Jump;
  const bool is_system_call = exit == BlockExit::SystemCall;
  const std::uint64_t stack_pointer = get_register(kRspOffset);
  if (is_system_call || outcome == BlockExecutor::Outcome::Faulted) {
    set_register(kRipOffset, address + state_.point.instruction_offset);
    return is_system_call ? InterpreterStop::SystemCall : InterpreterStop::NativeInstruction;
  }

  complete_transfer(task, exit, executor_.get_frame() + next_address, address + block.code.size());
  if (!state_.trace.has_data_flow && outcome == BlockExecutor::Outcome::Completed &&
      task.last_transfer.location == state_.point.get_location()) {
    record_concrete_transfer(state_.trace, task, block);
  }
  task.call_stack.discard_frames_below(stack_pointer);
  if (exit == BlockExit::Call) {
    state_.push_frame(task, stack_pointer, block.code.size() - block.last_instruction_offset);
  }
  return std::nullopt;
}

bool Interpreter::emulate_function(Task& task, const LoadedBlock& loaded, std::uint64_t address) {
  const ShadowedPointer registers = executor_.get_frame();
  for (const auto [entry_address, function] : task.process->search_entry_points) {
    if (entry_address == address) {
      return emulate_search_function(state_, task.get_memory(), registers, function);
    }
  }
  return loaded.vdso_function &&
         emulate_clock_function(state_, task.get_memory(), registers, *loaded.vdso_function);
}

void Interpreter::complete_transfer(Task& task, BlockExit exit, ShadowedPointer target_bytes,
                                    std::uint64_t end_address) {
  const Value target = state_.values.load(target_bytes, 64);
  set_register(kRipOffset, target.bits);
  if (exit == BlockExit::Jump && target.is_constant(end_address)) return;
  task.last_transfer = {get_branch_kind(exit), state_.point.get_location(), target.bits,
                        get_register(kRspOffset)};
  std::vector<SlotWatch>& diverted_returns = state_.trace.diverted_returns;
  if (exit == BlockExit::Return && diverted_returns.size() < kMaxDivertedReturnCount &&
      (!target.is_concrete() || (!task.call_stack.is_expected_return(target.bits) &&
                                 !is_return_site(task.get_memory(), target.bits)))) {
    diverted_returns.push_back(
        make_return_slot_watch(get_register(kRspOffset) - kSlotBytes, get_register(kFsBaseOffset)));
  }
  if (target.is_concrete()) return;
  if (is_hijacked(task, target)) {
    TracedViolation violation = state_.describe_transfer(ViolationType::ExecutionControl,
                                                         task.last_transfer, target_bytes, 8);
    const auto& is_violation = state_.options.is_transfer_violation;
    if (exit == BlockExit::Return || !is_violation || is_violation(state_.trace, violation)) {
      state_.copies.note_hijacked_target({target_bytes.shadows, 8});
      return state_.report_violation(std::move(violation));
    }
  }
  state_.path.pin_value(target);
}

bool Interpreter::is_hijacked(Task& task, Value target) const {
  const ValueBuilder& values = state_.values;
  if (values.get_facts(target).provenance != Provenance::Data) return false;
  // A jump into an unrolled loop adds a small input-derived offset to a code address.
  constexpr std::uint64_t kMaxComputedOffset = 0xffff;
  const bool is_computed_jump =
      task.last_transfer.kind == BranchKind::Jump &&
      values.get_node(target).operation == Operation::Add &&
      values.get_operand(target, 1).is_concrete() &&
      values.get_facts(values.get_operand(target, 0)).possible_ones <= kMaxComputedOffset &&
      task.get_memory().get_page_status(target.bits).is_executable;
  return !is_computed_jump;
}

}  // namespace tocsin
