#include "sandbox/linux/replay/fault_analysis.h"

#include <Zydis/Zydis.h>

#include <csignal>

namespace tocsin {
namespace {

constexpr std::uint64_t kWordBytes = 8;
constexpr std::uint64_t kMinMappedAddress = 65536;  // The default of vm.mmap_min_addr.
// An indirect call takes from 2 bytes (call rax) to 8 (REX, SIB and a 32-bit displacement).
constexpr std::uint64_t kMinCallBytes = 2;
constexpr std::uint64_t kMaxCallBytes = 8;

bool is_canonical(std::uint64_t address) { return address >> 47 == 0 || ~address >> 47 == 0; }

std::uint64_t get_register_value(const Registers& values, ZydisRegister name) {
  const std::array<std::uint64_t, 16> in_encoding_order = {
      values.rax, values.rcx, values.rdx, values.rbx, values.rsp, values.rbp,
      values.rsi, values.rdi, values.r8,  values.r9,  values.r10, values.r11,
      values.r12, values.r13, values.r14, values.r15};
  if (name == ZYDIS_REGISTER_RIP) return values.rip;
  if (name == ZYDIS_REGISTER_FS) return values.fs_base;
  if (name == ZYDIS_REGISTER_GS) return values.gs_base;
  const std::size_t index = name - ZYDIS_REGISTER_RAX;
  return index < in_encoding_order.size() ? in_encoding_order[index] : 0;
}

// registers.rip must point past the instruction.
std::optional<std::uint64_t> read_operand(int task_id, const Registers& registers,
                                          const ZydisDecodedOperand& operand) {
  if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
    return get_register_value(registers, operand.reg.value);
  }
  if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) return std::nullopt;
  const auto& memory = operand.mem;
  return read_task_word(task_id, get_register_value(registers, memory.segment) +
                                     get_register_value(registers, memory.base) +
                                     get_register_value(registers, memory.index) * memory.scale +
                                     memory.disp.value);
}

struct IndirectBranch {
  BadControlTransfer transfer;
  std::uint64_t next_address = 0;
};

// Computes what the instruction at registers.rip would do, if it is an indirect branch.
std::optional<IndirectBranch> evaluate_branch(int task_id, Registers registers) {
  const Bytes code = read_task_memory(task_id, registers.rip, ZYDIS_MAX_INSTRUCTION_LENGTH);
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
  if (!ZYAN_SUCCESS(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &instruction,
                                           operands.data()))) {
    return std::nullopt;
  }
  BadControlTransfer transfer{.stack_pointer = registers.rsp, .branch_address = registers.rip};
  registers.rip += instruction.length;
  std::optional<std::uint64_t> target;
  if (instruction.mnemonic == ZYDIS_MNEMONIC_RET) {
    transfer.stack_pointer += kWordBytes;
    target = read_task_word(task_id, registers.rsp);
  } else if (instruction.mnemonic == ZYDIS_MNEMONIC_CALL) {
    transfer.kind = BranchKind::Call;
    transfer.stack_pointer -= kWordBytes;
    target = read_operand(task_id, registers, operands[0]);
  } else if (instruction.mnemonic == ZYDIS_MNEMONIC_JMP) {
    transfer.kind = BranchKind::Jump;
    target = read_operand(task_id, registers, operands[0]);
  }
  if (!target) return std::nullopt;
  transfer.target = *target;
  return IndirectBranch{transfer, registers.rip};
}

// The branch has completed and the fetch at its target faulted. A call has left its return address
// on the stack, and a return has left its target just below the stack pointer.
BadControlTransfer reconstruct_transfer(int task_id, const Registers& registers) {
  const std::uint64_t return_address = read_task_word(task_id, registers.rsp).value_or(0);
  Registers before_call = registers;
  before_call.rsp += kWordBytes;
  for (std::uint64_t length = kMinCallBytes; length <= kMaxCallBytes; ++length) {
    before_call.rip = return_address - length;
    const auto branch = evaluate_branch(task_id, before_call);
    if (branch && branch->transfer.kind == BranchKind::Call &&
        branch->next_address == return_address && branch->transfer.target == registers.rip) {
      return branch->transfer;
    }
  }
  const bool is_return = read_task_word(task_id, registers.rsp - kWordBytes) == registers.rip;
  return {is_return ? BranchKind::Return : BranchKind::Jump, registers.rip, registers.rsp};
}

std::optional<BadControlTransfer> find_bad_transfer(int task_id, const Registers& registers,
                                                    const SignalInfo& info) {
  if (info.code != SI_KERNEL) {
    if (info.address != registers.rip) return std::nullopt;
    return reconstruct_transfer(task_id, registers);
  }
  // A general-protection fault. Processors raise it at the branch; emulators may at the target.
  if (!is_canonical(registers.rip)) return reconstruct_transfer(task_id, registers);
  const auto branch = evaluate_branch(task_id, registers);
  if (!branch || is_canonical(branch->transfer.target)) return std::nullopt;
  return branch->transfer;
}

}  // namespace

bool is_fault_signal(int number) {
  return number == SIGSEGV || number == SIGBUS || number == SIGILL || number == SIGFPE ||
         number == SIGTRAP || number == SIGSYS || number == SIGABRT;
}

std::optional<Fault> analyze_fault(const TaskEvent& event) {
  if (event.kind != TaskEventKind::Signal || !is_fault_signal(event.value)) return std::nullopt;
  const auto registers = read_registers(event.task_id);
  if (!registers) return std::nullopt;
  const SignalInfo info = read_signal_info(event.task_id);
  Fault fault{event.value, info.code > 0, *registers};
  const bool is_breakpoint = event.value == SIGTRAP && info.code == SI_KERNEL;
  fault.instruction_address = registers->rip - (is_breakpoint ? 1 : 0);
  if (event.value == SIGSEGV && fault.is_from_instruction) {
    fault.transfer = find_bad_transfer(event.task_id, *registers, info);
    fault.is_null_dereference = info.code != SI_KERNEL && info.address < kMinMappedAddress;
  }
  if (!fault.transfer) {
    fault.site = ModuleMap(event.task_id).describe_site(fault.instruction_address);
  } else if (fault.transfer->branch_address != 0) {
    fault.site = ModuleMap(event.task_id).describe_site(fault.transfer->branch_address);
    fault.transfer->site = fault.site;
  }
  return fault;
}

}  // namespace tocsin
