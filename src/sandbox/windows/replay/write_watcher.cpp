#include "sandbox/windows/replay/write_watcher.h"

#include <algorithm>

#include "sandbox/windows/debug/function_code.h"
#include "sandbox/windows/debug/stack_unwinder.h"

namespace tocsin {
namespace {

constexpr std::array kAddressRegisters = {&CONTEXT::Dr0, &CONTEXT::Dr1, &CONTEXT::Dr2,
                                          &CONTEXT::Dr3};

std::vector<CodeAddress> list_returns(const TargetProcess& process, const CallFrame& frame) {
  std::vector<CodeAddress> returns;
  const PeImage& image = *process.find_module(frame.address.module)->image;
  for (const auto& [offset, code] :
       decode_function(image, frame.function_begin).value_or(FunctionCode())) {
    if (code.instruction.mnemonic == ZYDIS_MNEMONIC_RET)
      returns.push_back({frame.address.module, offset});
  }
  return returns;
}

}  // namespace

WriteWatcher::WriteWatcher(const TargetProcess& process, SlotWatch watch)
    : process_(process), watch_(std::move(watch)) {
  for (const auto& [id, thread] : process.get_threads()) watch_thread(thread);
}

void WriteWatcher::watch_thread(const TargetThread& thread) const {
  constexpr std::uint64_t kEightByteWrites = 0b1001;
  CONTEXT registers{.ContextFlags = CONTEXT_DEBUG_REGISTERS};
  for (std::size_t index = 0; index < watch_.addresses.size(); ++index) {
    registers.*kAddressRegisters.at(index) =
        watch_.addresses[index] - watch_.thread_pointer + thread.initial_stack_pointer;
    registers.Dr7 |= std::uint64_t{1} << 2 * index | kEightByteWrites << (16 + 4 * index);
  }
  SuspendThread(thread.handle);
  SetThreadContext(thread.handle, &registers);
  ResumeThread(thread.handle);
}

void WriteWatcher::handle_watchpoint(const StoppedThread& thread) {
  Store store{.stack_pointer = thread.registers.Rsp};
  if (const LoadedModule* module = process_.find_module(thread.registers.Rip)) {
    store.function_address =
        module->base + module->image->find_fragment(thread.registers.Rip - module->base)
                           .value_or(FunctionFragment())
                           .begin;
  }
  for (std::size_t index = 0; index < watch_.addresses.size(); ++index) {
    if ((thread.registers.Dr6 >> index & 1) == 0) continue;
    store.slot = watch_.addresses[index] - watch_.thread_pointer + thread.initial_stack_pointer;
    record_store(thread, store);
  }
}

void WriteWatcher::record_store(const StoppedThread& thread, const Store& store) {
  // A call or a push leaves the stack pointer at its slot.
  if (store.slot <= store.stack_pointer) {
    previous_store_ = corrupting_store_ = {};
    return;
  }
  const Store previous_store = std::exchange(previous_store_, store);
  if (write_) {
    write_->is_contiguous |= store.is_below(corrupting_store_);  // A copy may run backwards.
    return;
  }
  const std::vector<StackFrame> frames =
      list_stack_frames(process_, to_branch_registers(thread.registers));
  const auto owner = std::ranges::find_if(frames, [&](const StackFrame& frame) {
    return frame.first_saved_slot <= store.slot && store.slot <= frame.return_slot;
  });
  // The lowest word is watched only to show that the write is contiguous.
  const std::uint64_t lowest_slot =
      watch_.addresses.front() - watch_.thread_pointer + thread.initial_stack_pointer;
  if (owner == frames.end() || store.slot == lowest_slot) return;
  corrupting_store_ = store;
  const CorruptedSlot slot{
      store.slot == owner->return_slot ? SlotKind::ReturnAddress : SlotKind::SavedRegister,
      store.slot, static_cast<std::size_t>(owner - frames.begin())};
  write_ = ObservedWrite{{slot, to_call_frames(frames)},
                         previous_store.is_below(store),
                         list_returns(process_, owner->call)};
}

}  // namespace tocsin
