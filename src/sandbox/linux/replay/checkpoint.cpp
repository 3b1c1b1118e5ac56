#include "sandbox/linux/replay/checkpoint.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <tuple>

#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxCachedPageCount = 256;
constexpr std::size_t kMaxSavedPageCount = 1024;
// CPU time cannot be restored, and counts towards the process's RLIMIT_CPU.
constexpr Duration kMaxCpuTime = std::chrono::milliseconds(500);

// Returns the ID of the task that stops next, or 0 unless a step or an interrupt stopped it.
int wait_for_stop(int process_group_id) {
  const auto event = wait_for_task_event(process_group_id);
  const bool is_expected =
      event && (event->kind == TaskEventKind::Interrupted ||
                (event->kind == TaskEventKind::Signal && event->value == SIGTRAP));
  return is_expected ? event->task_id : 0;
}

// registers.rip is at a `syscall` instruction. Returns false unless the call succeeds.
bool inject_call(int process_group_id, int task_id, Registers registers, const SystemCall& call) {
  registers.rax = call.number;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9) =
      std::tuple_cat(call.arguments);
  write_registers(task_id, registers);
  // An interrupt, or the trap of an interrupted step, may be pending and stop the task first.
  for (int step_count = 0; step_count < 3; ++step_count) {
    resume_task(task_id, ResumeMode::Step);
    if (wait_for_stop(process_group_id) != task_id) return false;
    const Registers result = read_registers(task_id).value_or(registers);
    if (result.rip != registers.rip) {
      return call.number == SYS_brk ? result.rax == call.arguments[0]
                                    : static_cast<std::int64_t>(result.rax) >= 0;
    }
  }
  return false;
}

bool is_below_stack(const ModuleMap& modules, std::uint64_t address) {
  const auto next =
      std::ranges::upper_bound(modules.get_mappings(), address, {}, &MemoryMapping::start);
  return next != modules.get_mappings().end() && next->path == "[stack]";
}

}  // namespace

std::unique_ptr<Checkpoint> Checkpoint::create(int process_id, const std::vector<int>& task_ids) {
  auto checkpoint = std::make_unique<Checkpoint>(process_id);
  for (const int task_id : task_ids) {
    const auto registers = read_registers(task_id);
    if (!registers || static_cast<std::int64_t>(registers->orig_rax) >= 0 ||
        read_task_memory(task_id, registers->rip, kSyscallInstruction.size()) !=
            kSyscallInstruction) {
      return nullptr;
    }
    checkpoint->registers_by_task_[task_id] = *registers;
  }
  return checkpoint;
}

Checkpoint::Checkpoint(int process_id)
    : process_id_(process_id),
      initial_cpu_time_(read_process_cpu_time(process_id)),
      modules_(std::make_shared<ModuleMap>(process_id)) {}

Checkpoint::SavedPage* Checkpoint::save_page(std::uint64_t address, std::size_t max_page_count) {
  if (const auto entry = pages_.find(address); entry != pages_.end()) return &entry->second;
  if (pages_.size() >= max_page_count) return nullptr;
  SavedPage& page = pages_[address];
  if (read_task_range(process_id_, {address, page.bytes})) return &page;
  pages_.erase(address);
  return nullptr;
}

bool Checkpoint::read_page(std::uint64_t address, PageBytes& bytes) {
  const MemoryMapping* mapping = modules_->find_mapping(address);
  const SavedPage* page = mapping != nullptr && !mapping->is_shared && !mapping->is_reservation()
                              ? save_page(address, kMaxCachedPageCount)
                              : nullptr;
  if (page == nullptr || page->modified_end > 0)
    return read_task_range(process_id_, {address, bytes});
  bytes = page->bytes;
  return true;
}

void Checkpoint::save_range(std::uint64_t address, std::uint64_t size) {
  const auto save_part = [this](std::uint64_t start, std::size_t length) {
    const MemoryMapping* mapping = modules_->find_mapping(start);
    // The undo plan removes the mappings that the session made, but a stack cannot shrink.
    if (mapping == nullptr) return !is_below_stack(*modules_, start);
    if (mapping->is_reservation()) return true;
    if (mapping->is_shared || !mapping->is_writable) return false;
    const std::size_t offset = start % kPageSize;
    SavedPage* page = save_page(start - offset, kMaxSavedPageCount);
    if (page == nullptr) return false;
    page->modified_begin = std::min(page->modified_begin, offset);
    page->modified_end = std::max(page->modified_end, offset + length);
    return true;
  };
  is_valid_ = is_valid_ && size <= kMaxSavedPageCount * kPageSize &&
              visit_page_parts(address, size, save_part);
}

void Checkpoint::save_extended_state(int task_id) {
  if (is_valid_ && !extended_states_by_task_.contains(task_id)) {
    extended_states_by_task_[task_id] = read_extended_state(task_id);
  }
}

bool Checkpoint::can_restore() const {
  return is_valid_ && undo_plan_ &&
         read_process_cpu_time(process_id_) < initial_cpu_time_ + kMaxCpuTime;
}

bool Checkpoint::restore_memory() {
  std::vector<TaskMemoryRange> ranges;
  for (auto& [address, page] : pages_) {
    const std::size_t begin = std::exchange(page.modified_begin, kPageSize);
    const std::size_t end = std::exchange(page.modified_end, 0);
    if (begin < end)
      ranges.push_back({address + begin, std::span(page.bytes).subspan(begin, end - begin)});
  }
  const bool is_written = write_task_ranges(process_id_, ranges);
  if (pages_.size() > kMaxCachedPageCount) pages_.clear();
  return is_written;
}

bool Checkpoint::restore_process(int process_group_id) {
  const UndoPlan plan = *std::exchange(undo_plan_, std::nullopt);
  const auto run_call = [&](int task_id, const SystemCall& call) {
    return inject_call(process_group_id, task_id, registers_by_task_.at(task_id), call);
  };
  std::ranges::for_each(plan.running_task_ids, interrupt_task);
  for (std::set<int> task_ids = plan.running_task_ids; !task_ids.empty();) {
    if (task_ids.erase(wait_for_stop(process_group_id)) == 0) return false;
  }
  for (const int task_id : plan.running_task_ids) {
    if (!run_call(task_id, {SYS_getpid})) return false;  // This leaves no stop pending.
  }
  for (const SystemCall& call : plan.calls) {
    if (!run_call(process_id_, call)) return false;
  }
  for (const auto& [task_id, registers] : registers_by_task_) write_registers(task_id, registers);
  for (auto& [task_id, state] : std::exchange(extended_states_by_task_, {})) {
    if (!write_extended_state(task_id, std::move(state))) return false;
  }
  return restore_memory();
}

}  // namespace tocsin
