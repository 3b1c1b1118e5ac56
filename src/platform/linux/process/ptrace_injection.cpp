#include "platform/linux/process/ptrace_injection.h"

#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <tuple>

#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

// Returns false after a timeout.
bool wait_for_child_signal() {
  constexpr timespec kTimeout{.tv_nsec = 20'000'000};
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  return sigtimedwait(&signals, nullptr, &kTimeout) == SIGCHLD;
}

}  // namespace

SyscallInjector::SyscallInjector(int task_id, std::uint64_t syscall_address)
    : task_id_(task_id),
      syscall_address_(syscall_address),
      saved_registers_(read_registers(task_id)),
      is_main_thread_(is_thread_of_process(task_id, task_id)) {
  // A step resets the handler of a blocked SIGTRAP.
  const std::uint64_t blocked_signals = ~(1ULL << (SIGTRAP - 1));
  ptrace(PTRACE_GETSIGMASK, task_id, sizeof(saved_signal_mask_), &saved_signal_mask_);
  ptrace(PTRACE_SETSIGMASK, task_id, sizeof(blocked_signals), &blocked_signals);
}

SyscallInjector::~SyscallInjector() {
  // It may also have announced an event of another task.
  if (has_taken_child_signal_) signal_process(getpid(), SIGCHLD);
  if (!saved_registers_) return;
  write_registers(task_id_, *saved_registers_);
  ptrace(PTRACE_SETSIGMASK, task_id_, sizeof(saved_signal_mask_), &saved_signal_mask_);
  if (has_suppressed_stop_signal_) signal_process(task_id_, SIGSTOP);
}

int SyscallInjector::step_until_stop() {
  resume_task(task_id_, ResumeMode::Step);
  const int peek_flags = WSTOPPED | WEXITED | WNOWAIT | __WALL | (is_main_thread_ ? WNOHANG : 0);
  while (true) {
    siginfo_t info{};
    if (TEMP_FAILURE_RETRY(waitid(P_PID, task_id_, &info, peek_flags)) != 0) break;
    if (info.si_pid == 0) {
      const bool is_signalled = wait_for_child_signal();
      has_taken_child_signal_ |= is_signalled;
      if (!is_signalled && read_task_state(task_id_) == 'Z') break;
      continue;
    }
    if (info.si_code != CLD_TRAPPED) break;
    const int status = info.si_status;
    waitid(P_PID, task_id_, &info, WSTOPPED | WNOHANG | __WALL);
    // A SIGSTOP from the kernel is a kernel program's request to the tracer, which has that too.
    has_suppressed_stop_signal_ |= status == SIGSTOP && !is_tracer_signal(task_id_);
    return status;
  }
  saved_registers_.reset();
  return 0;
}

std::int64_t SyscallInjector::run_syscall(const SystemCall& call) {
  if (!saved_registers_) return -ESRCH;
  Registers registers = *saved_registers_;
  registers.rip = syscall_address_;
  registers.rax = call.number;
  registers.orig_rax = ~0ULL;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9) =
      std::tuple_cat(call.arguments);
  write_registers(task_id_, registers);
  // An interrupt or a seccomp policy may stop the task first.
  while (true) {
    const int status = step_until_stop();
    const std::optional<Registers> result = status == 0 ? std::nullopt : read_registers(task_id_);
    if (!result) return -ESRCH;
    if (status == SIGSEGV || status == SIGILL || status == SIGBUS || status == SIGSYS)
      return -EFAULT;
    if (status == SIGTRAP && result->rip != syscall_address_)
      return static_cast<std::int64_t>(result->rax);
  }
}

std::uint64_t find_syscall_instruction(int task_id, const std::vector<MemoryMapping>& mappings) {
  constexpr std::uint64_t kPageBytes = 4096;
  // NOLINTNEXTLINE(modernize-loop-convert): clang-tidy 14 cannot parse std::views::reverse.
  for (auto mapping = mappings.rbegin(); mapping != mappings.rend(); ++mapping) {
    if (!mapping->is_executable || mapping->path.empty()) continue;
    for (std::uint64_t page = mapping->end; page > mapping->start;) {
      page -= kPageBytes;
      const std::size_t index =
          read_task_memory(task_id, page, kPageBytes).find(kSyscallInstruction);
      if (index != Bytes::npos) return page + index;
    }
  }
  return 0;
}

bool overwrite_task_memory(int task_id, std::uint64_t address, ByteView content) {
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  // The file is faster for more than a few words, but /proc may be read-only.
  if (content.size() > 8 * kWordBytes) {
    const FileDescriptor memory(
        open(fmt::format("/proc/{}/mem", task_id).c_str(), O_WRONLY | O_CLOEXEC));
    if (pwrite(memory.get(), content.data(), content.size(), static_cast<off_t>(address)) ==
        std::ssize(content)) {
      return true;
    }
  }
  while (!content.empty()) {
    const std::uint64_t word_address = address & -kWordBytes;
    const std::size_t length = std::min(content.size(), word_address + kWordBytes - address);
    errno = 0;
    long word = length == kWordBytes ? 0 : ptrace(PTRACE_PEEKTEXT, task_id, word_address, nullptr);
    content.copy(reinterpret_cast<char*>(&word) + (address - word_address), length);
    if (errno != 0 || ptrace(PTRACE_POKETEXT, task_id, word_address, word) != 0) return false;
    address += length;
    content.remove_prefix(length);
  }
  return true;
}

}  // namespace tocsin
