// RtlVirtualUnwind reads only its own process, and DbgHelp needs over 100 ms to start.
#include "sandbox/windows/debug/stack_unwinder.h"

#include <algorithm>

namespace tocsin {
namespace {

enum UnwindOperation : std::uint8_t {
  kPushRegister = 0,
  kAllocateLarge = 1,
  kAllocateSmall = 2,
  kSetFrameRegister = 3,
  kSaveRegister = 4,
  kSaveRegisterFar = 5,
};

// The number of two-byte slots of each operation.
constexpr std::array<std::size_t, 16> kSlotCounts = {1, 2, 1, 1, 2, 3, 1, 3,
                                                     2, 3, 1, 1, 1, 1, 1, 1};

class FrameUnwinder {
 public:
  FrameUnwinder(const TargetProcess& process, BranchRegisters& registers)
      : process_(process), registers_(registers) {}

  // Reverses the part of a prologue that lies before code_offset.
  void reverse_prologue(const UnwindInformation& information, std::uint64_t code_offset) {
    frame_base_ = information.frame_register == 0
                      ? registers_.get_stack_pointer()
                      : registers_.general[information.frame_register] - information.frame_offset;
    for (ByteView codes = information.codes; codes.size() >= 2;) {
      const std::uint8_t operation = codes[1] & 0xf;
      const std::uint8_t argument = codes[1] >> 4 & 0xf;
      const std::size_t slot_count =
          kSlotCounts[operation] + (operation == kAllocateLarge && argument != 0 ? 1 : 0);
      const std::uint64_t operand =
          slot_count == 3 ? decode_value<std::uint32_t>(codes.substr(2)).value_or(0)
                          : 8 * decode_value<std::uint16_t>(codes.substr(2)).value_or(0);
      if (static_cast<std::uint8_t>(codes[0]) <= code_offset)
        reverse_operation(operation, argument, operand);
      codes.remove_prefix(std::min(2 * slot_count, codes.size()));
    }
  }

  [[nodiscard]] std::uint64_t get_first_saved_slot() const {
    return first_saved_slot_.value_or(registers_.get_stack_pointer());
  }

 private:
  void reverse_operation(std::uint8_t operation, std::uint8_t argument, std::uint64_t operand) {
    std::uint64_t& stack_pointer = registers_.get_stack_pointer();
    if (operation == kPushRegister) {
      if (!first_saved_slot_) first_saved_slot_ = stack_pointer;
      registers_.general[argument] = process_.read_word(stack_pointer).value_or(0);
      stack_pointer += 8;
    } else if (operation == kAllocateLarge || operation == kAllocateSmall) {
      stack_pointer += operation == kAllocateLarge ? operand : 8 * (argument + 1);
    } else if (operation == kSetFrameRegister) {
      stack_pointer = frame_base_;
    } else if (operation == kSaveRegister || operation == kSaveRegisterFar) {
      registers_.general[argument] = process_.read_word(frame_base_ + operand).value_or(0);
    }
  }

  const TargetProcess& process_;
  BranchRegisters& registers_;
  std::uint64_t frame_base_ = 0;
  std::optional<std::uint64_t> first_saved_slot_;
};

}  // namespace

std::vector<StackFrame> list_stack_frames(const TargetProcess& process, BranchRegisters registers) {
  std::vector<StackFrame> frames;
  while (frames.size() < kMaxCallStackDepth) {
    const LoadedModule* module = process.find_module(registers.rip);
    if (module == nullptr || !process.is_executable(registers.rip)) break;
    const std::uint64_t offset = registers.rip - module->base;
    CallFrame call{.address = {module->name, offset},
                   .is_runtime_library = module->is_system_library};
    // A call that never returns can be the last instruction of its function.
    std::optional<FunctionFragment> fragment =
        module->image->find_fragment(frames.empty() ? offset : offset - 1);
    FrameUnwinder unwinder(process, registers);
    for (int length = 0; fragment && length < PeImage::kMaxChainLength; ++length) {
      call.function_begin = fragment->begin;
      call.function_end = fragment->end;
      const UnwindInformation information = module->image->get_unwind_information(*fragment);
      unwinder.reverse_prologue(information, length == 0 ? offset - fragment->begin : UINT8_MAX);
      fragment = information.parent;
    }
    std::uint64_t& stack_pointer = registers.get_stack_pointer();
    frames.push_back({std::move(call), unwinder.get_first_saved_slot(), stack_pointer});
    registers.rip = process.read_word(stack_pointer).value_or(0);
    stack_pointer += 8;
  }
  return frames;
}

CallFrames to_call_frames(const std::vector<StackFrame>& frames) {
  CallFrames calls(frames.size());
  std::ranges::transform(frames, calls.begin(), &StackFrame::call);
  return calls;
}

CodeAddress find_service_address(std::span<const CallFrame> frames) {
  const auto frame = std::ranges::find_if_not(frames, &CallFrame::is_runtime_library);
  return frame == frames.end() ? CodeAddress() : frame->address;
}

}  // namespace tocsin
