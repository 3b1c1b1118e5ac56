#include "sandbox/windows/debug/fault_analysis.h"

#include "sandbox/windows/debug/stack_unwinder.h"

namespace tocsin {
namespace {

constexpr std::size_t kTrapCodeBytes = 16;
constexpr int kIllegalInstructionSignal = 4;
constexpr int kTrapSignal = 5;
constexpr int kAbortSignal = 6;
constexpr int kSegmentationSignal = 11;

int to_signal_number(DWORD exception_code) {
  if (exception_code == EXCEPTION_ILLEGAL_INSTRUCTION) return kIllegalInstructionSignal;
  if (exception_code == EXCEPTION_BREAKPOINT) return kTrapSignal;
  return exception_code == EXCEPTION_ACCESS_VIOLATION ? kSegmentationSignal : kAbortSignal;
}

// Codes of __fastfail that mingw-w64 10 lacks.
constexpr ULONG_PTR kControlFlowGuardCode = 10;  // FAST_FAIL_GUARD_ICALL_CHECK_FAILURE
constexpr ULONG_PTR kShadowStackCode = 57;       // FAST_FAIL_CONTROL_INVALID_RETURN_ADDRESS

// The other codes, such as that of abort(), say nothing about overwritten memory.
bool is_reported_overflow(const EXCEPTION_RECORD& exception) {
  const ULONG_PTR code = exception.ExceptionInformation[0];
  return exception.ExceptionCode == STATUS_STACK_BUFFER_OVERRUN && exception.NumberParameters > 0 &&
         (code == FAST_FAIL_STACK_COOKIE_CHECK_FAILURE || code == FAST_FAIL_RANGE_CHECK_FAILURE ||
          code == kControlFlowGuardCode || code == kShadowStackCode);
}

class FaultAnalysis {
 public:
  FaultAnalysis(const TargetProcess& process, const StoppedThread& thread)
      : process_(process), thread_(thread), registers_(to_branch_registers(thread.registers)) {}

  ReplayOutcome analyze_exception(const EXCEPTION_RECORD& exception) {
    const auto address = reinterpret_cast<std::uint64_t>(exception.ExceptionAddress);
    outcome_.signal_number = to_signal_number(exception.ExceptionCode);
    outcome_.code_location = to_string(process_.to_code_address(address));
    if (exception.ExceptionCode == EXCEPTION_ACCESS_VIOLATION)
      outcome_.transfer = find_bad_transfer();
    const bool is_trap = outcome_.signal_number == kTrapSignal ||
                         outcome_.signal_number == kIllegalInstructionSignal;
    if (outcome_.transfer) {
      describe_transfer(*outcome_.transfer);
    } else if (is_trap && !is_original_code(address)) {
      describe_injected_code(address);
    } else {
      inspect_stack();
    }
    if (is_reported_overflow(exception) && !outcome_.call_stack.empty()) {
      outcome_.end = ReplayEnd::HardeningAbort;
      // The innermost frame is a report function, unless the processor has made the check.
      if (exception.ExceptionInformation[0] != kShadowStackCode)
        outcome_.call_stack.erase(outcome_.call_stack.begin());
      outcome_.code_location = to_string(find_service_address(outcome_.call_stack));
    }
    return std::move(outcome_);
  }

 private:
  [[nodiscard]] std::optional<BadControlTransfer> find_bad_transfer() const {
    const MemoryReader read_memory = process_.make_memory_reader();
    if (!process_.is_executable(registers_.rip))
      return reconstruct_transfer(read_memory, registers_);
    return find_noncanonical_transfer(read_memory, registers_);
  }

  // Compilers emit traps too, as in MinGW's stack protector.
  [[nodiscard]] bool is_original_code(std::uint64_t address) const {
    const LoadedModule* module = process_.find_module(address);
    return module != nullptr && module->image->get_bytes(address - module->base)
                                    .starts_with(process_.read_memory(address, 2));
  }

  void describe_transfer(BadControlTransfer& transfer) {
    outcome_.end = ReplayEnd::BadControlTransfer;
    outcome_.branch = process_.to_code_address(transfer.branch_address);
    outcome_.code_location = transfer.code_location =
        transfer.branch_address == 0 ? "" : to_string(outcome_.branch);
    if (transfer.kind == BranchKind::Return) {
      add_return_slot(transfer.stack_pointer - kSlotBytes);
    } else {
      registers_.rip = transfer.branch_address;
      registers_.get_stack_pointer() =
          transfer.stack_pointer + (transfer.kind == BranchKind::Call ? kSlotBytes : 0);
      inspect_stack();
    }
    transfer.stack_pointer -= thread_.initial_stack_pointer;  // So that replicas agree on it.
  }

  void describe_injected_code(std::uint64_t address) {
    outcome_.end = ReplayEnd::Trap;
    outcome_.trap_address = address;
    outcome_.trap_code = process_.read_memory(address, kTrapCodeBytes);
    registers_.rip = address;
    const BadControlTransfer entry =
        reconstruct_transfer(process_.make_memory_reader(), registers_);
    if (entry.kind == BranchKind::Return) add_return_slot(entry.stack_pointer - kSlotBytes);
    outcome_.branch = process_.to_code_address(entry.branch_address);
  }

  void inspect_stack() {
    const std::vector<StackFrame> frames = list_stack_frames(process_, registers_);
    outcome_.call_stack = to_call_frames(frames);
    // The outermost frame of a thread has a null return address.
    const std::uint64_t return_address =
        frames.empty() ? 0 : process_.read_word(frames.back().return_slot).value_or(0);
    if (return_address != 0 && !process_.is_executable(return_address))
      add_return_slot(frames.back().return_slot);
  }

  void add_return_slot(std::uint64_t slot) {
    outcome_.damaged_slots.push_back(make_return_slot_watch(slot, thread_.initial_stack_pointer));
  }

  const TargetProcess& process_;
  const StoppedThread& thread_;
  BranchRegisters registers_;
  ReplayOutcome outcome_{ReplayEnd::Crash};
};

}  // namespace

ReplayOutcome analyze_fault(const TargetProcess& process, const StoppedThread& thread,
                            const EXCEPTION_RECORD& exception) {
  return FaultAnalysis(process, thread).analyze_exception(exception);
}

bool is_processor_fault(const EXCEPTION_RECORD& exception) {
  return to_signal_number(exception.ExceptionCode) != kAbortSignal;
}

}  // namespace tocsin
