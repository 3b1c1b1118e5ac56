#include "execution_filter/linux/patching/trampolines.h"

#include <bit>
#include <cstring>

#include "execution_filter/linux/patching/patch_windows.h"

namespace tocsin {
namespace {

using namespace std::string_view_literals;

constexpr char kTrap = '\xcc';
constexpr char kCall = '\xe8';
constexpr char kJump = '\xe9';
constexpr ByteView kJumpOverJump = "\xeb\x05";
constexpr ByteView kReturnInsteadOfJump = "\xc3\xcc\xcc\xcc\xcc";
static_assert(kJumpOverJump.size() + kReturnInsteadOfJump.size() == kSkipPathBytes);
constexpr ByteView kSkipRedZone = "\x48\x8d\x64\x24\x80";        // lea rsp, [rsp - 128]
constexpr ByteView kDropReturnAddress = "\x48\x8d\x64\x24\x08";  // lea rsp, [rsp + 8]
constexpr ByteView kPushImmediate = "\x68";
constexpr ByteView kCallRelativeWord = "\xff\x15";      // call [rip + rel32]
constexpr ByteView kPushRelativeWord = "\xff\x35";      // push [rip + rel32]
constexpr ByteView kPopTarget = "\x8f\x44\x24\xf0";     // pop [rsp - 16]
constexpr ByteView kJumpToTarget = "\xff\x64\x24\xf8";  // jmp [rsp - 8]
constexpr char kCallToPushModrm = 0x20;                 // FF /2 becomes FF /6.

// The fast path of a store has its address in rdx, and the flags in rax.
constexpr std::int64_t kFastPathStackBytes = 128 + 16;
constexpr ByteView kPushScratchRegisters = "\x50\x52";  // push rax; push rdx
constexpr ByteView kSaveFlags = "\x9f\x0f\x90\xc0";     // lahf; seto al
// add al, 127; sahf; pop rdx; pop rax; lea rsp, [rsp + 128]
constexpr ByteView kLeaveFastPath = "\x04\x7f\x9e\x5a\x58\x48\x8d\xa4\x24\x80\0\0\0"sv;
constexpr ByteView kAlignToChunk = "\x48\x83\xe2\xf0";  // and rdx, -16
constexpr ByteView kCompareWord = "\x66\x83\x7a";       // cmp word [rdx + disp8], imm8
constexpr ByteView kSkipByteTest = "\x75\x0a";          // jne, over the next two
constexpr ByteView kTestByte = "\xf6\x42";              // test byte [rdx + disp8], imm8
constexpr ByteView kJumpIfNotZero = "\x0f\x85";
constexpr ByteView kComputeLineIndex = "\xc1\xea\x06\x0f\xb7\xd2";  // shr edx, 6; movzx edx, dx
constexpr ByteView kAddRelativeWord = "\x48\x03\x15";               // add rdx, [rip + rel32]
constexpr ByteView kTestLine = "\xf6\x02\x01";                      // test byte [rdx], 1
static_assert(runtime::kLineShift == 6);

// lea rdx, [operand], for use after kFastPathStackBytes have been pushed.
Bytes encode_address_load(const runtime::Operand& operand) {
  const bool has_base = operand.base != runtime::kNoRegister;
  const int base = has_base ? operand.base : runtime::kRbp;
  const int index = operand.index == runtime::kNoRegister ? runtime::kRsp : operand.index;
  const int scale_bits = std::countr_zero(std::max<unsigned>(operand.scale, 1));
  const auto displacement = std::bit_cast<std::array<char, 4>>(static_cast<std::int32_t>(
      operand.displacement + (operand.base == runtime::kRsp ? kFastPathStackBytes : 0)));
  Bytes code = {static_cast<char>(0x48 | index / 8 << 1 | base / 8), '\x8d',
                has_base ? '\x94' : '\x14',
                static_cast<char>(scale_bits << 6 | index % 8 << 3 | base % 8)};
  return code.append(displacement.begin(), displacement.end());
}

class Assembler {
 public:
  Assembler(const FunctionPlan& plan, const FragmentPlan& fragment, const PatchAddresses& addresses)
      : plan_(plan), fragment_(fragment), addresses_(addresses) {}

  Result<FragmentPatch> assemble() {
    patch_.code_address = to_address(fragment_.begin) + kJumpBytes + addresses_.mirror_displacement;
    // The data is aligned, and its length is constant.
    const std::size_t padding_bytes = -(patch_.code_address + fragment_.code.size()) % 8;
    code_.assign(fragment_.code.size() + padding_bytes, kTrap);
    emit_data();
    code_.append(8 - padding_bytes, kTrap);
    for (const PatchWindow& window : fragment_.windows) emit_window(window);
    for (const auto& [field_index, target] : jump_targets_) {
      const auto moved = patch_.trampoline_addresses.find(target);
      store_distance(field_index, field_index + 4,
                     moved == patch_.trampoline_addresses.end() ? target : moved->second);
    }
    if (is_out_of_reach_) {
      return make_error("address={:#x} is too far from the module's data", patch_.code_address);
    }
    return std::move(patch_);
  }

 private:
  [[nodiscard]] std::uint64_t to_address(std::uint64_t offset) const {
    return addresses_.module_base + offset;
  }
  [[nodiscard]] std::uint64_t get_next_address() const {
    return patch_.code_address + code_.size();
  }

  template <typename Value>
  std::uint64_t emit_value(const Value& value) {
    code_.append(reinterpret_cast<const char*>(&value), sizeof(value));
    return get_next_address() - sizeof(value);
  }

  void store_distance(std::size_t field_index, std::size_t origin_index, std::uint64_t target) {
    const auto distance = static_cast<std::int64_t>(target - patch_.code_address - origin_index);
    const auto field = static_cast<std::int32_t>(distance);
    is_out_of_reach_ |= field != distance;
    std::memcpy(&code_[field_index], &field, sizeof(field));
  }

  void emit_relative(ByteView opcode, std::uint64_t target) {
    code_.append(opcode).append(4, '\0');
    store_distance(code_.size() - 4, code_.size(), target);
  }

  void emit_jump(std::uint64_t target_offset) {
    code_.append(1, kJump).append(4, '\0');
    jump_targets_.emplace_back(code_.size() - 4, to_address(target_offset));
  }

  void emit_data() {
    entry_word_ = emit_value(addresses_.runtime_address + runtime::kEntryOffset);
    watched_lines_word_ = emit_value(addresses_.runtime_address + runtime::kStateOffset +
                                     offsetof(runtime::State, watched_lines));
    for (const PatchWindow& window : fragment_.windows) {
      for (const Instruction& instruction : window.instructions) {
        if (instruction.flow == ControlFlow::Call) {
          return_words_[instruction.offset] = emit_value(to_address(instruction.get_end()));
        }
        const auto planned = plan_.hooks.find(instruction.offset);
        if (planned == plan_.hooks.end()) continue;
        runtime::Hook hook = planned->second.hook;
        if (instruction.relative_reference) {
          hook.target.displacement += static_cast<std::int64_t>(addresses_.module_base);
        }
        hook_addresses_[instruction.offset] = emit_value(hook);
      }
    }
  }

  void emit_window(const PatchWindow& window) {
    const Instruction& first = window.instructions.front();
    const Instruction& last = window.instructions.back();
    Bytes& replacement = patch_.windows[to_address(first.offset)];
    replacement.assign(last.get_end() - first.offset, kTrap);
    if (window.has_jump) {
      // A call in place of a call keeps the processor's prediction of returns intact.
      const bool is_call = first.flow == ControlFlow::Call && first.bytes.size() == kJumpBytes;
      replacement[0] = is_call ? kCall : kJump;
      std::memcpy(&replacement[1], &addresses_.mirror_displacement, 4);
      const std::size_t mirror_index = first.offset - fragment_.begin;
      code_[mirror_index] = kJump;
      store_distance(mirror_index + 1, mirror_index + kJumpBytes, get_next_address());
      if (is_call) code_ += kDropReturnAddress;
    }
    for (const Instruction& instruction : window.instructions) {
      patch_.trampoline_addresses[to_address(instruction.offset)] = get_next_address();
      if (hook_addresses_.contains(instruction.offset)) emit_hook(instruction);
      patch_.original_addresses[get_next_address()] = to_address(instruction.offset);
      emit_instruction(instruction);
    }
    if (last.falls_through()) emit_jump(last.get_end());
  }

  void emit_hook(const Instruction& instruction) {
    const runtime::Hook& hook = plan_.hooks.at(instruction.offset).hook;
    if ((hook.steps & ~(runtime::kLimitToFrame | runtime::kLimitToAllocation)) != 0 ||
        hook.write.length != runtime::WriteLength::Fixed ||
        hook.write.element_bytes > 1 << runtime::kLineShift) {
      return emit_runtime_call(instruction);
    }
    code_.append(kSkipRedZone).append(kPushScratchRegisters);
    code_.append(encode_address_load(hook.write.destination)).append(kSaveFlags);
    const std::vector<std::size_t> failure_jump_ends = emit_store_tests(hook);
    code_.append(kLeaveFastPath).append(1, kJump).append(4, '\0');
    const std::size_t success_jump_end = code_.size();
    for (const std::size_t end : failure_jump_ends)
      store_distance(end - 4, end, get_next_address());
    for (const std::uint64_t address : std::exchange(speculative_loads_, {})) {
      patch_.trampoline_addresses[address] = get_next_address();
    }
    code_ += kLeaveFastPath;
    emit_runtime_call(instruction);
    store_distance(success_jump_end - 4, success_jump_end, get_next_address());
  }

  // Cheap forms of the runtime's own first tests, which most stores of a loop pass. Returns the end
  // of each jump that is taken otherwise.
  std::vector<std::size_t> emit_store_tests(const runtime::Hook& hook) {
    std::vector<std::size_t> jump_ends;
    const auto emit_failure_jump = [&] {
      jump_ends.push_back(code_.append(kJumpIfNotZero).append(4, '\0').size());
    };
    if ((hook.steps & runtime::kLimitToAllocation) != 0) {
      code_ += kAlignToChunk;
      // A size word is odd, and its highest bytes are zero.
      for (char word = 8; word < hook.write.element_bytes + 15; word += 16) {
        speculative_loads_.push_back(get_next_address());
        code_.append(kCompareWord).append({static_cast<char>(word + 6), 0}).append(kSkipByteTest);
        code_.append(kTestByte).append({word, 1});
        emit_failure_jump();
      }
    }
    if (hook.can_skip_writes) {
      code_ += kComputeLineIndex;
      emit_relative(kAddRelativeWord, watched_lines_word_);
      code_ += kTestLine;
      emit_failure_jump();
    }
    return jump_ends;
  }

  // See runtime/entry.cpp for the other side.
  void emit_runtime_call(const Instruction& instruction) {
    code_.append(kSkipRedZone).append(kPushImmediate).append(4, '\0');
    const std::size_t field_index = code_.size() - 4;
    emit_relative(kCallRelativeWord, entry_word_);
    store_distance(field_index, code_.size(), hook_addresses_.at(instruction.offset));
    code_ += kJumpOverJump;
    if (instruction.flow == ControlFlow::Jump) {
      code_ += kReturnInsteadOfJump;
    } else {
      emit_jump(instruction.get_end());
    }
  }

  void emit_instruction(const Instruction& instruction) {
    const bool is_call = instruction.flow == ControlFlow::Call;
    if (instruction.flow == ControlFlow::ConditionalJump) {
      // Not every condition has a 32-bit form, so it branches to a jump.
      const std::size_t field_bytes = instruction.bytes.size() - instruction.relative_field_index;
      code_.append(instruction.bytes.substr(0, instruction.relative_field_index));
      code_.append(1, kJumpOverJump.size()).append(field_bytes - 1, '\0').append(kJumpOverJump);
    } else if (!instruction.direct_target) {
      const std::size_t index = code_.size();
      code_ += instruction.bytes;
      if (instruction.relative_reference) {
        store_distance(index + instruction.relative_field_index, code_.size(),
                       to_address(*instruction.relative_reference));
      }
      if (!is_call) return;
      code_[index + instruction.modrm_index] |= kCallToPushModrm;
      code_ += kPopTarget;
    }
    if (is_call) emit_relative(kPushRelativeWord, return_words_.at(instruction.offset));
    if (instruction.direct_target) {
      emit_jump(*instruction.direct_target);
    } else {
      code_ += kJumpToTarget;
    }
  }

  const FunctionPlan& plan_;
  const FragmentPlan& fragment_;
  const PatchAddresses& addresses_;
  FragmentPatch patch_;
  Bytes& code_ = patch_.code;
  std::uint64_t entry_word_ = 0;
  std::uint64_t watched_lines_word_ = 0;
  std::vector<std::uint64_t> speculative_loads_;  // One that faults continues in the runtime.
  // By the instruction's offset.
  std::map<std::uint64_t, std::uint64_t> hook_addresses_;
  std::map<std::uint64_t, std::uint64_t> return_words_;
  std::vector<std::pair<std::size_t, std::uint64_t>> jump_targets_;
  bool is_out_of_reach_ = false;
};

}  // namespace

bool is_patched_window(ByteView code) {
  return !code.empty() && (code[0] == kTrap || code[0] == kCall || code[0] == kJump) &&
         code.find_first_not_of(kTrapOpcodes, 1) == ByteView::npos;
}

Result<FragmentPatch> assemble_patch(const FunctionPlan& plan, const FragmentPlan& fragment,
                                     const PatchAddresses& addresses) {
  return Assembler(plan, fragment, addresses).assemble();
}

}  // namespace tocsin
