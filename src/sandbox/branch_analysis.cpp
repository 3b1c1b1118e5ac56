#include "sandbox/branch_analysis.h"

#include "sandbox/instruction_decoding.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kWordBytes = 8;
// An indirect call takes from 2 bytes (call rax) to 8 (REX, SIB and a 32-bit displacement).
constexpr std::uint64_t kMinCallBytes = 2;
constexpr std::uint64_t kMaxCallBytes = 8;

std::optional<std::uint64_t> read_word(const MemoryReader& read_memory, std::uint64_t address) {
  std::uint64_t word = 0;
  if (read_memory(address, kWordBytes).copy(reinterpret_cast<char*>(&word), kWordBytes) <
      kWordBytes)
    return std::nullopt;
  return word;
}

bool is_canonical(std::uint64_t address) { return address >> 47 == 0 || ~address >> 47 == 0; }

std::uint64_t get_register_value(const BranchRegisters& values, ZydisRegister name) {
  if (name == ZYDIS_REGISTER_RIP) return values.rip;
  if (name == ZYDIS_REGISTER_FS) return values.fs_base;
  if (name == ZYDIS_REGISTER_GS) return values.gs_base;
  const std::size_t index = name - ZYDIS_REGISTER_RAX;
  return index < values.general.size() ? values.general[index] : 0;
}

// registers.rip must point past the instruction.
std::optional<std::uint64_t> read_operand(const MemoryReader& read_memory,
                                          const BranchRegisters& registers,
                                          const ZydisDecodedOperand& operand) {
  if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
    return get_register_value(registers, operand.reg.value);
  }
  if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) return std::nullopt;
  const auto& memory = operand.mem;
  return read_word(read_memory, get_register_value(registers, memory.segment) +
                                    get_register_value(registers, memory.base) +
                                    get_register_value(registers, memory.index) * memory.scale +
                                    memory.disp.value);
}

}  // namespace

std::optional<IndirectBranch> evaluate_branch(const MemoryReader& read_memory,
                                              BranchRegisters registers) {
  const auto decoded =
      decode_instruction_bytes(read_memory(registers.rip, ZYDIS_MAX_INSTRUCTION_LENGTH));
  if (!decoded) return std::nullopt;
  const auto& [instruction, operands] = *decoded;
  BadControlTransfer transfer{.stack_pointer = registers.get_stack_pointer(),
                              .branch_address = registers.rip};
  registers.rip += instruction.length;
  std::optional<std::uint64_t> target;
  if (instruction.mnemonic == ZYDIS_MNEMONIC_RET) {
    transfer.stack_pointer += kWordBytes;
    target = read_word(read_memory, registers.get_stack_pointer());
  } else if (instruction.mnemonic == ZYDIS_MNEMONIC_CALL) {
    transfer.kind = BranchKind::Call;
    transfer.stack_pointer -= kWordBytes;
    target = read_operand(read_memory, registers, operands[0]);
  } else if (instruction.mnemonic == ZYDIS_MNEMONIC_JMP) {
    transfer.kind = BranchKind::Jump;
    target = read_operand(read_memory, registers, operands[0]);
  }
  if (!target) return std::nullopt;
  transfer.target = *target;
  return IndirectBranch{transfer, registers.rip};
}

// A call has left its return address
// on the stack, and a return has left its target just below the stack pointer.
BadControlTransfer reconstruct_transfer(const MemoryReader& read_memory,
                                        BranchRegisters registers) {
  const std::uint64_t return_address =
      read_word(read_memory, registers.get_stack_pointer()).value_or(0);
  BranchRegisters before_call = registers;
  before_call.get_stack_pointer() += kWordBytes;
  for (std::uint64_t length = kMinCallBytes; length <= kMaxCallBytes; ++length) {
    before_call.rip = return_address - length;
    const auto branch = evaluate_branch(read_memory, before_call);
    if (branch && branch->transfer.kind == BranchKind::Call &&
        branch->next_address == return_address && branch->transfer.target == registers.rip) {
      return branch->transfer;
    }
  }
  const bool is_return =
      read_word(read_memory, registers.get_stack_pointer() - kWordBytes) == registers.rip;
  return {is_return ? BranchKind::Return : BranchKind::Jump, registers.rip,
          registers.get_stack_pointer()};
}

// Processors raise the fault at the branch; emulators may at the target.
std::optional<BadControlTransfer> find_noncanonical_transfer(const MemoryReader& read_memory,
                                                             const BranchRegisters& registers) {
  if (!is_canonical(registers.rip)) return reconstruct_transfer(read_memory, registers);
  const auto branch = evaluate_branch(read_memory, registers);
  if (!branch || is_canonical(branch->transfer.target)) return std::nullopt;
  return branch->transfer;
}

}  // namespace tocsin
