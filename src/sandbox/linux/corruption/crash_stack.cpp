#include "sandbox/linux/corruption/crash_stack.h"

#include <algorithm>
#include <cstring>

#include "platform/linux/process/watchpoints.h"
#include "sandbox/linux/corruption/function_code.h"

namespace tocsin {
namespace {

constexpr std::size_t kGuessedFrameCount = 2;

// A function that has returned with corrupted registers had saved at most six of them below its
// return address. These windows hold each of those slots together with the word below it.
void guess_saved_registers(std::uint64_t caller_stack_pointer, std::uint64_t thread_pointer,
                           std::vector<SlotWatch>& watches) {
  const std::uint64_t return_slot =
      caller_stack_pointer - caller_stack_pointer % kSlotBytes - kSlotBytes;
  for (const std::uint64_t top :
       {return_slot, return_slot - 3 * kSlotBytes, return_slot - 6 * kSlotBytes}) {
    watches.push_back(
        {.addresses = {top - 3 * kSlotBytes, top - 2 * kSlotBytes, top - kSlotBytes, top},
         .thread_pointer = thread_pointer,
         .is_guess = true});
  }
}

bool is_executable(const ModuleMap& modules, std::uint64_t address) {
  const MemoryMapping* mapping = modules.find_mapping(address);
  return mapping != nullptr && mapping->is_executable;
}

// Adds the start of the frame's function, if it is known and there is room.
void add_owner_entry(const StackFrame& frame, const CallFrame& described, SlotWatch& watch) {
  const std::uint64_t entry = frame.address - described.address.offset + described.function_begin;
  if (described.function_begin != 0 && watch.owner_entries.size() < kWatchpointCount &&
      std::ranges::count(watch.owner_entries, entry) == 0) {
    watch.owner_entries.push_back(entry);
  }
}

// The frame is gone, but its callees have left return addresses below the slot. One that belongs to
// the owner unwinds to that slot.
void guess_departed_owner(StackUnwinder& unwinder, int task_id, const ModuleMap& modules,
                          SlotWatch& watch) {
  constexpr std::uint64_t kMaxFrameBytes = 8192;
  constexpr std::size_t kMaxTrialCount = 32;
  const std::uint64_t slot = watch.addresses.back();
  const Bytes stack = read_task_memory(task_id, slot - kMaxFrameBytes, kMaxFrameBytes);
  std::size_t trial_count = 0;
  for (std::size_t offset = stack.size(); offset >= kSlotBytes && trial_count < kMaxTrialCount;
       offset -= kSlotBytes) {
    Registers registers{.rbp = slot - kSlotBytes, .rsp = slot - kMaxFrameBytes + offset};
    std::memcpy(&registers.rip, &stack[offset - kSlotBytes], kSlotBytes);
    if (!is_executable(modules, registers.rip) || modules.is_runtime_library(registers.rip))
      continue;
    ++trial_count;
    const auto frames = unwinder.list_frames(task_id, registers, modules, 1);
    if (frames.empty() || frames.front().return_slot != slot) continue;
    add_owner_entry(frames.front(), unwinder.describe_frames(task_id, frames, modules).front(),
                    watch);
  }
}

// Code that a call has entered, and that has pushed nothing, has the return address on top.
void find_entering_call(StackUnwinder& unwinder, int task_id, Registers registers,
                        const ModuleMap& modules, ReplayOutcome& outcome) {
  registers.rip = read_task_word(task_id, registers.rsp).value_or(0);
  registers.rsp += kSlotBytes;
  const auto frames = unwinder.list_frames(task_id, registers, modules, kMaxCallStackDepth);
  CallFrames call_stack = unwinder.describe_frames(task_id, frames, modules);
  if (call_stack.empty()) return;
  outcome.branch = find_call_instruction(task_id, frames.front(), call_stack.front());
  if (!outcome.branch.is_known()) return;
  call_stack.front().address = outcome.branch;
  outcome.call_stack = std::move(call_stack);
}

// Alignment can put up to two words between the canary and the saved registers.
std::optional<SlotWatch> find_canary(const std::vector<StackFrame>& frames,
                                     const ReplayOutcome& outcome, std::uint64_t thread_pointer) {
  for (std::size_t index = 0; index < outcome.call_stack.size(); ++index) {
    if (frames[index].return_slot == 0 ||
        to_string(outcome.call_stack[index].address) != outcome.code_location)
      continue;
    const std::uint64_t top = frames[index].first_saved_slot;
    SlotWatch watch{SlotWatch::Region::Canary,
                    {top - 3 * kSlotBytes, top - 2 * kSlotBytes, top - kSlotBytes},
                    thread_pointer};
    add_owner_entry(frames[index], outcome.call_stack[index], watch);
    return watch;
  }
  return std::nullopt;
}

}  // namespace

void inspect_crash_stack(StackUnwinder& unwinder, int task_id, const Fault& fault,
                         const ModuleMap& modules, ReplayOutcome& outcome) {
  Registers registers = fault.registers;
  std::vector<SlotWatch>& watches = outcome.damaged_slots;
  if (const auto& transfer = fault.transfer) {
    outcome.branch = modules.to_code_address(transfer->branch_address);
    if (transfer->kind == BranchKind::Return) {
      watches.push_back(
          make_return_slot_watch(transfer->stack_pointer - kSlotBytes, registers.fs_base));
      const auto frames =
          unwinder.list_frames(task_id, {.rip = transfer->branch_address}, modules, 1);
      if (!frames.empty() && !modules.is_runtime_library(transfer->branch_address)) {
        return add_owner_entry(frames.front(),
                               unwinder.describe_frames(task_id, frames, modules).front(),
                               watches.back());
      }
      return guess_departed_owner(unwinder, task_id, modules, watches.back());
    }
    registers.rip = transfer->branch_address;
    registers.rsp = transfer->stack_pointer + (transfer->kind == BranchKind::Call ? kSlotBytes : 0);
  } else if (outcome.end == ReplayEnd::Trap) {
    const std::uint64_t popped_slot = registers.rsp - kSlotBytes;
    if (modules.find_mapping(read_task_word(task_id, popped_slot).value_or(0)) ==
        modules.find_mapping(fault.instruction_address)) {
      watches.push_back(make_return_slot_watch(popped_slot, registers.fs_base));
    }
    outcome.filter_slot = {.region = SlotWatch::Region::Code,
                           .addresses = {fault.instruction_address & -kSlotBytes},
                           .code_address = fault.instruction_address};
    return find_entering_call(unwinder, task_id, registers, modules, outcome);
  }
  const auto frames = unwinder.list_frames(task_id, registers, modules, kMaxCallStackDepth);
  outcome.call_stack = unwinder.describe_frames(task_id, frames, modules);
  if (outcome.end == ReplayEnd::HardeningAbort) {
    outcome.filter_slot = find_canary(frames, outcome, registers.fs_base);
    return;
  }
  if (!frames.empty() && frames.back().return_slot != 0 &&
      !read_task_word(task_id, frames.back().return_slot)) {
    SlotWatch watch{.addresses = {-kSlotBytes, 0}, .is_relative_to_entry = true};
    add_owner_entry(frames.back(), outcome.call_stack.back(), watch);
    if (!watch.owner_entries.empty()) watches.push_back(std::move(watch));
  }
  if (const std::uint64_t slot = frames.empty() ? 0 : frames.back().return_slot;
      slot != 0 && !is_executable(modules, read_task_word(task_id, slot).value_or(registers.rip))) {
    watches.push_back(make_return_slot_watch(slot, registers.fs_base));
    add_owner_entry(frames.back(), outcome.call_stack.back(), watches.back());
  }
  if (!fault.is_from_instruction || fault.is_null_dereference) return;
  std::size_t guessed_count = 0;
  for (const StackFrame& frame : frames) {
    if (modules.is_runtime_library(frame.address) || guessed_count++ >= kGuessedFrameCount)
      continue;
    guess_saved_registers(frame.stack_pointer, registers.fs_base, watches);
  }
}

}  // namespace tocsin
