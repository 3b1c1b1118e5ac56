#include "execution_filter/linux/code/instruction.h"

#include <Zydis/Zydis.h>

#include <span>

namespace tocsin {
namespace {

constexpr ZydisMachineMode kMode = ZYDIS_MACHINE_MODE_LONG_64;
constexpr std::int64_t kCanaryDisplacement = 0x28;

runtime::Register convert_register(ZydisRegister name) {
  const unsigned number = name - ZYDIS_REGISTER_RAX;
  return number < runtime::kNoRegister ? number : runtime::kNoRegister;
}

runtime::Operand convert_address(const ZydisDecodedOperandMem& memory) {
  return {memory.disp.value, convert_register(memory.base), convert_register(memory.index),
          memory.scale};
}

bool is_thread_local(const ZydisDecodedOperandMem& memory) {
  return memory.segment == ZYDIS_REGISTER_FS || memory.segment == ZYDIS_REGISTER_GS;
}

ControlFlow classify_flow(const ZydisDecodedInstruction& decoded) {
  switch (decoded.mnemonic) {
    case ZYDIS_MNEMONIC_CALL:
      return ControlFlow::Call;
    case ZYDIS_MNEMONIC_JMP:
      return ControlFlow::Jump;
    case ZYDIS_MNEMONIC_RET:
      return ControlFlow::Return;
    case ZYDIS_MNEMONIC_INT3:
    case ZYDIS_MNEMONIC_UD2:
    case ZYDIS_MNEMONIC_HLT:
      return ControlFlow::Trap;
    default:
      return decoded.raw.imm[0].is_relative ? ControlFlow::ConditionalJump : ControlFlow::Next;
  }
}

void describe_store(const ZydisDecodedInstruction& decoded, const ZydisDecodedOperand& operand,
                    Instruction& instruction) {
  const std::string_view mnemonic = ZydisMnemonicGetString(decoded.mnemonic);
  if (operand.mem.type == ZYDIS_MEMOP_TYPE_VSIB || decoded.address_width != 64 ||
      mnemonic.find("maskmov") != std::string_view::npos ||
      mnemonic.find("compress") != std::string_view::npos) {
    instruction.has_unsupported_store = true;
    return;
  }
  runtime::WriteRule& rule = instruction.store.emplace();
  rule.destination = convert_address(operand.mem);
  rule.element_bytes = operand.size / 8;
  if ((decoded.attributes & ZYDIS_ATTRIB_HAS_REP) != 0) {
    rule.length = runtime::WriteLength::Counted;
    rule.count = runtime::kRcx;
  } else if (decoded.avx.mask.reg > ZYDIS_REGISTER_K0) {
    rule.length = runtime::WriteLength::Masked;
    rule.mask_register = decoded.avx.mask.reg - ZYDIS_REGISTER_K0;
    rule.lane_count = operand.element_count;
    rule.element_bytes = operand.element_size / 8;
  }
}

void describe_memory_operand(const ZydisDecodedInstruction& decoded,
                             const ZydisDecodedOperand& operand, Instruction& instruction) {
  const ZydisDecodedOperandMem& memory = operand.mem;
  if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_READ) != 0)
    instruction.load = convert_address(memory);
  if (memory.base == ZYDIS_REGISTER_RIP) {
    instruction.relative_reference = instruction.get_end() + memory.disp.value;
    instruction.relative_field_index = decoded.raw.disp.offset;
  } else if (is_thread_local(memory)) {
    instruction.reads_canary = memory.disp.value == kCanaryDisplacement;
  } else if (memory.base != ZYDIS_REGISTER_NONE || memory.index != ZYDIS_REGISTER_NONE) {
    const bool is_push_or_pop =
        memory.base == ZYDIS_REGISTER_RSP && operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN;
    if (is_push_or_pop) return;
    instruction.reads_memory |= (operand.actions & ZYDIS_OPERAND_ACTION_MASK_READ) != 0;
    if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0) {
      describe_store(decoded, operand, instruction);
    }
  }
}

void describe_indirect_target(const ZydisDecodedOperand& operand, Instruction& instruction) {
  runtime::Operand target;
  if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
    target.base = convert_register(operand.reg.value);
  } else if (instruction.relative_reference) {
    target.displacement = static_cast<std::int64_t>(*instruction.relative_reference);
  } else {
    target = convert_address(operand.mem);
    const bool is_absolute =
        target.base == runtime::kNoRegister && target.index == runtime::kNoRegister;
    if (is_absolute || is_thread_local(operand.mem)) return;
  }
  target.is_indirect = operand.type == ZYDIS_OPERAND_TYPE_MEMORY;
  instruction.indirect_target = target;
}

void describe_sum(ZydisMnemonic mnemonic, const ZydisDecodedOperand& source,
                  Instruction& instruction) {
  const bool is_memory = source.type == ZYDIS_OPERAND_TYPE_MEMORY;
  if (mnemonic == ZYDIS_MNEMONIC_MOV && source.type == ZYDIS_OPERAND_TYPE_REGISTER) {
    instruction.addend = convert_register(source.reg.value);
  } else if (mnemonic == ZYDIS_MNEMONIC_LEA) {
    const runtime::Operand address = convert_address(source.mem);
    instruction.addend = address.base;
    if (address.index != runtime::kNoRegister)
      instruction.summand = {.index = address.index, .scale = address.scale};
  } else if (mnemonic == ZYDIS_MNEMONIC_ADD && !(is_memory && is_thread_local(source.mem))) {
    instruction.addend = instruction.assigned_register;
    if (source.type == ZYDIS_OPERAND_TYPE_REGISTER)
      instruction.summand = {.base = convert_register(source.reg.value)};
    if (is_memory) {
      instruction.summand = convert_address(source.mem);
      instruction.summand->is_indirect = true;
      if (instruction.relative_reference)
        instruction.summand->displacement =
            static_cast<std::int64_t>(*instruction.relative_reference);
    }
  }
}

}  // namespace

std::optional<Instruction> decode_instruction(ByteView code, std::uint64_t offset) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, kMode, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction decoded;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands;
  if (code.empty() || !ZYAN_SUCCESS(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(),
                                                           &decoded, operands.data()))) {
    return std::nullopt;
  }
  Instruction instruction{offset, code.substr(0, decoded.length), classify_flow(decoded)};
  instruction.is_padding =
      decoded.mnemonic == ZYDIS_MNEMONIC_NOP || decoded.mnemonic == ZYDIS_MNEMONIC_INT3;
  instruction.modrm_index = decoded.raw.modrm.offset;
  for (const ZydisDecodedOperand& operand : std::span(operands).first(decoded.operand_count)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      describe_memory_operand(decoded, operand, instruction);
    } else if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
               operand.visibility != ZYDIS_OPERAND_VISIBILITY_HIDDEN) {
      const bool is_written = (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
      (is_written ? instruction.written_register : instruction.stored_register) =
          ZydisRegisterGetLargestEnclosing(kMode, operand.reg.value);
      (is_written ? instruction.assigned_register : instruction.source_register) =
          convert_register(ZydisRegisterGetLargestEnclosing(kMode, operand.reg.value));
    }
  }
  if (instruction.assigned_register != runtime::kNoRegister && decoded.operand_width == 64)
    describe_sum(decoded.mnemonic, operands[1], instruction);
  const auto& immediate = decoded.raw.imm[0];
  if (immediate.is_relative) {
    instruction.direct_target = instruction.get_end() + immediate.value.s;
    instruction.relative_field_index = immediate.offset;
  } else if (instruction.flow == ControlFlow::Call || instruction.flow == ControlFlow::Jump) {
    describe_indirect_target(operands[0], instruction);
  } else {
    instruction.immediate = code.substr(immediate.offset, immediate.size / 8);
  }
  return instruction;
}

}  // namespace tocsin
