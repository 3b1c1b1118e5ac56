#include "trace/execution/native_instruction.h"

#include <Zydis/Zydis.h>

#include "trace/translation/code_loader.h"
#include "trace/translation/flags.h"

namespace tocsin {
namespace {

struct DecodedInstruction {
  ZydisDecodedInstruction header;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands;
};

std::optional<DecodedInstruction> decode_instruction(ByteView code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  DecodedInstruction decoded{};
  const ZyanStatus status = ZydisDecoderDecodeFull(&decoder, code.data(), code.size(),
                                                   &decoded.header, decoded.operands.data());
  return ZYAN_SUCCESS(status) ? std::optional(decoded) : std::nullopt;
}

// Returns std::nullopt for a register that is not in the register file.
std::optional<std::size_t> find_register_offset(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  if (whole >= ZYDIS_REGISTER_RAX && whole <= ZYDIS_REGISTER_R15) {
    const bool is_high_byte = name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH;
    return kRaxOffset + (whole - ZYDIS_REGISTER_RAX) * 8 + (is_high_byte ? 1 : 0);
  }
  if (whole >= ZYDIS_REGISTER_ZMM0 && whole <= ZYDIS_REGISTER_ZMM15) {
    return kVectorOffset + (whole - ZYDIS_REGISTER_ZMM0) * kVectorRegisterSize;
  }
  return std::nullopt;
}

NativeEffects::VectorState classify_vector_state(ZydisMnemonic mnemonic) {
  const std::string_view name = ZydisMnemonicGetString(mnemonic);
  if (name.find("xsave") != std::string_view::npos) return NativeEffects::VectorState::Saved;
  if (name.find("xrstor") != std::string_view::npos) return NativeEffects::VectorState::Restored;
  return name.starts_with("vzero") ? NativeEffects::VectorState::Used
                                   : NativeEffects::VectorState::Unused;
}

// A conditional write can leave the old value, so it also counts as a read.
bool is_read(const ZydisDecodedOperand& operand) {
  return (operand.actions & (ZYDIS_OPERAND_ACTION_MASK_READ | ZYDIS_OPERAND_ACTION_CONDWRITE)) != 0;
}

bool is_written(const ZydisDecodedOperand& operand) {
  return (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
}

class OperandAnalysis {
 public:
  OperandAnalysis(TraceState& state, Task& task, const DecodedInstruction& instruction)
      : state_(state), task_(task), header_(instruction.header) {
    effects_.vector_state = classify_vector_state(header_.mnemonic);
    effects_.is_nondeterministic =
        header_.mnemonic == ZYDIS_MNEMONIC_RDTSC || header_.mnemonic == ZYDIS_MNEMONIC_RDTSCP ||
        header_.mnemonic == ZYDIS_MNEMONIC_RDRAND || header_.mnemonic == ZYDIS_MNEMONIC_RDSEED;
    if (header_.mnemonic == ZYDIS_MNEMONIC_SYSENTER || header_.mnemonic == ZYDIS_MNEMONIC_SYSCALL ||
        header_.mnemonic == ZYDIS_MNEMONIC_INT) {
      reject_instruction("enters the kernel in a way that is not modelled");
    }
    for (const auto& operand : std::span(instruction.operands).first(header_.operand_count)) {
      if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) analyse_register(operand);
      if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) analyse_memory(operand);
    }
    analyse_flags();
    if (header_.mnemonic == ZYDIS_MNEMONIC_CALL) effects_.call_length = header_.length;
  }

  NativeEffects take_effects() { return std::move(effects_); }

 private:
  void reject_instruction(std::string_view reason) {
    state_.end_trace(
        TraceEnd::Unsupported,
        fmt::format("instruction {} at {} {}", ZydisMnemonicGetString(header_.mnemonic),
                    describe_location(state_.trace, state_.point.get_location()), reason));
  }

  void analyse_register(const ZydisDecodedOperand& operand) {
    const auto offset = find_register_offset(operand.reg.value);
    if (!offset) return;
    const bool is_vector = *offset >= kVectorOffset;
    if (is_vector) effects_.vector_state = NativeEffects::VectorState::Used;
    std::size_t size = std::min<std::size_t>(operand.size / 8, kVectorRegisterSize);
    if (is_read(operand)) {
      state_.path.pin_bytes(task_.registers.at(*offset), size);
    }
    if (!is_written(operand)) return;
    // These writes clear the rest of the register.
    if (is_vector && header_.encoding != ZYDIS_INSTRUCTION_ENCODING_LEGACY)
      size = kVectorRegisterSize;
    if (!is_vector && size == 4) size = 8;
    effects_.written_registers.push_back({*offset, size});
  }

  std::uint64_t pin_address_register(ZydisRegister name) {
    if (name == ZYDIS_REGISTER_RIP) return task_.registers.get_word(kRipOffset) + header_.length;
    if (name == ZYDIS_REGISTER_FS) return task_.registers.get_word(kFsBaseOffset);
    if (name == ZYDIS_REGISTER_GS) return task_.registers.get_word(kGsBaseOffset);
    const auto offset = find_register_offset(name);
    if (!offset) return 0;
    const unsigned width = ZydisRegisterGetWidth(ZYDIS_MACHINE_MODE_LONG_64, name);
    return state_.path.pin_value(state_.values.load(task_.registers.at(*offset), width));
  }

  void analyse_memory(const ZydisDecodedOperand& operand) {
    const auto& memory = operand.mem;
    if (memory.type == ZYDIS_MEMOP_TYPE_VSIB)
      return reject_instruction("uses a vector of addresses");
    const std::size_t size = operand.size / 8;
    // Zydis omits the index of xlat, and gives a push the address before the decrement.
    const auto index = header_.mnemonic == ZYDIS_MNEMONIC_XLAT ? ZYDIS_REGISTER_AL : memory.index;
    const bool is_push = operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN &&
                         memory.base == ZYDIS_REGISTER_RSP && is_written(operand);
    std::uint64_t address =
        pin_address_register(memory.base) + memory.disp.value - (is_push ? size : 0);
    address += pin_address_register(index) * std::max<std::uint64_t>(memory.scale, 1);
    address =
        (address & get_width_mask(header_.address_width)) + pin_address_register(memory.segment);
    if (is_read(operand) && effects_.vector_state != NativeEffects::VectorState::Saved) {
      for (const Value byte : state_.load_bytes(task_.get_memory(), address, size)) {
        state_.path.pin_value(byte);
      }
    }
    if (is_written(operand)) effects_.written_memory.push_back({address, size});
  }

  void analyse_flags() {
    if (header_.cpu_flags == nullptr) return;
    const ZydisAccessedFlags& flags = *header_.cpu_flags;
    const std::uint64_t written = flags.modified | flags.set_0 | flags.set_1 | flags.undefined;
    effects_.writes_flags = written != 0;
    // All flags become concrete together, so those that the instruction preserves are pinned too.
    const std::uint64_t pinned = flags.tested | (effects_.writes_flags ? ~written : 0);
    state_.path.pin_value(
        compute_flags(state_.values, state_.path, task_.registers.at(kFlagsThunkOffset), pinned));
  }

  TraceState& state_;
  Task& task_;
  const ZydisDecodedInstruction& header_;
  NativeEffects effects_;
};

// Lazy binding saves and restores the vector registers around the symbol lookup.
void restore_vector_shadows(RegisterFile& registers, const RegisterFile& saved_registers) {
  for (std::size_t index = kVectorOffset; index < kVectorOffset + sizeof(VectorRegisters);
       ++index) {
    const bool is_restored = registers.bytes[index] == saved_registers.bytes[index];
    registers.shadows[index] = is_restored ? saved_registers.shadows[index] : 0;
  }
}

}  // namespace

std::size_t measure_instruction(ByteView code) {
  const auto instruction = decode_instruction(code);
  return instruction ? instruction->header.length : 0;
}

NativeEffects prepare_native_instruction(TraceState& state, Task& task) {
  CodeBuffer buffer;
  const auto instruction =
      decode_instruction(read_code(task.get_memory(), task.registers.get_word(kRipOffset), buffer));
  if (!instruction) return {.is_decoded = false};
  return OperandAnalysis(state, task, *instruction).take_effects();
}

bool is_at_system_call(Task& task) {
  CodeBuffer buffer;
  return read_code(task.get_memory(), task.registers.get_word(kRipOffset), buffer)
      .starts_with(kSyscallInstruction);
}

void apply_native_effects(TraceState& state, Task& task, const NativeEffects& effects) {
  if (effects.call_length != 0) {
    state.push_frame(task, task.registers.get_word(kRspOffset), effects.call_length);
  }
  const Shadow shadow = effects.is_nondeterministic ? kNondeterministicShadow : 0;
  for (const auto [offset, size] : effects.written_registers) {
    std::fill_n(task.registers.at(offset).shadows, size, shadow);
  }
  for (const auto [address, size] : effects.written_memory) {
    task.get_memory().note_native_write(address, size);
  }
  if (effects.vector_state == NativeEffects::VectorState::Saved) {
    task.registers_at_xsave = task.registers;
  } else if (effects.vector_state == NativeEffects::VectorState::Restored) {
    restore_vector_shadows(task.registers, task.registers_at_xsave);
  }
}

}  // namespace tocsin
