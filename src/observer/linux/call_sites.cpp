#include "observer/linux/call_sites.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "platform/linux/process/ptrace.h"
#include "platform/linux/process/watched_calls.h"
#include "sandbox/instruction_decoding.h"

namespace tocsin {
namespace {

// A short jump reaches 128 bytes, and decoding from any byte soon meets the true boundaries.
constexpr std::size_t kContextBytes = 160;
constexpr std::size_t kNearJumpRangeBytes = 16 << 10;
constexpr std::size_t kMaxNumberDistance = 16;  // In instructions.

struct Instruction {
  std::size_t offset = 0;
  DecodedInstruction decoded;
};

std::vector<Instruction> decode_range(ByteView code, std::size_t begin, std::size_t end) {
  std::vector<Instruction> instructions;
  for (std::size_t offset = begin; offset < std::min(end, code.size());) {
    const auto decoded = decode_instruction_bytes(code.substr(offset));
    if (decoded) instructions.push_back({offset, *decoded});
    offset += decoded ? decoded->instruction.length : 1;
  }
  return instructions;
}

bool is_accumulator(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
         (operand.reg.value == ZYDIS_REGISTER_RAX || operand.reg.value == ZYDIS_REGISTER_EAX);
}

bool is_watched_number(std::uint64_t number) {
  return number == SYS_mmap ||
         std::ranges::count(kWriteCalls, static_cast<int>(number), &WriteCall::number) > 0;
}

// Data can hold the bytes of `syscall` too. Code sets the call's number, or compares its result.
bool may_be_watched(std::span<const Instruction> previous, ByteView following) {
  const auto next = decode_instruction_bytes(following);
  const bool tests_result =
      next && next->instruction.mnemonic == ZYDIS_MNEMONIC_CMP && is_accumulator(next->operands[0]);
  previous = previous.last(std::min(previous.size(), kMaxNumberDistance));
  bool has_other_path = false;
  // NOLINTNEXTLINE(modernize-loop-convert): clang-tidy 14 cannot compile std::views::reverse.
  for (auto entry = previous.rbegin(); entry != previous.rend(); ++entry) {
    const auto& [instruction, operands] = entry->decoded;
    has_other_path |= instruction.meta.category == ZYDIS_CATEGORY_UNCOND_BR ||
                      instruction.meta.category == ZYDIS_CATEGORY_RET;
    if (!is_accumulator(operands[0]) ||
        (operands[0].actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0)
      continue;
    if (instruction.mnemonic == ZYDIS_MNEMONIC_XOR) return has_other_path && tests_result;
    if (instruction.mnemonic != ZYDIS_MNEMONIC_MOV && instruction.mnemonic != ZYDIS_MNEMONIC_MOVSXD)
      break;
    return operands[1].type != ZYDIS_OPERAND_TYPE_IMMEDIATE ||
           is_watched_number(operands[1].imm.value.u) || (has_other_path && tests_result);
  }
  return tests_result;
}

bool is_movable(const ZydisDecodedInstruction& instruction) {
  constexpr std::array kMnemonics = {
      ZYDIS_MNEMONIC_MOV, ZYDIS_MNEMONIC_MOVSXD, ZYDIS_MNEMONIC_MOVZX, ZYDIS_MNEMONIC_LEA,
      ZYDIS_MNEMONIC_XOR, ZYDIS_MNEMONIC_OR,     ZYDIS_MNEMONIC_AND,   ZYDIS_MNEMONIC_NOP};
  return std::ranges::count(kMnemonics, instruction.mnemonic) > 0 &&
         (instruction.attributes & ZYDIS_ATTRIB_IS_RELATIVE) == 0;
}

// Whether a branch leads to an offset in (begin, end).
bool has_inner_target(ByteView code, std::span<const Instruction> nearby, std::size_t begin,
                      std::size_t end) {
  const auto is_inner = [&](std::size_t target) { return target > begin && target < end; };
  for (const auto& [offset, decoded] : nearby) {
    const auto& immediate = decoded.instruction.raw.imm[0];
    if (immediate.is_relative != 0 &&
        is_inner(offset + decoded.instruction.length + immediate.value.s))
      return true;
  }
  const std::size_t last = std::min(code.size(), end + kNearJumpRangeBytes);
  for (std::size_t offset = begin - std::min(begin, kNearJumpRangeBytes);
       offset + kJumpBytes <= last; ++offset) {
    if (code[offset] != '\xe9' && (code[offset] & 0xf0) != 0x80) continue;
    std::int32_t displacement = 0;
    std::memcpy(&displacement, &code[offset + 1], sizeof(displacement));
    if (is_inner(offset + kJumpBytes + displacement)) return true;
  }
  return false;
}

std::optional<CallSite> examine_call(ByteView code, std::size_t call_offset) {
  std::vector<Instruction> previous =
      decode_range(code, call_offset - std::min(call_offset, kContextBytes), call_offset);
  if (!may_be_watched(previous, code.substr(call_offset + kSyscallInstruction.size())))
    return std::nullopt;
  std::size_t begin = call_offset;
  std::size_t count = 0;
  // NOLINTNEXTLINE(modernize-loop-convert): clang-tidy 14 cannot compile std::views::reverse.
  for (auto entry = previous.rbegin(); call_offset - begin < kJumpBytes; ++entry, ++count) {
    if (entry == previous.rend() || entry->offset + entry->decoded.instruction.length != begin ||
        !is_movable(entry->decoded.instruction))
      return std::nullopt;
    begin = entry->offset;
  }
  if (count > 1) {
    std::ranges::move(decode_range(code, call_offset, call_offset + kContextBytes),
                      std::back_inserter(previous));
    if (has_inner_target(code, previous, begin, begin + kJumpBytes)) return std::nullopt;
  }
  return CallSite{begin, Bytes(code.substr(begin, call_offset - begin))};
}

// Most calls directly follow their constant number, and need no decoding.
bool has_unwatched_number(ByteView code, std::size_t call_offset) {
  if (call_offset < kJumpBytes || code[call_offset - kJumpBytes] != '\xb8') return false;
  std::uint32_t number = 0;
  std::memcpy(&number, &code[call_offset - sizeof(number)], sizeof(number));
  return number <= UINT16_MAX && !is_watched_number(number);
}

}  // namespace

std::vector<CallSite> find_call_sites(ByteView code) {
  std::vector<CallSite> sites;
  for (std::size_t offset = code.find(kSyscallInstruction); offset != ByteView::npos;
       offset = code.find(kSyscallInstruction, offset + 1)) {
    if (has_unwatched_number(code, offset)) continue;
    if (std::optional<CallSite> site = examine_call(code, offset))
      sites.push_back(std::move(*site));
  }
  return sites;
}

}  // namespace tocsin
