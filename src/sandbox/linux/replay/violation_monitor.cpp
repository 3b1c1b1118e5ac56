#include "sandbox/linux/replay/violation_monitor.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>
#include <csignal>
#include <set>

#include "platform/linux/process/ptrace_step.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/confinement/syscall_policy.h"
#include "sandbox/linux/corruption/crash_stack.h"
#include "sandbox/linux/corruption/heap_walk.h"
#include "sandbox/linux/replay/call_analysis.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

constexpr std::size_t kTrapCodeBytes = 16;

bool has_damage(const ReplayOutcome& outcome) {
  return !outcome.damaged_slots.empty() && !outcome.damaged_slots.front().is_guess;
}

bool can_read_file(const EmulatedCredentials& credentials, const ReplicaFile& file) {
  if (!file.is_private || file.owner_id == credentials.user_ids[1]) return true;
  std::vector<std::uint32_t> groups(credentials.supplementary_groups.size() /
                                    sizeof(std::uint32_t));
  credentials.supplementary_groups.copy(reinterpret_cast<char*>(groups.data()),
                                        groups.size() * sizeof(std::uint32_t));
  groups.push_back(credentials.group_ids[1]);
  return file.reader_group_id != 0 && std::ranges::count(groups, file.reader_group_id) > 0;
}

// True unless the task's standard output is a device, or is still that of the service's first task.
bool has_captured_output(int task_id, const TaskTable& tasks) {
  const unsigned mode = read_file_metadata(Path(fmt::format("/proc/{}/fd/1", task_id))).mode;
  const int first_task_id = tasks.get_task_ids().front();
  return mode != 0 && !S_ISCHR(mode) &&
         (first_task_id == task_id ||
          read_task_link(task_id, "fd/1") != read_task_link(first_task_id, "fd/1"));
}

// No resident set counts the pages that write(2) adds to a file of memfd_create.
std::uint64_t sum_memory_file_bytes(const TaskTable& tasks) {
  constexpr std::uint64_t kBlockBytes = 512;
  std::set<ino_t> inodes;
  std::uint64_t total_bytes = 0;
  for (const int process_id : tasks.get_process_ids()) {
    for (const int descriptor : list_task_descriptors(process_id)) {
      const std::string name = fmt::format("fd/{}", descriptor);
      struct stat status {};
      if (is_memory_file(process_id, descriptor) &&
          stat(fmt::format("/proc/{}/{}", process_id, name).c_str(), &status) == 0 &&
          inodes.insert(status.st_ino).second)
        total_bytes += status.st_blocks * kBlockBytes;
    }
  }
  return total_bytes;
}

// Never blocks: a short write to a descriptor that is ready needs no reader.
void write_standard_output(int task_id, int process_id, ByteView text) {
  const FileDescriptor output = duplicate_task_descriptor(task_id, process_id, 1);
  std::array<pollfd, 1> entry = {{{output.get(), POLLOUT, 0}}};
  poll_descriptors(entry, {});
  if (entry[0].revents == POLLOUT) std::ignore = write_all(output.get(), text);
}

}  // namespace

std::optional<ReplayOutcome> ViolationMonitor::observe_event(const TaskEvent& event) {
  if (event.kind == TaskEventKind::Seccomp) return observe_syscall(event.task_id);
  if (event.kind == TaskEventKind::Syscall && conditions_.enforces_private_files)
    deny_private_file(event.task_id);
  if (const auto fault = analyze_fault(event, std::bind_front(&Sandbox::read_modules, &sandbox_)))
    return observe_fault(event.task_id, *fault);
  if (!event.is_termination()) return std::nullopt;
  was_killed_from_outside_ |=
      event.kind == TaskEventKind::Killed && event.value == SIGKILL && !has_service_sent_kill_;
  if (auto entry = handled_faults_by_process_.extract(event.task_id)) return entry.mapped();
  return std::nullopt;
}

std::optional<ReplayOutcome> ViolationMonitor::check_memory_limit(std::uint64_t other_bytes) const {
  const std::uint64_t max_bytes = sandbox_.get_context().spec.settings.limits.max_memory_bytes;
  if (other_bytes <= max_bytes && sandbox_.has_memory_file())
    other_bytes += sum_memory_file_bytes(sandbox_.get_tasks());
  if (other_bytes <= max_bytes && shared_bytes_ <= max_bytes - other_bytes) return std::nullopt;
  return ReplayOutcome{ReplayEnd::LimitExceeded, fmt::format("max_memory_bytes={}", max_bytes)};
}

std::optional<ReplayOutcome> ViolationMonitor::observe_syscall(int task_id) {
  auto registers = read_registers(task_id);
  if (!registers) return std::nullopt;
  sandbox_.observe_syscall(task_id, *registers);
  has_service_sent_kill_ |= is_signal_syscall(registers->orig_rax, registers->rdi);
  const std::uint64_t allocation_bytes = read_shared_allocation_bytes(task_id, *registers);
  if (auto outcome = allocation_bytes > 0 ? check_memory_limit(allocation_bytes) : std::nullopt)
    return outcome;
  shared_bytes_ += round_up_to_page(allocation_bytes);
  StackUnwinder& unwinder = sandbox_.get_context().unwinder;
  if (auto check = find_failed_check(unwinder, task_id, *registers)) {
    failed_checks_by_task_[task_id] = std::move(*check);
  }
  auto call = read_exec_call(task_id, *registers);
  if (!call || helpers_.is_helper_task(task_id)) return std::nullopt;

  for (const std::string& argument : call->arguments) total_exec_bytes_ += argument.size() + 32;
  if (exec_calls_.size() == kMaxExecCallCount || total_exec_bytes_ > kMaxTotalExecBytes) {
    return ReplayOutcome{ReplayEnd::LimitExceeded,
                         fmt::format("the exec calls exceed max_count={} or max_total_bytes={}",
                                     kMaxExecCallCount, kMaxTotalExecBytes)};
  }
  // The child of posix_spawn or system has a stack of its own, and shares its parent's memory.
  const TracedTask& task = sandbox_.get_tasks().get_tasks().at(task_id);
  if (detail_ == Detail::Full)
    locate_call(unwinder, task_id, task.vfork_registers.value_or(*registers), *call);
  if (!call->path.starts_with('/'))
    call->base_directory =
        read_base_directory(task_id, *registers, registers->orig_rax == SYS_execveat);
  call->has_emulated_user = has_emulated_user(task_id);
  if (!is_service_program(sandbox_.get_context().spec, task_id, call->path))
    handle_unlisted_program(task_id, *registers, *call);
  exec_calls_.push_back(std::move(*call));
  return std::nullopt;
}

void ViolationMonitor::handle_unlisted_program(int task_id, const Registers& registers,
                                               ObservedExec& call) {
  if (conditions_.helper_selector) {
    return conditions_.helper_selector(call, input_) ? helpers_.start_helper(task_id, registers)
                                                     : helpers_.mark_result_unknown();
  }
  call.is_skipped = true;
  call.has_captured_output = has_captured_output(task_id, sandbox_.get_tasks());
  if (conditions_.lacks_helpers) return skip_syscall(task_id, registers, -ENOENT);
  skip_program(task_id, registers);
}

bool ViolationMonitor::has_emulated_user(int task_id) const {
  return sandbox_.get_tasks().get_credentials(task_id).user_ids[1] != 0;
}

void ViolationMonitor::skip_program(int task_id, Registers registers) {
  const std::size_t bit_index = std::min<std::size_t>(skipped_program_count_++, CHAR_BIT - 1);
  registers.orig_rax = SYS_exit_group;
  registers.rdi = conditions_.helper_failure_mask >> bit_index & 1U;
  write_registers(task_id, registers);
  if (registers.rdi == 0 && !conditions_.helper_output.empty()) {
    write_standard_output(task_id, sandbox_.get_tasks().get_tasks().at(task_id).process_id,
                          conditions_.helper_output);
  }
}

void ViolationMonitor::deny_private_file(int task_id) const {
  const auto registers = read_registers(task_id);
  if (!registers || !is_syscall_entry(*registers) || !has_emulated_user(task_id)) return;
  const std::uint64_t number = registers->orig_rax;
  const bool has_directory =
      number == SYS_openat || number == SYS_faccessat || number == SYS_faccessat2;
  if (!has_directory && number != SYS_open && number != SYS_access) return;
  const Path path =
      (read_base_directory(task_id, *registers, has_directory) /
       Path(read_task_string(task_id, has_directory ? registers->rsi : registers->rdi, PATH_MAX)))
          .lexically_normal();
  const auto& files = sandbox_.get_context().spec.files;
  const auto file = files.find(path);
  if (file != files.end() &&
      !can_read_file(sandbox_.get_tasks().get_credentials(task_id), file->second))
    skip_syscall(task_id, *registers, -EACCES);
}

std::optional<ReplayOutcome> ViolationMonitor::observe_fault(int task_id, const Fault& fault) {
  if (helpers_.is_helper_task(task_id)) {
    helpers_.mark_result_unknown();
    return std::nullopt;
  }
  ReplayOutcome outcome{.end = ReplayEnd::Crash,
                        .signal_number = fault.signal_number,
                        .code_location = fault.code_location,
                        .transfer = fault.transfer};
  const int number = fault.signal_number;
  const int process_id = sandbox_.get_tasks().get_tasks().at(task_id).process_id;
  auto silent_check = find_silent_check(sandbox_.get_context().unwinder, task_id, fault.registers);
  if (silent_check) failed_checks_by_task_[task_id] = *silent_check;
  if (fault.transfer) {
    outcome.end = ReplayEnd::BadControlTransfer;
  } else if (fault.is_from_instruction && (number == SIGTRAP || number == SIGILL)) {
    outcome.end = ReplayEnd::Trap;
    outcome.trap_address = fault.instruction_address;
    outcome.trap_code = read_task_memory(task_id, fault.instruction_address, kTrapCodeBytes);
  } else if ((number == SIGABRT || silent_check) && failed_checks_by_task_.contains(task_id)) {
    outcome.end = ReplayEnd::HardeningAbort;
    outcome.code_location = failed_checks_by_task_.at(task_id).code_location;
  } else if (fault.is_from_instruction && has_signal_handler(task_id, number)) {
    // A virtual machine handles faults of its generated code all the time, for null checks.
    const auto earlier = handled_faults_by_process_.find(process_id);
    const std::string generated_code = to_string(CodeAddress());
    if (earlier != handled_faults_by_process_.end() &&
        earlier->second.code_location != generated_code &&
        (has_damage(earlier->second) || earlier->second.code_location == fault.code_location))
      return std::nullopt;
    if (fault.code_location != generated_code) inspect_memory(task_id, fault, outcome);
    if (earlier == handled_faults_by_process_.end() || has_damage(outcome) ||
        earlier->second.code_location == generated_code)
      handled_faults_by_process_[process_id] = std::move(outcome);
    return std::nullopt;
  }
  inspect_memory(task_id, fault, outcome);
  // A handler may have raised the signal again, or have returned from a harmless fault.
  auto entry = handled_faults_by_process_.extract(process_id);
  if (entry && outcome.end == ReplayEnd::Crash &&
      (has_damage(entry.mapped()) || !has_damage(outcome)))
    return entry.mapped();
  return outcome;
}

void ViolationMonitor::inspect_memory(int task_id, const Fault& fault,
                                      ReplayOutcome& outcome) const {
  if (detail_ != Detail::Full) return;
  const ModuleMap modules = sandbox_.read_modules(task_id);
  inspect_crash_stack(sandbox_.get_context().unwinder, task_id, fault, modules, outcome);
  if (outcome.end == ReplayEnd::HardeningAbort &&
      !failed_checks_by_task_.at(task_id).is_stack_protector)
    outcome.filter_slot.reset();
  std::vector<SlotWatch>& slots = outcome.damaged_slots;
  if (outcome.end == ReplayEnd::HardeningAbort || (!slots.empty() && !slots.front().is_guess))
    return;
  const std::vector<SlotWatch> damage = list_heap_damage(task_id, input_);
  slots.insert(slots.begin(), damage.begin(), damage.end());
}

std::vector<SlotWatch> ViolationMonitor::inspect_heaps() const {
  // Every harmless replay pays for this walk, so it is bounded to tens of milliseconds.
  constexpr std::size_t kMaxChunkCount = 2'000'000;
  std::vector<SlotWatch> watches;
  for (const int process_id : sandbox_.get_tasks().get_process_ids()) {
    std::ranges::move(list_heap_damage(process_id, input_, kMaxChunkCount),
                      std::back_inserter(watches));
  }
  return watches;
}

}  // namespace tocsin
