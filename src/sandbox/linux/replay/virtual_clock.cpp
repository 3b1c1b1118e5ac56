#include "sandbox/linux/replay/virtual_clock.h"

#include <elf.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>

#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/linux/process/vdso.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

using namespace std::string_literals;

constexpr std::size_t kJumpBytes = 5;
constexpr std::size_t kMaxPatchBytes = 256;
constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr std::int64_t kMicrosecondsPerSecond = 1'000'000;
// A task that starts more than this many others after one timer, and more than after the previous,
// is catching up on missed intervals. Each further step would double the cost of the replay.
constexpr std::size_t kMaxCatchUpTaskCount = 16;

Bytes encode_immediate(std::uint64_t value) {
  const auto immediate = static_cast<std::uint32_t>(value);
  return {reinterpret_cast<const char*>(&immediate), sizeof(immediate)};
}

// Returns the seconds of `offset`, and the rest in units of which a second has unit_count.
std::array<std::int64_t, 2> split_time(Duration offset, std::int64_t unit_count) {
  return {offset.count() / kNanosecondsPerSecond,
          offset.count() % kNanosecondsPerSecond / (kNanosecondsPerSecond / unit_count)};
}

// Returns code that adds `offset` to the timespec or timeval at rsi, and returns.
Bytes make_addition(Duration offset, std::int64_t unit_count) {
  const auto [seconds, fraction] = split_time(offset, unit_count);
  const Bytes limit = encode_immediate(unit_count);
  return "\x48\x81\x06"s + encode_immediate(seconds) +       // add qword [rsi], seconds
         "\x48\x81\x46\x08"s + encode_immediate(fraction) +  // add qword [rsi+8], fraction
         "\x48\x81\x7e\x08"s + limit + "\x72\x0b"s +         // cmp qword [rsi+8], limit; jb end
         "\x48\x81\x6e\x08"s + limit + "\x48\xff\x06\xc3"s;  // sub ...; inc qword [rsi]; end: ret
}

// Returns code that makes the function's system call and adds `offset` to the result.
Bytes make_clock_function(VdsoFunction function, Duration offset) {
  switch (function) {
    case VdsoFunction::ClockGetTime:
      return "\xb8\xe4\0\0\0\x0f\x05"  // mov eax, SYS_clock_gettime; syscall
             "\x85\xc0\x75\x0a"        // test eax, eax; jnz return
             "\x83\xe7\xfe\x78\x05"    // and edi, ~1; js return
             "\x83\xff\x02\x75\x01"    // cmp edi, CLOCK_PROCESS_CPUTIME_ID; jne add
             "\xc3"s +                 // return: ret
             make_addition(offset, kNanosecondsPerSecond);
    case VdsoFunction::GetTimeOfDay:
      return "\xb8\x60\0\0\0\x0f\x05"    // mov eax, SYS_gettimeofday; syscall
             "\x48\x89\xfe\x48\x85\xff"  // mov rsi, rdi; test rdi, rdi
             "\x75\x01\xc3"s +           // jnz add; ret
             make_addition(offset, kMicrosecondsPerSecond);
    case VdsoFunction::Time:
      break;
  }
  return "\xb8\xc9\0\0\0\x0f\x05"  // mov eax, SYS_time; syscall
         "\x48\x05"s +             // add rax, seconds
         encode_immediate(split_time(offset, 1)[0]) +
         "\x48\x85\xff\x74\x03"  // test rdi, rdi; jz end
         "\x48\x89\x07\xc3";     // mov [rdi], rax; end: ret
}

void fire_timer_descriptor(int task_id, const TimedWait& wait) {
  const FileDescriptor timer =
      duplicate_task_descriptor(task_id, wait.key.first, static_cast<int>(wait.key.second));
  itimerspec setting{};
  if (timerfd_gettime(timer.get(), &setting) != 0) return;
  setting.it_value = {0, 1};
  // The service must not look idle before the timer's interrupt.
  if (timerfd_settime(timer.get(), 0, &setting, nullptr) == 0)
    std::ignore = wait_until_readable(timer.get(), std::chrono::milliseconds(2));
}

// Ends an interrupted call as its timeout would.
void finish_with_timeout(int task_id, const Registers& registers, std::int64_t number) {
  if (number == SYS_select || number == SYS_pselect6) {
    const std::size_t set_bytes = (std::min<std::uint32_t>(registers.rdi, 1 << 16) + 7) / 8;
    for (const std::uint64_t address : {registers.rsi, registers.rdx, registers.r10}) {
      if (address != 0) std::ignore = write_task_memory(task_id, address, Bytes(set_bytes, '\0'));
    }
  }
  const bool is_busy = number == SYS_rt_sigtimedwait || number == SYS_semtimedop;
  skip_syscall(task_id, registers, number == SYS_futex ? -ETIMEDOUT : is_busy ? -EAGAIN : 0);
}

}  // namespace

Duration VirtualClock::get_remaining_time(const TimedWait& wait) {
  const KnownWait current{advance_, wait.context_switch_count};
  KnownWait& known = known_waits_.try_emplace(wait.key, current).first->second;
  if (known.context_switch_count != wait.context_switch_count) known = current;
  return wait.timeout - advance_ + (wait.has_deadline ? Duration() : known.start_advance);
}

bool VirtualClock::is_catching_up(int task_id) const {
  const auto entry = child_counts_.find(task_id);
  return entry != child_counts_.end() && entry->second.previous > 0 &&
         entry->second.current > std::max(entry->second.previous, kMaxCatchUpTaskCount);
}

void VirtualClock::restart_horizon() {
  horizon_start_ = advance_;
  step_count_ = 0;
}

bool VirtualClock::expire_next_timers(const std::vector<TimedWait>& waits, const Horizon& horizon) {
  if (!due_waits_.empty()) return true;
  const Duration elapsed_time = advance_ - horizon_start_;
  const Duration max_step = horizon.max_advance - elapsed_time;
  const bool is_exact = step_count_ < horizon.exact_step_count;
  if (max_step <= Duration::zero() || (!is_exact && !horizon.doubles_steps)) return false;
  const auto& tasks = sandbox_.get_tasks().get_tasks();
  std::multimap<Duration, TimedWait> timers;
  for (const TimedWait& wait : waits) {
    if (tasks.contains(wait.key.first) && !is_catching_up(wait.key.first))
      timers.emplace(get_remaining_time(wait), wait);
  }
  if (timers.empty() || (timers.begin()->first > max_step && !horizon.doubles_steps)) return false;
  const Duration min_step = is_exact ? Duration() : elapsed_time + std::chrono::milliseconds(1);
  const Duration step = std::min(std::max(timers.begin()->first, min_step), max_step);
  advance_ += step;
  ++step_count_;
  for (const auto& [remaining_time, wait] : timers) {
    // What follows a sleep matters however long that is.
    if (remaining_time > step && !(step == max_step && wait.is_sleep)) continue;
    known_waits_.erase(wait.key);
    // The timers of a process whose main thread has exited are not listed.
    if (!due_waits_.contains(wait.key.first)) interrupt_task(wait.key.first);
    due_waits_.emplace(wait.key.first, wait);
  }
  return !due_waits_.empty();
}

void VirtualClock::observe_event(const TaskEvent& event) {
  if (advance_ == Duration::zero() && due_waits_.empty()) return;
  const int task_id = event.task_id;
  if (event.is_task_creation() && child_counts_.contains(task_id)) ++child_counts_[task_id].current;
  const auto [begin, end] = due_waits_.equal_range(task_id);
  if (begin == end && event.kind == TaskEventKind::Syscall) return adjust_clock_syscall(task_id);
  // Any stop cancels the interrupt.
  if (begin != end && !event.is_termination()) {
    ChildCounts& counts = child_counts_[task_id];
    counts.previous = std::exchange(counts.current, 0);
    patch_vdso(task_id);
    for (auto entry = begin; entry != end; ++entry) expire_timer(task_id, entry->second);
  }
  due_waits_.erase(begin, end);
}

void VirtualClock::expire_timer(int task_id, const TimedWait& wait) {
  if (wait.syscall_number == SYS_timerfd_settime) {
    if (Checkpoint* const checkpoint = sandbox_.get_checkpoint()) checkpoint->invalidate();
    return fire_timer_descriptor(task_id, wait);
  }
  // Another task may have woken this one since the scan.
  const auto registers = read_registers(task_id);
  if (registers && is_syscall_interrupted(*registers) && registers->rsp == wait.key.second)
    finish_with_timeout(task_id, *registers, wait.syscall_number);
}

// The functions replace the vDSO's section headers, which no running program reads.
void VirtualClock::patch_vdso(int task_id) {
  const ModuleMap modules = sandbox_.read_modules(task_id);
  const auto vdso = std::ranges::find(modules.get_mappings(), "[vdso]", &MemoryMapping::path);
  if (vdso == modules.get_mappings().end()) return;
  const auto header = read_task_value<Elf64_Ehdr>(task_id, vdso->start);
  if (!header || header->e_shnum * sizeof(Elf64_Shdr) < kMaxPatchBytes ||
      header->e_shoff > vdso->end - vdso->start - kMaxPatchBytes)
    return;
  Checkpoint* const checkpoint = sandbox_.get_checkpoint();
  if (checkpoint != nullptr) checkpoint->note_external_writes();
  const auto write_code = [&](std::uint64_t address, ByteView code) {
    if (checkpoint != nullptr) checkpoint->save_code(task_id, address, code.size());
    return overwrite_task_memory(task_id, address, code);
  };
  vdso_ranges_[vdso->start] = vdso->end;
  std::uint64_t address = vdso->start + header->e_shoff;
  for (const auto& [entry_offset, function] : get_vdso_functions()) {
    const Bytes code = make_clock_function(function, advance_);
    const std::uint64_t entry_address = vdso->start + entry_offset;
    if (!write_code(address, code) ||
        !write_code(entry_address, "\xe9" + encode_immediate(address - entry_address - kJumpBytes)))
      return;
    address += code.size();
  }
}

void VirtualClock::adjust_clock_syscall(int task_id) const {
  std::optional<Registers> registers = read_registers(task_id);
  if (!registers || static_cast<std::int64_t>(registers->rax) < 0 ||
      std::ranges::any_of(vdso_ranges_, [&](const auto& range) {
        return range.first <= registers->rip && registers->rip < range.second;
      }))
    return;
  const auto add_advance = [&](std::uint64_t address, std::int64_t unit_count) {
    auto time = read_task_value<std::array<std::int64_t, 2>>(task_id, address);
    if (!time) return;
    const auto [seconds, fraction] = split_time(advance_, unit_count);
    *time = {(*time)[0] + seconds + ((*time)[1] + fraction) / unit_count,
             ((*time)[1] + fraction) % unit_count};
    std::ignore = write_task_memory(
        task_id, address, Bytes(reinterpret_cast<const char*>(time->data()), sizeof(*time)));
  };
  const auto clock_id = static_cast<int>(registers->rdi);
  if (registers->orig_rax == SYS_gettimeofday) {
    add_advance(registers->rdi, kMicrosecondsPerSecond);
  } else if (registers->orig_rax == SYS_clock_gettime && clock_id >= 0 &&
             clock_id != CLOCK_PROCESS_CPUTIME_ID && clock_id != CLOCK_THREAD_CPUTIME_ID) {
    add_advance(registers->rsi, kNanosecondsPerSecond);
  } else if (registers->orig_rax == SYS_time) {
    registers->rax += split_time(advance_, 1)[0];
    write_registers(task_id, *registers);
    if (registers->rdi != 0) {
      std::ignore = write_task_memory(
          task_id, registers->rdi,
          Bytes(reinterpret_cast<const char*>(&registers->rax), sizeof(registers->rax)));
    }
  }
}

void defer_wait(const TimedWait& wait) {
  const auto [task_id, stack_pointer] = wait.key;
  std::optional<Registers> registers = read_registers(task_id);
  // The task may have left its wait between the scan and the freeze.
  if (!registers || registers->rsp != stack_pointer ||
      (static_cast<std::int64_t>(registers->rax) != wait.syscall_number &&
       registers->rax != SYS_restart_syscall))
    return;
  if (wait.is_sleep) {
    registers->rax = SYS_pause;
    write_registers(task_id, *registers);
  } else if (wait.syscall_number == SYS_futex) {
    auto seconds = read_task_value<std::uint64_t>(task_id, registers->r10);
    if (!seconds) return;
    *seconds += std::chrono::seconds(std::chrono::hours(1)).count();
    std::ignore = write_task_memory(
        task_id, registers->r10, Bytes(reinterpret_cast<const char*>(&*seconds), sizeof(*seconds)));
  }
}

}  // namespace tocsin
