#include "sandbox/linux/corruption/boundary_watcher.h"

#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <csignal>

#include "platform/linux/process/watchpoints.h"
#include "sandbox/instruction_decoding.h"
#include "sandbox/linux/binary/allocator_discovery.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kTrapFlag = 0x100;
constexpr std::size_t kMaxStepCount = 1024;
// A pointer that one loop advances stays this near to the first slot's end.
constexpr std::uint64_t kMaxPointerDistance = std::uint64_t{1} << 20;

// In the order of ZYDIS_REGISTER_RAX and its successors.
std::array<std::uint64_t, 16> list_general_registers(const Registers& values) {
  return {values.rax, values.rcx, values.rdx, values.rbx, values.rsp, values.rbp,
          values.rsi, values.rdi, values.r8,  values.r9,  values.r10, values.r11,
          values.r12, values.r13, values.r14, values.r15};
}

std::uint64_t read_register(const Registers& registers, ZydisRegister name) {
  const auto values = list_general_registers(registers);
  const std::size_t index = name - ZYDIS_REGISTER_RAX;
  return index < values.size() ? values.at(index) : 0;
}

std::uint64_t compute_address(const ZydisDecodedOperand& operand, const Registers& registers,
                              std::uint64_t next_instruction) {
  const auto& memory = operand.mem;
  return (memory.segment == ZYDIS_REGISTER_FS ? registers.fs_base : 0) +
         (memory.base == ZYDIS_REGISTER_RIP ? next_instruction
                                            : read_register(registers, memory.base)) +
         read_register(registers, memory.index) * memory.scale + memory.disp.value;
}

}  // namespace

bool BoundaryWatcher::observe_event(const TaskEvent& event) {
  if (event.is_termination()) return false;
  const auto [entry, is_new] = tasks_.try_emplace(event.task_id);
  WatchedTask& task = entry->second;
  // execve clears the debug registers.
  if (is_new || event.kind == TaskEventKind::Exec) watch_words(event.task_id);
  if (!word_above_) word_above_ = read_task_word(event.task_id, boundary_);
  if (event.kind == TaskEventKind::Syscall) observe_system_call(event.task_id);
  const auto hits = read_watchpoint_hits(event);
  if (!task.run && hits.none()) return false;
  auto registers = read_registers(event.task_id);
  if (!registers) return false;
  if (!task.run) {
    if (hits[2]) {
      task = {};
      watch_words(event.task_id);
    }
    observe_stores(event.task_id, task, *registers, hits[0],
                   hits[1] && take_change_above(event.task_id));
    return true;
  }
  const bool is_step = event.kind == TaskEventKind::Signal && event.value == SIGTRAP &&
                       read_signal_info(event.task_id).code == TRAP_TRACE;
  if (is_step && task.run->is_at_crossing) record_write(event.task_id, *registers);
  if (!is_step || task.run->is_at_crossing) task.run->step_count = kMaxStepCount;
  advance_run(event.task_id, task, *registers);
  return is_step || hits.any();
}

void BoundaryWatcher::watch_words(int task_id, std::uint64_t return_slot) {
  const std::array addresses = {boundary_ - kSlotBytes, boundary_, return_slot};
  if (status_)
    status_ = set_write_watchpoints(task_id, std::span(addresses).first(return_slot == 0 ? 2 : 3));
}

void BoundaryWatcher::observe_system_call(int task_id) {
  const auto registers = read_registers(task_id);
  if (!registers || is_syscall_entry(*registers) || static_cast<std::int64_t>(registers->rax) <= 0)
    return;
  const std::uint64_t number = registers->orig_rax;
  // With MSG_TRUNC, the result can exceed the buffer's size.
  if ((number == SYS_read || number == SYS_pread64 || number == SYS_recvfrom) &&
      registers->rsi < boundary_ &&
      boundary_ - registers->rsi < std::min(registers->rax, registers->rdx) &&
      take_change_above(task_id))
    record_write(task_id, *registers, /*is_system_call=*/true);
}

// A masked store can trap on a word that it does not write.
bool BoundaryWatcher::take_change_above(int task_id) {
  const std::optional<std::uint64_t> word = read_task_word(task_id, boundary_);
  return std::exchange(word_above_, word) != word;
}

void BoundaryWatcher::observe_stores(int task_id, WatchedTask& task, const Registers& registers,
                                     bool is_below, bool is_above) {
  if (write_ || (!is_below && !is_above)) return;
  if (is_below && is_above) return record_write(task_id, registers);
  const ModuleMap modules(task_id);
  const auto frames = unwinder_.list_frames(task_id, registers, modules, 1);
  if (frames.empty() || frames.front().return_slot != registers.rsp ||
      !modules.is_runtime_library(registers.rip)) {
    if (!is_below) return;
    task = {.run = SteppedRun{registers}};
    watch_words(task_id);
    return advance_run(task_id, task, registers);
  }
  // The next call at this depth overwrites the return address, which ends this one's record.
  if (task.leaf_return_slot != registers.rsp) {
    task = {registers.rsp};
    watch_words(task_id, registers.rsp);
  }
  task.has_leaf_stored_below |= is_below;
  task.has_leaf_stored_above |= is_above;
  if (task.has_leaf_stored_below && task.has_leaf_stored_above) record_write(task_id, registers);
}

void BoundaryWatcher::advance_run(int task_id, WatchedTask& task, Registers registers) {
  const bool continues =
      task.run->step_count++ < kMaxStepCount && continue_run(task_id, *task.run, registers);
  if (!continues) {
    task.run.reset();
    std::ignore = take_change_above(task_id);
  }
  registers.eflags = continues ? registers.eflags | kTrapFlag : registers.eflags & ~kTrapFlag;
  write_registers(task_id, registers);
}

bool BoundaryWatcher::continue_run(int task_id, SteppedRun& run, const Registers& registers) const {
  const auto decoded = decode_instruction_bytes(
      read_task_memory(task_id, registers.rip, ZYDIS_MAX_INSTRUCTION_LENGTH));
  if (!decoded) return false;
  const ZydisDecodedInstruction& instruction = decoded->instruction;
  // An allocator can compute the pointer that it returns. pushf would keep the trap flag.
  if (instruction.meta.category == ZYDIS_CATEGORY_SYSCALL ||
      instruction.meta.category == ZYDIS_CATEGORY_INTERRUPT ||
      instruction.mnemonic == ZYDIS_MNEMONIC_PUSHFQ ||
      (instruction.mnemonic == ZYDIS_MNEMONIC_RET && registers.rax == boundary_))
    return false;
  const std::uint64_t next_instruction = registers.rip + instruction.length;
  for (const ZydisDecodedOperand& operand :
       std::span(decoded->operands).first(instruction.operand_count)) {
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY || operand.mem.type != ZYDIS_MEMOP_TYPE_MEM)
      continue;
    const std::uint64_t address = compute_address(operand, registers, next_instruction);
    const std::uint64_t end = address + operand.size / CHAR_BIT;
    for (std::uint64_t word = address;
         (operand.actions & ZYDIS_OPERAND_ACTION_MASK_READ) != 0 && word + kSlotBytes <= end;
         word += kSlotBytes) {
      if (read_task_word(task_id, word) == boundary_ && !run.written_addresses.contains(word))
        return false;
    }
    if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) continue;
    run.written_addresses.insert(address);
    if (end <= boundary_ || address >= boundary_ + kSlotBytes) continue;
    if (registers.rsp != run.start.rsp || instruction.avx.mask.reg > ZYDIS_REGISTER_K0)
      return false;
    // A loop may have advanced its pointer to the second slot before its last store to the first.
    const bool is_same_store = next_instruction == run.start.rip;
    const auto initial_values = list_general_registers(run.start);
    const auto is_advanced = [&](ZydisRegister name) {
      return read_register(run.start, name) == boundary_;
    };
    const std::ptrdiff_t advanced_count =
        is_same_store && (is_advanced(operand.mem.base) || is_advanced(operand.mem.index)) ? 1 : 0;
    const auto points_below = [&](ZydisRegister name) {
      return boundary_ - read_register(run.start, name) < kMaxPointerDistance;
    };
    run.is_at_crossing =
        std::ranges::count(initial_values, boundary_) == advanced_count &&
        (is_same_store || points_below(operand.mem.base) || points_below(operand.mem.index));
    return run.is_at_crossing;
  }
  return true;
}

void BoundaryWatcher::record_write(int task_id, const Registers& registers, bool is_system_call) {
  if (write_) return;
  // The boundary comes from another run, and a page can change its class.
  const ModuleMap modules(task_id);
  const MemoryMapping* const mapping = modules.find_mapping(boundary_ - 1);
  if (mapping == nullptr) return;
  const Allocation slot = find_allocation(discover_allocator(task_id, modules), boundary_ - 1,
                                          mapping->start, CachedMemory(task_id));
  if (slot.slot_end != boundary_ || boundary_ - slot.begin <= kSlotBytes) return;
  const auto frames = unwinder_.list_frames(task_id, registers, modules, kMaxCallStackDepth);
  write_ = {
      {{.kind = SlotKind::HeapBoundary, .address = boundary_, .allocation_address = slot.begin},
       unwinder_.describe_frames(task_id, frames, modules)},
      /*is_contiguous=*/true};
  write_->write.is_system_call = is_system_call;
}

Result<std::optional<ObservedWrite>> BoundaryWatcher::take_write() {
  TOCSIN_RETURN_IF_ERROR(status_);
  return std::move(write_);
}

}  // namespace tocsin
