#include "trace/execution/initial_frames.h"

#include <algorithm>

#include "trace/translation/code_loader.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxFrameCount = 64;
constexpr std::size_t kMaxCachedStackCount = 1024;

std::uint64_t get_return_slot(const StackFrame& frame) { return frame.stack_pointer - 8; }

void find_canary(TraceState& state, const Task& task, std::uint64_t frame_start,
                 std::uint64_t return_slot) {
  const std::uint64_t canary = task.load_canary();
  frame_start = std::max(frame_start, return_slot - kMaxCanaryDistance);
  for (std::uint64_t address = return_slot - 8; address >= frame_start; address -= 8) {
    if (task.get_memory().load_word(address) == canary)
      return state.copies.note_probable_canary(address);
  }
}

}  // namespace

void InitialFrames::recover_call_stack(TraceState& state, BlockCache& blocks, Task& task,
                                       const Registers& registers) {
  AddressSpace& memory = task.get_memory();
  if (frames_by_stack_pointer_.size() == kMaxCachedStackCount) frames_by_stack_pointer_.clear();
  std::vector<StackFrame>& frames = frames_by_stack_pointer_[registers.rsp];
  const auto is_on_stack = [&memory](const StackFrame& frame) {
    return memory.load_word(get_return_slot(frame)) == frame.address;
  };
  if (frames.empty() || !std::all_of(frames.begin() + 1, frames.end(), is_on_stack)) {
    frames = unwinder_.list_frames(task.id, registers, memory.get_modules(), kMaxFrameCount);
  }
  for (std::size_t index = frames.size(); index-- > 1;) {
    const StackFrame& frame = frames[index];
    const CodeRegion region = find_code_region(state.trace, blocks, *task.process, frame.address);
    if (region.start == region.end) continue;
    task.call_stack.push_frame(get_return_slot(frame), region.get_location(frame.address),
                               region.is_runtime_library, 0);
    find_canary(state, task, frames[index - 1].stack_pointer, get_return_slot(frame));
  }
}

}  // namespace tocsin
