#pragma once

#include <Zydis/Zydis.h>

#include <array>
#include <optional>

#include "common/bytes.h"

namespace tocsin {

struct DecodedInstruction {
  ZydisDecodedInstruction instruction{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
};

// Decodes the x86-64 instruction at the start of `code`.
[[nodiscard]] inline std::optional<DecodedInstruction> decode_instruction_bytes(ByteView code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  DecodedInstruction result;
  if (!ZYAN_SUCCESS(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &result.instruction,
                                           result.operands.data()))) {
    return std::nullopt;
  }
  return result;
}

}  // namespace tocsin
