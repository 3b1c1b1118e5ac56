#include "execution_filter/windows/frame_check.h"

#include <algorithm>

#include "execution_filter/windows/policies.h"
#include "sandbox/windows/debug/function_code.h"

namespace tocsin {
namespace {

constexpr std::size_t kRepairedStackBytes = 4096;
constexpr std::array kSavedRegisters = {&CONTEXT::Rbx, &CONTEXT::Rbp, &CONTEXT::Rsi, &CONTEXT::Rdi,
                                        &CONTEXT::R12, &CONTEXT::R13, &CONTEXT::R14, &CONTEXT::R15};

class FrameCheck {
 public:
  FrameCheck(const TargetProcess& process, bool should_repair, FrameViolationHandler on_violation)
      : process_(process), should_repair_(should_repair), on_violation_(std::move(on_violation)) {}

  void record_entry(const StoppedThread& thread) {
    const std::uint64_t stack_pointer = thread.registers.Rsp;
    // An exception, a longjmp or the end of their thread has ended these.
    std::erase_if(activations_, [&](const auto& entry) {
      return entry.second.thread_id == thread.id
                 ? entry.first < stack_pointer
                 : !process_.get_threads().contains(entry.second.thread_id);
    });
    activations_[stack_pointer] = {
        thread.id, thread.registers,
        process_.read_memory(stack_pointer, should_repair_ ? kRepairedStackBytes : kSlotBytes)};
  }

  // A jump is an exit only if the frame has been removed.
  void check_exit(bool is_return, StoppedThread& thread) {
    const std::uint64_t stack_pointer = thread.registers.Rsp;
    const auto entry = activations_.find(stack_pointer);
    if (entry == activations_.end()) {
      // The activation is older than the check, or its stack pointer is corrupted.
      if (is_return &&
          !is_valid_return_address(process_, process_.read_word(stack_pointer).value_or(0)))
        on_violation_(thread, /*is_repaired=*/false);
      return;
    }
    const Activation activation = entry->second;
    if (is_return) activations_.erase(entry);
    const auto is_preserved = [&](auto member) {
      return thread.registers.*member == activation.registers.*member;
    };
    if (std::ranges::all_of(kSavedRegisters, is_preserved) &&
        process_.read_word(stack_pointer) == decode_value<std::uint64_t>(activation.stack)) {
      return;
    }
    for (const auto member : kSavedRegisters)
      thread.registers.*member = activation.registers.*member;
    on_violation_(thread, should_repair_ && process_.write_memory(stack_pointer, activation.stack));
  }

 private:
  struct Activation {
    DWORD thread_id = 0;
    CONTEXT registers;
    Bytes stack;  // From the return address up.
  };

  const TargetProcess& process_;
  bool should_repair_;
  FrameViolationHandler on_violation_;
  // By the stack pointer at the entry. A fiber can leave a function on another thread.
  std::map<std::uint64_t, Activation> activations_;
};

bool can_leave_function(const FunctionCode& code, std::uint64_t offset) {
  const auto& [instruction, operands] = code.at(offset);
  const ZydisInstructionCategory category = instruction.meta.category;
  if (category != ZYDIS_CATEGORY_COND_BR && category != ZYDIS_CATEGORY_UNCOND_BR)
    return category == ZYDIS_CATEGORY_RET;
  return operands[0].type != ZYDIS_OPERAND_TYPE_IMMEDIATE ||
         !code.contains(offset + instruction.length + operands[0].imm.value.s);
}

}  // namespace

Result<> add_frame_check(TargetProcess& process, Breakpoints& breakpoints, std::uint64_t address,
                         const void* owner, bool should_repair,
                         FrameViolationHandler on_violation) {
  const LoadedModule& module = *process.find_module(address);
  TOCSIN_ASSIGN_OR_RETURN(code, decode_function(*module.image, address - module.base));
  const auto check = std::make_shared<FrameCheck>(process, should_repair, std::move(on_violation));
  const std::uint64_t entry_offset =
      module.image->list_fragments(address - module.base).front().begin;
  TOCSIN_RETURN_IF_ERROR(breakpoints.add_breakpoint(
      module.base + entry_offset, owner, std::bind_front(&FrameCheck::record_entry, check)));
  for (const auto& [offset, decoded] : code) {
    if (!can_leave_function(code, offset)) continue;
    const bool is_return = decoded.instruction.mnemonic == ZYDIS_MNEMONIC_RET;
    TOCSIN_RETURN_IF_ERROR(breakpoints.add_breakpoint(
        module.base + offset, owner, std::bind_front(&FrameCheck::check_exit, check, is_return)));
  }
  return {};
}

}  // namespace tocsin
