#include "sandbox/linux/corruption/write_watcher.h"

#include <sys/syscall.h>

#include <algorithm>
#include <tuple>

#include "sandbox/linux/corruption/function_code.h"
#include "sandbox/linux/corruption/heap_walk.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

// memcpy may store the end of a range before its start.
constexpr std::uint64_t kMaxReorderedHitCount = 4;
constexpr std::uint64_t kPreviousInUseFlag =
    1;  // The only part of a size field that free() changes.
constexpr std::array<std::uint64_t, 7> kReceivingCalls = {
    SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg};

bool is_callee_saved_value(std::uint64_t value, const Registers& registers) {
  const std::array<std::uint64_t, 6> values = {registers.rbx, registers.rbp, registers.r12,
                                               registers.r13, registers.r14, registers.r15};
  return std::ranges::find(values, value) != values.end();
}

// A leaf function keeps its locals below the stack pointer, so a store at the stack pointer is an
// overflow, and not a call, if the same activation has just stored to the word below.
bool continues_leaf_store(const CallFrame& frame, const Registers& registers,
                          const Registers& previous) {
  const std::uint64_t previous_offset = frame.address.offset + (previous.rip - registers.rip);
  return frame.address.offset != frame.function_begin && previous_offset > frame.function_begin &&
         previous_offset <= frame.function_end;
}

}  // namespace

const WriteWatcher::WatchedWord* WriteWatcher::WatchedTask::find_preceding_store(
    std::size_t index) const {
  if (index == 0) return nullptr;
  const WatchedWord& below = words[index - 1];
  return below.address + kSlotBytes == words[index].address && below.last_store_hit + 1 >= hit_count
             ? &below
             : nullptr;
}

bool WriteWatcher::observe_event(const TaskEvent& event) {
  if (boundary_watcher_) return boundary_watcher_->observe_event(event);
  if (event.is_termination()) return false;
  // execve clears the debug registers.
  if (!tasks_.contains(event.task_id) || event.kind == TaskEventKind::Exec) arm_task(event.task_id);
  WatchedTask& task = tasks_.at(event.task_id);
  if (event.kind == TaskEventKind::Syscall) observe_system_call(task);
  const auto hits = read_watchpoint_hits(event);
  if (hits.none()) return false;
  if (task.awaits_owner) {
    count_entry(task);
    start_watching(task);
    return true;
  }
  if (const auto registers = read_registers(task.id)) observe_stores(task, hits, *registers, false);
  // A harmless store to the return slot shows that the entered function has returned. An
  // interpreter makes thousands more before it calls the real owner.
  if (watch_.region == SlotWatch::Region::Stack && !watch_.owner_entries.empty() &&
      !watch_.is_relative_to_entry && hits[task.words.size() - 1] &&
      std::ranges::none_of(task.words, [](const auto& word) { return word.write.has_value(); })) {
    for (WatchedWord& word : task.words) word = {word.address};
    await_owner(task);
  }
  return true;
}

void WriteWatcher::arm_task(int task_id) {
  WatchedTask& task = tasks_[task_id] = {task_id};
  std::vector<std::uint64_t> addresses = watch_.addresses;
  if (watch_.thread_pointer != 0) {
    const std::uint64_t thread_pointer = read_registers(task_id).value_or(Registers{}).fs_base;
    // glibc puts a thread's control block just above its stack. Any other stack, such as that of
    // the main thread or of a coroutine, is at a fixed address.
    constexpr std::uint64_t kMaxStackDepthBytes = std::uint64_t{8} << 20;
    if (watch_.thread_pointer - addresses.front() < kMaxStackDepthBytes) {
      for (std::uint64_t& address : addresses) address += thread_pointer - watch_.thread_pointer;
    }
  }
  // A corrupted stack pointer can lie outside user space.
  if (!watch_.is_relative_to_entry && std::ranges::max(addresses) >= kMappableEnd) return;
  for (const std::uint64_t address : addresses) {
    task.words.push_back({address, watch_.region == SlotWatch::Region::Heap
                                       ? read_task_word(task_id, address).value_or(0)
                                       : 0});
  }
  for (const std::uint64_t entry : watch_.owner_entries) task.entry_counts[entry] = 0;
  watch_.owner_entries.empty() ? start_watching(task) : await_owner(task);
}

void WriteWatcher::await_owner(WatchedTask& task) {
  task.awaits_owner = true;
  std::vector<std::uint64_t> entries;
  for (const auto& [entry, count] : task.entry_counts) entries.push_back(entry);
  if (status_) status_ = set_hardware_breakpoints(task.id, entries);
}

// Each candidate has run in the request that crashed, and the real owner has run last. So one that
// keeps running before another has started is a stale one. If not, a thorough watch follows.
void WriteWatcher::count_entry(WatchedTask& task) {
  constexpr std::size_t kMaxEarlyEntryCount = 4;
  if (task.entry_counts.size() == 1) return;
  const auto entry = task.entry_counts.find(read_registers(task.id).value_or(Registers{}).rip);
  if (entry != task.entry_counts.end() && ++entry->second > kMaxEarlyEntryCount &&
      std::ranges::any_of(task.entry_counts, [](const auto& other) { return other.second == 0; }))
    task.entry_counts.erase(entry);
}

void WriteWatcher::start_watching(WatchedTask& task) {
  task.awaits_owner = false;
  if (watch_.is_relative_to_entry) {
    for (WatchedWord& word : task.words)
      word.address += read_registers(task.id).value_or(Registers{}).rsp;
  }
  std::vector<std::uint64_t> addresses(task.words.size());
  std::ranges::transform(task.words, addresses.begin(), &WatchedWord::address);
  if (status_) status_ = set_write_watchpoints(task.id, addresses);
}

void WriteWatcher::observe_system_call(WatchedTask& task) {
  const auto registers = read_registers(task.id);
  if (!registers || std::ranges::count(kReceivingCalls, registers->orig_rax) == 0) return;
  std::bitset<kWatchpointCount> hits;
  for (std::size_t index = 0; index < task.words.size(); ++index) {
    WatchedWord& word = task.words[index];
    const std::uint64_t value = read_task_word(task.id, word.address).value_or(0);
    if (is_syscall_entry(*registers)) word.value = value;
    hits[index] = value != word.value;
  }
  // The kernel fills a range, so it has stored to the word below too, even if with its old value.
  if (hits.any() && static_cast<std::int64_t>(registers->rax) > 0) {
    observe_stores(task, hits | hits >> 1, *registers, true);
  }
}

void WriteWatcher::observe_stores(WatchedTask& task, std::bitset<kWatchpointCount> hits,
                                  const Registers& registers, bool is_system_call) {
  ++task.hit_count;
  for (std::size_t index = 0; index < task.words.size(); ++index) {
    WatchedWord& word = task.words[index];
    if (hits[index] && watch_.region == SlotWatch::Region::Stack) {
      observe_stack_store(task, index, registers);
    } else if (hits[index] && watch_.region == SlotWatch::Region::Heap) {
      observe_heap_store(task, index, registers);
    } else if (hits[index]) {
      observe_plain_store(task, word, registers);
    }
    if (!word.write) continue;
    if (word.write_hit == task.hit_count) word.write->write.is_system_call = is_system_call;
    word.write->is_contiguous |= watch_.region == SlotWatch::Region::Heap
                                     ? task.words[index - 1].last_store_hit != 0
                                     : task.hit_count - word.write_hit <= kMaxReorderedHitCount &&
                                           task.find_preceding_store(index) != nullptr;
  }
}

void WriteWatcher::observe_stack_store(WatchedTask& task, std::size_t index,
                                       const Registers& registers) {
  WatchedWord& word = task.words[index];
  const WatchedWord* below = task.find_preceding_store(index);
  std::optional<ObservedWrite> write;
  if (registers.rsp == word.address) {
    const bool continues_write = word.write && word.last_store_hit + 1 == task.hit_count &&
                                 word.last_store.rsp == registers.rsp;
    if (!continues_write && below != nullptr && below->last_store.rsp == registers.rsp) {
      write = find_control_slot(task.id, word.address, registers);
      if (write &&
          !continues_leaf_store(write->write.call_stack.front(), registers, below->last_store))
        write.reset();
    }
    if (!continues_write && !write) {  // A call or a push.
      word.may_be_control_slot = true;
      word.last_store_hit = 0;
      return;
    }
  } else if (registers.rsp < word.address && word.may_be_control_slot) {
    write = find_control_slot(task.id, word.address, registers);
  }
  if (write) {
    word.write = std::move(write);
    word.write_hit = task.hit_count;
  }
  word.may_be_control_slot = false;
  word.last_store_hit = task.hit_count;
  word.last_store = registers;
}

void WriteWatcher::observe_heap_store(WatchedTask& task, std::size_t index,
                                      const Registers& registers) {
  WatchedWord& word = task.words[index];
  const bool continues_write = word.write &&
                               word.last_store_hit + kMaxReorderedHitCount >= task.hit_count &&
                               word.last_store.rsp == registers.rsp;
  word.last_store_hit = task.hit_count;
  word.last_store = registers;
  if (index % 2 == 0) return;
  const std::uint64_t value = read_task_word(task.id, word.address).value_or(0);
  word.has_held_size |= can_be_size_field(word.value);
  if ((value ^ std::exchange(word.value, value)) <= kPreviousInUseFlag || continues_write ||
      !word.has_held_size)
    return;
  // The mappings of an arena grow, so they are read again.
  const ModuleMap modules(task.id);
  const std::optional<SlotWatch> damage = find_heap_damage(task.id, modules);
  word.write.reset();
  // The allocator breaks a chain for a moment too, but only with a valid size in this field.
  const WatchedWord* below = task.find_preceding_store(index);
  const bool continues_below = below != nullptr && below->last_store.rsp == registers.rsp;
  if (!damage || (damage->addresses.back() != word.address && !continues_below)) return;
  const auto allocation = find_allocation_before(task.id, modules, word.address);
  if (!allocation) return;
  const auto frames = unwinder_.list_frames(task.id, registers, modules, kMaxCallStackDepth);
  word.write = {
      {{.kind = SlotKind::HeapBoundary, .address = word.address, .allocation_address = *allocation},
       unwinder_.describe_frames(task.id, frames, modules)}};
  word.write_hit = task.hit_count;
}

void WriteWatcher::observe_plain_store(const WatchedTask& task, WatchedWord& word,
                                       const Registers& registers) {
  constexpr std::uint64_t kCanaryOffset = 0x28;  // In glibc's thread control block.
  const bool is_canary = watch_.region == SlotWatch::Region::Canary;
  const std::uint64_t previous_value =
      std::exchange(word.value, read_task_word(task.id, word.address).value_or(0));
  if (is_canary && (previous_value == word.value ||
                    previous_value != read_task_word(task.id, registers.fs_base + kCanaryOffset)))
    return;
  const ModuleMap& modules = get_modules(task.id, registers.rip);
  auto frames = unwinder_.list_frames(task.id, registers, modules, kMaxCallStackDepth);
  CorruptedSlot slot{SlotKind::CodePointer, watch_.code_address};
  if (is_canary) {
    const auto owner = std::ranges::find_if(
        frames, [&](const StackFrame& frame) { return frame.return_slot > word.address; });
    if (owner == frames.end() || owner->first_saved_slot != task.words.back().address + kSlotBytes)
      return;
    frames.erase(owner + 1, frames.end());
    slot = {SlotKind::SavedRegister, word.address, frames.size() - 1};
  }
  word.write = ObservedWrite{{slot, unwinder_.describe_frames(task.id, frames, modules)}};
  word.write_hit = task.hit_count;
}

std::optional<ObservedWrite> WriteWatcher::find_control_slot(int task_id, std::uint64_t address,
                                                             const Registers& registers) {
  const ModuleMap& modules = get_modules(task_id, registers.rip);
  auto frames = unwinder_.list_frames(task_id, registers, modules, kMaxCallStackDepth);
  // A function that realigns the stack finds its return address through a slot that is now
  // corrupted.
  for (StackFrame& frame :
       std::span(frames).first(watch_.is_relative_to_entry ? frames.size() : 0)) {
    if (read_task_word(task_id, frame.return_slot)) continue;
    frame.return_slot = frame.first_saved_slot = tasks_.at(task_id).words.back().address;
  }
  const auto owner = std::ranges::find_if(frames, [&](const StackFrame& frame) {
    return frame.return_slot == 0 || frame.return_slot >= address;
  });
  if (owner == frames.end() || owner->return_slot == 0 || address < owner->first_saved_slot ||
      owner->is_exception_dispatch) {
    return std::nullopt;
  }
  // A prologue may save a register with an ordinary store.
  if (owner == frames.begin() && address != owner->return_slot &&
      is_callee_saved_value(read_task_word(task_id, address).value_or(0), registers)) {
    return std::nullopt;
  }
  frames.erase(owner + 1, frames.end());
  const SlotKind kind =
      address == frames.back().return_slot ? SlotKind::ReturnAddress : SlotKind::SavedRegister;
  ObservedWrite observed{
      {{kind, address, frames.size() - 1}, unwinder_.describe_frames(task_id, frames, modules)}};
  observed.owner_returns =
      list_return_instructions(task_id, frames.back(), observed.write.call_stack.back());
  return observed;
}

const ModuleMap& WriteWatcher::get_modules(int task_id, std::uint64_t code_address) {
  if (!modules_ || modules_->find_mapping(code_address) == nullptr)
    modules_ = read_modules_(task_id);
  return *modules_;
}

Result<std::optional<ObservedWrite>> WriteWatcher::take_write() {
  if (boundary_watcher_) return boundary_watcher_->take_write();
  TOCSIN_RETURN_IF_ERROR(status_);
  // A later stack overflow is nearer to the crash. On the heap, the lower field misleads the walk.
  const auto get_rank = [](const WatchedWord& word) {
    const SlotKind kind = word.write->write.slot.kind;
    return std::tuple(word.write->is_contiguous, kind == SlotKind::ReturnAddress,
                      kind == SlotKind::HeapBoundary ? ~word.address : word.write_hit);
  };
  WatchedWord* best = nullptr;
  for (auto& [task_id, task] : tasks_) {
    for (WatchedWord& word : task.words) {
      if (word.write && (best == nullptr || get_rank(word) > get_rank(*best))) best = &word;
    }
  }
  return best == nullptr ? std::nullopt : std::move(best->write);
}

}  // namespace tocsin
