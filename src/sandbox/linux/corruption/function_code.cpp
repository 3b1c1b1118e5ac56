#include "sandbox/linux/corruption/function_code.h"

#include <Zydis/Zydis.h>

namespace tocsin {
namespace {

constexpr std::uint64_t kMaxFunctionBytes = std::uint64_t{1} << 20;

// Calls visit(module offset, instruction) in address order.
template <typename Visitor>
void visit_instructions(int task_id, const StackFrame& frame, const CallFrame& described,
                        Visitor visit) {
  const std::uint64_t module_start = frame.address - described.address.offset;
  const Bytes code = read_task_memory(
      task_id, module_start + described.function_begin,
      std::min(described.function_end - described.function_begin, kMaxFunctionBytes));
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecoderEnableMode(&decoder, ZYDIS_DECODER_MODE_MINIMAL, ZYAN_TRUE);
  ZydisDecodedInstruction instruction;
  for (std::size_t offset = 0; ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(
           &decoder, nullptr, code.data() + offset, code.size() - offset, &instruction));
       offset += instruction.length) {
    visit(described.function_begin + offset, instruction);
  }
}

}  // namespace

std::vector<CodeAddress> list_return_instructions(int task_id, const StackFrame& frame,
                                                  const CallFrame& described) {
  std::vector<CodeAddress> addresses;
  visit_instructions(task_id, frame, described, [&](std::uint64_t offset, const auto& instruction) {
    if (instruction.mnemonic == ZYDIS_MNEMONIC_RET)
      addresses.push_back({described.address.module, offset});
  });
  return addresses;
}

bool is_canary_failure_call(int task_id, const StackFrame& frame, const CallFrame& described) {
  constexpr std::int64_t kCanaryOffset = 0x28;  // From the thread pointer.
  constexpr std::uint8_t kFsPrefix = 0x64;
  // A compiler schedules other instructions between the comparison and its branch.
  constexpr std::size_t kMaxInstructionDistance = 8;
  const CodeAddress call = find_call_instruction(task_id, frame, described);
  bool is_reached = false;
  std::size_t distance = kMaxInstructionDistance;
  visit_instructions(task_id, frame, described, [&](std::uint64_t offset, const auto& instruction) {
    const auto& raw = instruction.raw;
    const bool reads_canary = raw.prefix_count > 0 && raw.prefixes[0].value == kFsPrefix &&
                              raw.disp.value == kCanaryOffset;
    distance = reads_canary ? 0 : distance + 1;
    const std::uint64_t next_offset = offset + instruction.length;
    if (distance > kMaxInstructionDistance) return;
    is_reached |= instruction.mnemonic == ZYDIS_MNEMONIC_JNZ &&
                  next_offset + raw.imm[0].value.s == call.offset;
    is_reached |= instruction.mnemonic == ZYDIS_MNEMONIC_JZ && next_offset == call.offset;
  });
  return call.is_known() && is_reached;
}

CodeAddress find_call_instruction(int task_id, const StackFrame& frame,
                                  const CallFrame& described) {
  CodeAddress address;
  visit_instructions(task_id, frame, described, [&](std::uint64_t offset, const auto& instruction) {
    if (instruction.mnemonic == ZYDIS_MNEMONIC_CALL &&
        offset + instruction.length == described.address.offset) {
      address = {described.address.module, offset};
    }
  });
  return address;
}

}  // namespace tocsin
