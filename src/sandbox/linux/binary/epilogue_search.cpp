#include "sandbox/linux/binary/epilogue_search.h"

#include <algorithm>
#include <deque>
#include <set>

#include "platform/linux/process/ptrace.h"
#include "sandbox/instruction_decoding.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxInstructionCount = 4096;
constexpr std::size_t kReadBytes = 256;
constexpr std::uint64_t kWordBytes = 8;
constexpr std::array kSavedRegisters = {ZYDIS_REGISTER_RBX, ZYDIS_REGISTER_RBP, ZYDIS_REGISTER_R12,
                                        ZYDIS_REGISTER_R13, ZYDIS_REGISTER_R14, ZYDIS_REGISTER_R15};

struct CodePath {
  std::uint64_t address = 0;
  std::uint64_t stack_pointer = 0;
  std::optional<std::uint64_t> frame_pointer;  // Absent once the path has changed it.
  FrameSlots slots{};
};

bool is_register(const ZydisDecodedOperand& operand, ZydisRegister name) {
  return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value == name;
}

// A slot below initial_stack_pointer has been pushed on the path, so the register still has its
// value.
void pop_register(CodePath& path, ZydisRegister name, std::uint64_t initial_stack_pointer) {
  const auto* const saved = std::ranges::find(kSavedRegisters, name);
  if (saved != kSavedRegisters.end() && path.stack_pointer >= initial_stack_pointer)
    path.slots.saved_slots.at(saved - kSavedRegisters.begin()) = path.stack_pointer;
  path.stack_pointer += kWordBytes;
}

// Returns false if the instruction makes the stack pointer unknown.
bool track_stack_pointer(const DecodedInstruction& decoded, CodePath& path,
                         std::uint64_t initial_stack_pointer) {
  const ZydisMnemonic mnemonic = decoded.instruction.mnemonic;
  const ZydisDecodedOperand& target = decoded.operands[0];
  const ZydisDecodedOperand& source = decoded.operands[1];
  const bool writes_target = decoded.instruction.operand_count_visible > 0 &&
                             (target.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
  if (mnemonic == ZYDIS_MNEMONIC_PUSH) {
    path.stack_pointer -= kWordBytes;
  } else if (mnemonic == ZYDIS_MNEMONIC_POP) {
    pop_register(path, target.reg.value, initial_stack_pointer);
  } else if (mnemonic == ZYDIS_MNEMONIC_LEAVE) {
    if (!path.frame_pointer) return false;
    path.stack_pointer = *path.frame_pointer;
    pop_register(path, ZYDIS_REGISTER_RBP, initial_stack_pointer);
  } else if (writes_target && is_register(target, ZYDIS_REGISTER_RBP)) {
    const bool copies_stack_pointer =
        mnemonic == ZYDIS_MNEMONIC_MOV && is_register(source, ZYDIS_REGISTER_RSP);
    path.frame_pointer = copies_stack_pointer ? std::optional(path.stack_pointer) : std::nullopt;
  } else if (writes_target && is_register(target, ZYDIS_REGISTER_RSP)) {
    const bool is_immediate = source.type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
    if (is_immediate && (mnemonic == ZYDIS_MNEMONIC_ADD || mnemonic == ZYDIS_MNEMONIC_SUB)) {
      path.stack_pointer +=
          mnemonic == ZYDIS_MNEMONIC_ADD ? source.imm.value.s : -source.imm.value.s;
    } else if (path.frame_pointer && mnemonic == ZYDIS_MNEMONIC_MOV &&
               is_register(source, ZYDIS_REGISTER_RBP)) {
      path.stack_pointer = *path.frame_pointer;
    } else if (path.frame_pointer && mnemonic == ZYDIS_MNEMONIC_LEA &&
               source.mem.base == ZYDIS_REGISTER_RBP && source.mem.index == ZYDIS_REGISTER_NONE) {
      path.stack_pointer = *path.frame_pointer + source.mem.disp.value;
    } else {
      return false;
    }
  }
  return true;
}

// Keeps the latest window of a task's code.
class CodeReader {
 public:
  explicit CodeReader(int task_id) : task_id_(task_id) {}

  ByteView read_from(std::uint64_t address) {
    if (address < address_ || address + ZYDIS_MAX_INSTRUCTION_LENGTH > address_ + code_.size())
      code_ = read_task_memory(task_id_, address_ = address, kReadBytes);
    return ByteView(code_).substr(address - address_);
  }

 private:
  int task_id_;
  std::uint64_t address_ = 0;
  Bytes code_;
};

// After a call that never returns, a path runs into the next function. The ABI aligns the stack
// at each call, so such a path returns from a slot that is not aligned like a return address.
bool is_own_return(const CodePath& path, std::uint64_t stack_pointer, bool is_without_call) {
  constexpr std::uint64_t kStackAlignment = 16;
  return path.stack_pointer >= stack_pointer &&
         (path.stack_pointer % kStackAlignment == kWordBytes || is_without_call);
}

}  // namespace

std::optional<FrameSlots> search_epilogue(int task_id, std::uint64_t address,
                                          std::uint64_t stack_pointer,
                                          std::uint64_t frame_pointer) {
  std::set<std::uint64_t> visited_addresses;
  std::deque<CodePath> paths = {{address, stack_pointer, frame_pointer}};
  CodeReader code(task_id);
  bool is_first_path = true;
  for (; !paths.empty(); paths.pop_front(), is_first_path = false) {
    bool has_passed_call = false;
    for (CodePath path = paths.front(); visited_addresses.size() < kMaxInstructionCount &&
                                        visited_addresses.insert(path.address).second;) {
      const auto decoded = decode_instruction_bytes(code.read_from(path.address));
      if (!decoded || decoded->instruction.mnemonic == ZYDIS_MNEMONIC_UD2) break;
      const ZydisInstructionCategory category = decoded->instruction.meta.category;
      if (category == ZYDIS_CATEGORY_RET) {
        path.slots.return_slot = path.stack_pointer;
        if (is_own_return(path, stack_pointer, is_first_path && !has_passed_call))
          return path.slots;
        break;
      }
      has_passed_call |= category == ZYDIS_CATEGORY_CALL;
      path.address += decoded->instruction.length;
      if (category == ZYDIS_CATEGORY_COND_BR || category == ZYDIS_CATEGORY_UNCOND_BR) {
        if (decoded->operands[0].type != ZYDIS_OPERAND_TYPE_IMMEDIATE) break;
        if (category == ZYDIS_CATEGORY_COND_BR) paths.push_back(path);
        path.address += decoded->operands[0].imm.value.s;
      } else if (!track_stack_pointer(*decoded, path, stack_pointer)) {
        break;
      }
    }
  }
  return std::nullopt;
}

}  // namespace tocsin
