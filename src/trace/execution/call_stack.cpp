#include "trace/execution/call_stack.h"

#include <algorithm>

#include "common/hash.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kSlotSize = 8;

}  // namespace

CallStack CallStack::make_child_stack() const {
  CallStack child;
  child.frames_.back().callers = frames_.back().callers;
  child.frames_.back().activation_id = frames_.back().activation_id;
  return child;
}

void CallStack::push_frame(std::uint64_t return_slot, CodeLocation return_location,
                           bool is_from_runtime_library, std::uint64_t activation_id) {
  discard_frames_below(return_slot + 1);
  Frame frame = frames_.back();
  frame.return_slot = frame.lowest_slot = return_slot;
  frame.return_offset = return_location.offset;
  frame.is_from_runtime_library = is_from_runtime_library;
  if (!is_from_runtime_library) {
    frame.callers = {return_location, frame.callers[0], frame.callers[1]};
    frame.activation_id = activation_id;
  }
  frames_.push_back(frame);
}

void CallStack::note_canary_store(std::uint64_t address) {
  Frame& frame = frames_.back();
  if (frame.lowest_slot == frame.return_slot && frame.return_slot - address <= kMaxCanaryDistance) {
    frame.lowest_slot = address;
  }
}

const CallStack::Frame& CallStack::find_frame(std::uint64_t address) const {
  return *std::prev(std::partition_point(
      std::next(frames_.begin()), frames_.end(),
      [address](const Frame& frame) { return frame.return_slot + kSlotSize > address; }));
}

bool CallStack::may_protect(std::uint64_t begin, std::uint64_t end) const {
  return find_frame(begin).lowest_slot < end;
}

std::optional<CorruptedObject> CallStack::find_protected_object(std::uint64_t address) const {
  const Frame& frame = find_frame(address);
  if (address >= frame.return_slot) return CorruptedObject::ReturnAddress;
  if (address >= frame.lowest_slot && address < frame.lowest_slot + kSlotSize) {
    return CorruptedObject::StackCanary;
  }
  return std::nullopt;
}

CodeContext CallStack::get_context(CodeLocation location, bool is_runtime_library) const {
  const Frame& frame = frames_.back();
  std::uint64_t hash = 0;
  for (const CodeLocation caller : frame.callers) hash = hash_values(hash, caller.offset);
  const bool has_caller = is_runtime_library && frame.callers[0] != CodeLocation{};
  return {location, has_caller ? frame.callers[0] : location, hash, frame.activation_id};
}

}  // namespace tocsin
