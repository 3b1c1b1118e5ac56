#include "screening/linux/bug_breakpoints.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "platform/linux/process/ptrace_injection.h"

namespace tocsin {
namespace {

constexpr ByteView kTrapInstruction = "\xcc";
// Each hit costs two stops, which must not bring a round to the replica's limits.
constexpr std::size_t kMaxRoundHitCount = 1024;
// An execution filter that has moved the instruction has changed one of these.
constexpr std::size_t kComparedCodeBytes = 5;
// A stack pointer further above a frame may belong to another stack, such as a coroutine's.
constexpr std::uint64_t kMaxCallerFrameBytes = 4096;

bool is_executable_mmap(const TaskEvent& event) {
  if (event.kind != TaskEventKind::Seccomp) return false;
  const Registers registers = read_registers(event.task_id).value_or(Registers{});
  return registers.orig_rax == SYS_mmap && (registers.rdx & PROT_EXEC) != 0;
}

// Only execve maps a program, whereas a library can be loaded at any time.
bool is_program(const std::string& module, const ModuleImage& image) {
  return module.find(".so") == std::string::npos &&
         !image.get_frame_table().get_file().read_interpreter().empty();
}

}  // namespace

BugBreakpoints::BugBreakpoints(const std::vector<BugBreakpoint>& breakpoints,
                               const ReplicaSpec& build, const TaskTable& tasks)
    : breakpoints_(breakpoints), tasks_(tasks) {
  if (!breakpoints.empty()) images_.emplace(build);
}

bool BugBreakpoints::Activation::has_returned(int task_id, std::uint64_t stack_pointer) const {
  return (stack_pointer > return_slot && stack_pointer - return_slot <= kMaxCallerFrameBytes) ||
         read_task_word(task_id, return_slot) != return_address;
}

// A function that waits for further input continues in this round without another hit.
void BugBreakpoints::start_round() {
  std::erase_if(activations_, [](const auto& entry) {
    const auto& [task_id, activation] = entry;
    return activation.has_returned(
        task_id, read_blocked_syscall(task_id).value_or(BlockedSyscall()).stack_pointer);
  });
  if (hit_count_ <= kMaxRoundHitCount) hit_count_ = 0;
  has_hit_ = hit_count_ > 0 || !activations_.empty() || !step_addresses_.empty() ||
             !incomplete_process_ids_.empty();
}

bool BugBreakpoints::insert_breakpoints(int task_id, Sites& sites) {
  const ModuleMap modules = images_->read_modules(task_id);
  std::multimap<std::string, std::uint64_t> module_bases;
  for (const MemoryMapping& mapping : modules.get_mappings()) {
    if (!mapping.is_executable) continue;
    const auto [module, offset] = modules.to_code_address(mapping.start);
    module_bases.emplace(module, mapping.start - offset);
  }
  Sites new_sites;
  for (const auto& [location, is_function_entry] : breakpoints_) {
    const auto& [module, offset] = location;
    const ModuleImage* const image = images_->find_module(module);
    if (image == nullptr || !images_->list_aliases(module).empty()) return false;
    if (!module_bases.contains(module) && is_program(module, *image)) continue;
    if (module_bases.count(module) != 1) return false;
    const std::uint64_t address = module_bases.find(module)->second + offset;
    const ByteView expected_code = image->get_code(offset, kComparedCodeBytes);
    Bytes code = read_task_memory(task_id, address, expected_code.size());
    for (std::size_t index = 0; index < code.size(); ++index) {
      const auto site = sites.find(address + index);
      if (site != sites.end() && code[index] == kTrapInstruction[0])
        code[index] = site->second.original_byte;
    }
    if (code.empty() || code != expected_code) return false;
    new_sites[address].original_byte = code[0];
    new_sites[address].is_function_entry |= is_function_entry;
  }
  sites = std::move(new_sites);
  return std::ranges::all_of(sites, [&](const auto& entry) {
    return overwrite_task_memory(task_id, entry.first, kTrapInstruction);
  });
}

void BugBreakpoints::update_process(const TaskEvent& event, int process_id) {
  if (event.kind == TaskEventKind::Exec) sites_by_process_.erase(process_id);
  const auto [entry, is_new] = sites_by_process_.try_emplace(process_id);
  Sites& sites = entry->second;
  bool is_complete = !is_new && incomplete_process_ids_.erase(process_id) == 0;
  // A library that is loaded again has lost its breakpoints.
  const auto is_in_library = [this](const BugBreakpoint& breakpoint) {
    const ModuleImage* const image = images_->find_module(breakpoint.location.module);
    return image == nullptr || !is_program(breakpoint.location.module, *image);
  };
  if (is_executable_mmap(event) && std::ranges::any_of(breakpoints_, is_in_library)) {
    is_complete = false;
  } else if (!is_complete) {
    is_complete = insert_breakpoints(event.task_id, sites);
  }
  if (!is_complete) {
    incomplete_process_ids_.insert(process_id);
    has_hit_ = true;
  }
  if (!event.is_task_creation()) return;
  const auto child = tasks_.get_tasks().find(event.value);
  if (child == tasks_.get_tasks().end() || child->second.process_id == process_id) return;
  sites_by_process_[event.value] = sites;
  // The memory may have been copied while another thread had a breakpoint removed.
  if (has_hit_) incomplete_process_ids_.insert(event.value);
}

std::optional<ResumeMode> BugBreakpoints::handle_event(const TaskEvent& event) {
  if (!images_) return std::nullopt;
  const auto step = step_addresses_.extract(event.task_id);
  const auto task = tasks_.get_tasks().find(event.task_id);
  if (event.is_termination() || task == tasks_.get_tasks().end()) {
    activations_.erase(event.task_id);
    sites_by_process_.erase(event.task_id);
    incomplete_process_ids_.erase(event.task_id);
    return std::nullopt;
  }
  // If another stop has preceded the step, the task hits the breakpoint again.
  if (step) std::ignore = overwrite_task_memory(event.task_id, step.mapped(), kTrapInstruction);
  update_process(event, task->second.process_id);
  if (event.kind != TaskEventKind::Signal || event.value != SIGTRAP) return std::nullopt;
  return handle_trap(event.task_id, sites_by_process_.at(task->second.process_id));
}

std::optional<ResumeMode> BugBreakpoints::handle_trap(int task_id, const Sites& sites) {
  const int code = read_signal_info(task_id).code;
  if (code == TRAP_TRACE) return ResumeMode::Continue;
  std::optional<Registers> registers = read_registers(task_id);
  if (code != SI_KERNEL || !registers || !sites.contains(--registers->rip)) return std::nullopt;
  const Site& site = sites.at(registers->rip);
  has_hit_ = true;
  write_registers(task_id, *registers);
  if (!overwrite_task_memory(task_id, registers->rip, {&site.original_byte, 1}))
    return std::nullopt;
  if (++hit_count_ > kMaxRoundHitCount) return ResumeMode::Continue;
  if (site.is_function_entry) {
    activations_.insert(
        {task_id, {registers->rsp, read_task_word(task_id, registers->rsp).value_or(0)}});
  }
  step_addresses_[task_id] = registers->rip;
  return ResumeMode::Step;
}

}  // namespace tocsin
