// A shadow copy of the return address and the callee-saved registers of one function. Records are
// keyed by stack address. A record that was never released is displaced when its address is used
// again: an exception may have left its frame, or a coroutine on a shared stack may restore it.
#include <algorithm>

#include "execution_filter/linux/runtime/support.h"

namespace tocsin::runtime {
namespace {

constexpr std::uint64_t kWordBytes = 8;
// The padding of a realigned frame can separate the canary from the saved registers.
constexpr std::uint64_t kMaxCanaryDistance = 128;
constexpr std::uint64_t kMaxLimitDistance = 2 * kMaxCanaryDistance;  // From the return address.

std::uint64_t get_saved_register(const Context& context, const ActiveFrame& frame,
                                 std::size_t index) {
  const std::int32_t offset = frame.hook->frame.saved_offsets[index];
  if (offset == 0) return context.registers[kCalleeSavedRegisters[index]];
  return access_memory(frame.return_slot + kWordBytes + offset);
}

void fill_record(const Context& context, const ActiveFrame& frame, FrameRecord& record) {
  record.function_id = frame.hook->function_id;
  record.return_address = access_memory(frame.return_slot);
  for (std::size_t index = 0; index < kCalleeSavedRegisters.size(); ++index) {
    record.saved_registers[index] = get_saved_register(context, frame, index);
  }
}

std::uint64_t hash_record(std::uint64_t return_slot, const FrameRecord& record) {
  // The seed is libc's random pointer guard, so that a client cannot compute a collision.
  std::uint64_t hash = 0;
  asm("mov %%fs:0x30, %0" : "=r"(hash));
  const auto add_word = [&](std::uint64_t word) {
    const auto product = static_cast<__uint128_t>(hash ^ word) * 0x9e3779b97f4a7c15;
    hash = static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
  };
  add_word(return_slot);
  add_word(record.function_id);
  add_word(record.return_address);
  for (const std::uint64_t word : record.saved_registers) add_word(word);
  return hash;
}

std::uint64_t hash_frame(const Context& context, const ActiveFrame& frame) {
  FrameRecord record;
  fill_record(context, frame, record);
  return hash_record(frame.return_slot, record);
}

void displace_record(std::uint64_t return_slot, const FrameRecord& record) {
  auto& table = runtime_state.displaced_frames;
  const std::uint64_t hash = hash_record(return_slot, record);
  if (std::uint32_t* const count = find_or_add_value(table, hash)) {
    ++*count;
    return;
  }
  const std::size_t index = table.get_first_index(hash) + hash % table.kWayCount;
  table.keys[index] = hash;
  table.values[index] = 1;
}

// Returns true after removing a displaced record that equals the frame.
bool take_displaced_record(const Context& context, const ActiveFrame& frame) {
  std::uint32_t* const count =
      find_value(runtime_state.displaced_frames, hash_frame(context, frame));
  if (count != nullptr && --*count == 0) remove_value(runtime_state.displaced_frames, *count);
  return count != nullptr;
}

// A bijection that spreads the equidistant return slots of a recursion over all sets.
std::uint64_t get_spill_key(std::uint64_t return_slot) {
  const std::uint64_t product = return_slot * 0xbf58476d1ce4e5b9;
  return product ^ (product >> 32);
}

const std::uint64_t* find_spilled_hash(std::uint64_t return_slot) {
  return find_value(runtime_state.spilled_frames, get_spill_key(return_slot));
}

void spill_record(const Context& context, const ActiveFrame& frame) {
  if (std::uint64_t* const hash =
          find_or_add_value(runtime_state.spilled_frames, get_spill_key(frame.return_slot)))
    *hash = hash_frame(context, frame);
}

void add_record(const Context& context, const ActiveFrame& frame) {
  if (frame.hook->can_skip_writes)
    watch_range(frame.return_slot - kMaxLimitDistance, frame.return_slot);
  FrameRecord* record = find_value(runtime_state.frames, frame.return_slot);
  if (record != nullptr) {
    displace_record(frame.return_slot, *record);
  } else {
    record = find_or_add_value(runtime_state.frames, frame.return_slot);
  }
  if (record == nullptr) return spill_record(context, frame);
  fill_record(context, frame, *record);
}

}  // namespace

ActiveFrame locate_frame(const Context& context, const Hook& hook) {
  const Operand& operand = hook.frame.frame_address;
  const std::uint64_t frame_address = evaluate_operand(context, operand);
  const std::uint64_t origin =
      operand.is_indirect ? context.registers[operand.base] : frame_address;
  return {frame_address - kWordBytes, origin + hook.frame.first_saved_offset, &hook};
}

void record_frame(const Context& context, const Hook& hook) {
  add_record(context, locate_frame(context, hook));
}

void verify_frame(const Context& context, const Hook& hook, ThreadRecord& thread) {
  const ActiveFrame frame = thread.frame = locate_frame(context, hook);
  const FrameRecord* const record = find_value(runtime_state.frames, frame.return_slot);
  if (record == nullptr || record->function_id != hook.function_id) {
    const std::uint64_t* const spilled_hash = find_spilled_hash(frame.return_slot);
    if (spilled_hash != nullptr && *spilled_hash == hash_frame(context, frame)) return;
    // An overflow can replace a frame pointer. Reading an unmapped slot would abandon the check.
    const Operand& address = hook.frame.frame_address;
    const bool is_mapped = record != nullptr || (address.base == kRsp && !address.is_indirect);
    if (!is_mapped) call_tracer(Request::AdoptFrame, hook, frame.return_slot);
    if (!take_displaced_record(context, frame) && is_mapped)
      call_tracer(Request::AdoptFrame, hook, frame.return_slot);
    return add_record(context, frame);
  }
  bool is_intact = access_memory(frame.return_slot) == record->return_address;
  for (std::size_t index = 0; index < kCalleeSavedRegisters.size(); ++index) {
    is_intact &= hook.frame.saved_offsets[index] == 0 ||
                 get_saved_register(context, frame, index) == record->saved_registers[index];
  }
  if (is_intact) return;
  if (take_displaced_record(context, frame)) return add_record(context, frame);
  call_tracer(Request::ReportHit, hook, kVerifyFrame);
}

void release_frame(const Context& context, ThreadRecord& thread) {
  thread.frame.return_slot = 0;
  if (const FrameRecord* const record = find_value(runtime_state.frames, context.registers[kRsp])) {
    remove_value(runtime_state.frames, *record);
  } else if (const std::uint64_t* const hash = find_spilled_hash(context.registers[kRsp])) {
    remove_value(runtime_state.spilled_frames, *hash);
  }
}

void save_stack(const Context& context, const Hook& hook) {
  const std::uint64_t begin = context.registers[kRsp];
  const ActiveFrame frame = locate_frame(context, hook);
  const std::uint64_t end =
      std::min(get_region(hook, begin).end, begin + sizeof(StackBackup::words));
  if (end <= frame.return_slot) return;
  StackBackup* const backup = find_or_add_value(runtime_state.stack_backups, begin);
  if (backup == nullptr) return;
  backup->first_protected_index = (find_frame_limit(frame, begin, end) - begin) / kWordBytes;
  backup->last_protected_index = (frame.return_slot - begin) / kWordBytes;
  backup->word_count = (end - begin) / kWordBytes;
  for (std::size_t index = 0; index < backup->word_count; ++index) {
    backup->words[index] = access_memory(begin + index * kWordBytes);
  }
}

void restore_stack(Context& context, const Hook& hook) {
  const StackBackup* const backup =
      find_value(runtime_state.stack_backups, context.registers[kRsp]);
  if (backup == nullptr) return;
  volatile std::uint64_t* const stack = &access_memory(context.registers[kRsp]);
  bool is_intact = true;
  for (std::size_t index = backup->first_protected_index; index <= backup->last_protected_index;
       ++index) {
    is_intact &= stack[index] == backup->words[index];
  }
  if (!is_intact) {
    const std::size_t last_index = backup->word_count - 1;
    const bool is_reversible = stack[last_index] == backup->words[last_index];
    if (call_tracer(Request::ReportHit, hook, is_reversible ? kRestoreStack : kVerifyFrame)) {
      for (std::size_t index = 0; index < last_index; ++index) {
        if (stack[index] != backup->words[index]) stack[index] = backup->words[index];
      }
      context.registers[kRax] = 0;
    }
  }
  remove_value(runtime_state.stack_backups, *backup);
}

std::uint64_t find_frame_limit(const ActiveFrame& frame, std::uint64_t begin, std::uint64_t end) {
  std::uint64_t limit = frame.first_saved_slot;
  if (begin >= frame.return_slot + kWordBytes || end <= limit - kMaxCanaryDistance) return kNoLimit;
  if (frame.hook->has_canary) {
    std::uint64_t canary = 0;
    asm("mov %%fs:0x28, %0" : "=r"(canary));
    // The highest copy is the canary or lies above it, so the limit is never inside a buffer.
    std::uint64_t distance = kWordBytes;
    while (distance <= kMaxCanaryDistance && access_memory(limit - distance) != canary) {
      distance += kWordBytes;
    }
    if (distance <= kMaxCanaryDistance) limit -= distance;
  }
  return limit < end ? limit : kNoLimit;
}

}  // namespace tocsin::runtime
